package io.tidemark.benchmarks.reference;

import io.tidemark.workload.replay.ReplayTarget;
import java.io.IOException;

/** Plays the new orders before {@code endTimeUs} against a reference system. */
record ReferenceTarget(ReferenceCommand system, OrderSource orders, long endTimeUs) implements ReplayTarget {
    @Override
    public int getLaneCount() {
        return orders.getLaneCount();
    }

    @Override
    public int getLane(int row) {
        return orders.isOrderBefore(row, endTimeUs) ? orders.getLane(row) : NO_LANE;
    }

    @Override
    public Driver openDriver(int[] lanes, Listener listener) throws IOException {
        return system.openDriver(orders, lanes, listener);
    }
}
