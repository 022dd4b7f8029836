package io.tidemark.benchmarks.reference;

import io.tidemark.workload.replay.driver.ReplayTarget;
import java.io.IOException;

/** Plays the new orders before {@code endTimeUs} against a reference system. */
record ReferenceTarget(ReferenceCommand system, OrderSource orders, long endTimeUs) implements ReplayTarget {
    @Override
    public int getConnectionCount() {
        return orders.getConnectionCount();
    }

    @Override
    public int getConnection(int row) {
        return orders.isOrderBefore(row, endTimeUs) ? orders.getConnection(row) : NO_CONNECTION;
    }

    @Override
    public Driver openDriver(int[] connections, Listener listener) throws IOException {
        return system.openDriver(orders, connections, listener);
    }
}
