package io.tidemark.engine.cancel;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The keys of relayed cancels that found no order, because it has ended or is still in its gateway's channel. */
public final class EarlyCancels {
    private final List<NavigableSet<Long>> keysByGateway;

    /** Whether each gateway has a key, so that a new order reads no set. */
    private final boolean[] hasKeys;

    public EarlyCancels(int gatewayCount) {
        keysByGateway = Stream.<NavigableSet<Long>>generate(TreeSet::new)
                .limit(gatewayCount)
                .toList();
        hasKeys = new boolean[gatewayCount];
    }

    public void addCancel(int gateway, long orderKey) {
        keysByGateway.get(gateway).add(orderKey);
        hasKeys[gateway] = true;
    }

    /** Returns whether the order that arrives now is cancelled. Orders arrive by ascending key, so lower keys are dropped too. */
    public boolean takeCancel(int gateway, long orderKey) {
        if (!hasKeys[gateway]) {
            return false;
        }
        NavigableSet<Long> keys = keysByGateway.get(gateway);
        keys.headSet(orderKey).clear();
        boolean isCancelled = keys.remove(orderKey);
        hasKeys[gateway] = !keys.isEmpty();
        return isCancelled;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (NavigableSet<Long> keys : keysByGateway) {
            Snapshots.writeEach(output, keys, output::writeLong);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (int index = 0; index < hasKeys.length; index++) {
            int gateway = index;
            Snapshots.readEach(input, () -> addCancel(gateway, input.readLong()));
        }
    }
}
