package io.tidemark.fix.orders;

import io.tidemark.fix.state.GatewayLookup;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;

/** Caches the names of the gateway's accounts, because the reference data creates a string for each call. */
public final class AccountNames {
    private final Int2ObjectHashMap<String> namesByAccount = new Int2ObjectHashMap<>();
    private final IntFunction<String> nameSource;

    public AccountNames(GatewayLookup lookup) {
        nameSource = account -> lookup.getReferenceData().getAccountName(account);
    }

    String getName(int account) {
        return namesByAccount.computeIfAbsent(account, nameSource);
    }
}
