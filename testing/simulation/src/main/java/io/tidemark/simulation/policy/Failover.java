package io.tidemark.simulation.policy;

import io.tidemark.replication.io.ReplicaIds;
import java.time.Duration;

/**
 * A period in which the groups that one of three nodes leads commit nothing.
 *
 * @param startTime counts from the start of the tape
 */
public record Failover(int node, Duration startTime, Duration duration) {
    public static final Failover NONE = new Failover(0, Duration.ZERO, Duration.ZERO);

    /** Returns for how long {@code group} is still without a leader at {@code tapeTimeNs}. */
    long getRemainingNs(int group, long tapeTimeNs) {
        boolean hasStarted = group % ReplicaIds.REPLICA_COUNT == node && tapeTimeNs >= startTime.toNanos();
        return hasStarted ? Math.max(0, startTime.plus(duration).toNanos() - tapeTimeNs) : 0;
    }
}
