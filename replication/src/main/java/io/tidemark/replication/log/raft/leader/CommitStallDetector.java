package io.tidemark.replication.log.raft.leader;

import io.tidemark.replication.log.raft.state.RaftContext;
import java.util.concurrent.TimeUnit;

/** Detects that a leader cannot commit although a follower responds, as with two stalled disks or during a rebuild. Lives for one term. */
final class CommitStallDetector {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final RaftContext context;
    private final Pipeline pipeline;
    private long commitIndex;
    private long stalledHeartbeatCount;

    CommitStallDetector(RaftContext context, Pipeline pipeline) {
        this.context = context;
        this.pipeline = pipeline;
    }

    void runHeartbeat(long nowNs) {
        boolean hasHealthyFollower =
                pipeline.getPrimary().isHealthy(nowNs) || pipeline.getStandby().isHealthy(nowNs);
        boolean canCommit = context.getCommitIndex() > commitIndex || (pipeline.isEmpty() && hasHealthyFollower);
        stalledHeartbeatCount = canCommit ? 0 : stalledHeartbeatCount + 1;
        commitIndex = context.getCommitIndex();
    }

    boolean isStalled() {
        return stalledHeartbeatCount * context.heartbeatIntervalNs >= TIMEOUT_NS;
    }
}
