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

    public EarlyCancels(int gatewayCount) {
        keysByGateway = Stream.<NavigableSet<Long>>generate(TreeSet::new)
                .limit(gatewayCount)
                .toList();
    }

    public void addCancel(int gateway, long orderKey) {
        keysByGateway.get(gateway).add(orderKey);
    }

    /** Returns whether the order that arrives now is cancelled. Orders arrive by ascending key, so lower keys are dropped too. */
    public boolean takeCancel(int gateway, long orderKey) {
        NavigableSet<Long> keys = keysByGateway.get(gateway);
        if (keys.isEmpty()) {
            return false;
        }
        keys.headSet(orderKey).clear();
        return keys.remove(orderKey);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (NavigableSet<Long> keys : keysByGateway) {
            Snapshots.writeEach(output, keys, output::writeLong);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (NavigableSet<Long> keys : keysByGateway) {
            Snapshots.readEach(input, () -> keys.add(input.readLong()));
        }
    }
}
