package io.tidemark.gateway.credit;

import io.tidemark.protocol.base.KeyedHash;
import org.agrona.collections.LongHashSet;

/** A set of client ids for the order path. Clients choose their ids, so it holds their {@link KeyedHash#mixValue}. */
public final class ClientSet {
    private final LongHashSet mixedIds = new LongHashSet();

    public boolean contains(long clientId) {
        return !mixedIds.isEmpty() && mixedIds.contains(KeyedHash.mixValue(clientId));
    }

    public void add(long clientId) {
        mixedIds.add(KeyedHash.mixValue(clientId));
    }

    public void remove(long clientId) {
        mixedIds.remove(KeyedHash.mixValue(clientId));
    }
}
