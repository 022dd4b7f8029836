package io.tidemark.replication.log.raft.leader;

import static io.tidemark.replication.io.ReplicaIds.REPLICA_COUNT;
import static io.tidemark.replication.log.LogConfig.NO_REPLICA;

import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import java.util.concurrent.TimeUnit;

/**
 * Divides a lost host's leaders between its neighbours. The longer log wins an election, and one neighbour usually has it in every
 * group, so the winner soon passes the leadership to a preferred survivor. Lives for one term (journal/failover.md).
 */
final class FailoverPlacement {
    /** The clients' backlog is usually applied by then. */
    private static final long HANDOVER_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long MAX_EXTRA_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(3);

    private final RaftContext context;
    private final Pipeline pipeline;
    private final PeerMonitor monitor;
    private final int survivor;
    private long decisionTimeNs;

    /** {@code survivor} is the other follower of the failed leader, or {@code NO_REPLICA} if no leader has failed. */
    FailoverPlacement(RaftContext context, Pipeline pipeline, PeerMonitor monitor, int survivor, long nowNs) {
        this.context = context;
        this.pipeline = pipeline;
        this.monitor = monitor;
        this.survivor = survivor;
        boolean isPreferred = survivor != NO_REPLICA && getRank(survivor) < getRank(context.self);
        decisionTimeNs = isPreferred ? nowNs + HANDOVER_DELAY_NS : Long.MAX_VALUE;
    }

    /** Returns the follower that is to take over now, or {@code NO_REPLICA}. It decides only once. */
    int pollSuccessor(long nowNs) {
        if (nowNs < decisionTimeNs) {
            return NO_REPLICA;
        }
        decisionTimeNs = Long.MAX_VALUE;
        long extraDelayNs = monitor.computeDelayNs(survivor, nowNs) - monitor.computeDelayNs(context.self, nowNs);
        if (extraDelayNs > MAX_EXTRA_DELAY_NS || monitor.declinesLeadership(survivor)) {
            return NO_REPLICA;
        }
        return pipeline.getStream(survivor).isReadyToLead(nowNs) ? survivor : NO_REPLICA;
    }

    /** An offset of 1 or 2 is its own inverse modulo 3. */
    private int getRank(int replica) {
        int distance = replica - context.config.preferredLeader();
        return Math.floorMod(distance * context.config.successorOffset(), REPLICA_COUNT);
    }
}
