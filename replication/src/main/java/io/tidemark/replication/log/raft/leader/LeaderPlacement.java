package io.tidemark.replication.log.raft.leader;

import static io.tidemark.replication.io.ReplicaIds.REPLICA_COUNT;
import static io.tidemark.replication.log.LogConfig.NO_REPLICA;

import io.tidemark.replication.log.raft.state.PeerMonitor;
import io.tidemark.replication.log.raft.state.RaftContext;
import java.util.concurrent.TimeUnit;

/**
 * Moves the leadership to the first replica in the group's order of preference that is not slow: away from a slow leader within a
 * second, and up that order after 10 s. Lives for one term (journal/leader-placement.md).
 */
final class LeaderPlacement {
    /** A delay is slow above twice another plus this margin, which covers the further work of a leader. */
    private static final long MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(6);

    private static final long SLOW_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(350);

    /** Where the followers are slow too, stalls are long, so the leader must also stay slow for this multiple of their recent peak. */
    private static final int PERSISTENCE_FACTOR = 30;

    private static final int PEAK_DECAY_ROUND_COUNT = 64;

    private static final long RETURN_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

    /** A leader that is slow again may be slow because it leads, so it stays this long while both followers decline. */
    private static final long MAX_REFUSAL_NS = TimeUnit.SECONDS.toNanos(60);

    /** From here on the candidate syncs every entry: a standby's few syncs do not show a limit on operations. */
    private static final long TRIAL_START_NS = TimeUnit.SECONDS.toNanos(8);

    /** A round that contradicts a verdict subtracts this multiple of its duration, so that noise restarts no wait. */
    private static final int CONTRARY_ROUND_WEIGHT = 2;

    /** No follower is slow in comparison with this delay. */
    private static final long ANY_DELAY_NS = Long.MAX_VALUE / 4;

    private final RaftContext context;
    private final Pipeline pipeline;
    private final PeerMonitor monitor;
    private long lastRoundNs;
    private long slowVerdictNs = Long.MIN_VALUE;
    private long peakFollowerDelayNs;

    /** The time for which this leader was slow, less the later time for which it was not. */
    private long slowDurationNs;

    private long refusedDurationNs;
    private int candidate = NO_REPLICA;
    private long candidateDurationNs;

    LeaderPlacement(RaftContext context, Pipeline pipeline, PeerMonitor monitor, long nowNs) {
        this.context = context;
        this.pipeline = pipeline;
        this.monitor = monitor;
        lastRoundNs = nowNs;
        // It was set for a follower, and an election has overruled it.
        context.history.setBusy(false);
    }

    /** Judges the latest round of probes, and returns the follower that is to take over, or {@code NO_REPLICA}. */
    int selectSuccessor(long nowNs) {
        // One long pause is one round, and no lasting difference.
        long roundNs = Math.min(nowNs - lastRoundNs, PeerMonitor.MEAN_ROUND_NS * 3 / 2);
        lastRoundNs = nowNs;
        long delayNs = monitor.computeDelayNs(context.self, nowNs);
        boolean isLeaderSlow = trackSlowness(delayNs - monitor.computeOwnWorkDelayNs(), roundNs, nowNs);
        if (context.clockSkew.isSkewed()) {
            return selectAnySuccessor(nowNs);
        }
        boolean isBusy = context.history.isBusy();
        int follower = findPreferredFollower(isLeaderSlow || isBusy, /* overridesRefusal= */ false, delayNs, nowNs);
        refusedDurationNs =
                Math.max(0, refusedDurationNs + (isLeaderSlow ? roundNs : -CONTRARY_ROUND_WEIGHT * roundNs));
        if (isLeaderSlow
                && follower == NO_REPLICA
                && (!context.history.hasRecentSlowHandover(nowNs) || refusedDurationNs >= MAX_REFUSAL_NS)) {
            follower = findPreferredFollower(/* skipsLeader= */ true, /* overridesRefusal= */ true, delayNs, nowNs);
        }
        if (isBusy && !isLeaderSlow) {
            return follower;
        }
        if (!isLeaderSlow || follower == NO_REPLICA) {
            return trackCandidate(follower, roundNs) ? follower : NO_REPLICA;
        }
        context.logger.warn(
                "The disk, CPU and network of this leader add {} us, and those of replica {} add {} us",
                TimeUnit.NANOSECONDS.toMicros(delayNs),
                follower,
                TimeUnit.NANOSECONDS.toMicros(monitor.computeDelayNs(follower, nowNs)));
        context.history.recordSlowHandover(nowNs);
        slowVerdictNs = nowNs;
        slowDurationNs = 0;
        return follower;
    }

    /** Returns whether the latest round selected a successor because this leader is slow. */
    boolean isLeaderSlow() {
        return slowVerdictNs == lastRoundNs;
    }

    /** A wrong clock is worse than a follower's delay or refusal. */
    private int selectAnySuccessor(long nowNs) {
        int follower =
                findPreferredFollower(/* skipsLeader= */ true, /* overridesRefusal= */ false, ANY_DELAY_NS, nowNs);
        return follower != NO_REPLICA
                ? follower
                : findPreferredFollower(/* skipsLeader= */ true, /* overridesRefusal= */ true, ANY_DELAY_NS, nowNs);
    }

    /** Returns whether this leader has been slow for long enough. */
    private boolean trackSlowness(long delayNs, long roundNs, long nowNs) {
        long followerDelayNs = computeFollowerDelayNs(nowNs);
        peakFollowerDelayNs =
                Math.max(followerDelayNs, peakFollowerDelayNs - peakFollowerDelayNs / PEAK_DECAY_ROUND_COUNT);
        // A slow leader is not replaced sooner than a silent one.
        long minDurationNs = Math.max(SLOW_DURATION_NS, 2 * context.config.electionTimeoutNs());
        long requiredNs = minDurationNs + PERSISTENCE_FACTOR * peakFollowerDelayNs;
        boolean isSlow = isSlow(delayNs, followerDelayNs);
        slowDurationNs = isSlow
                ? Math.min(requiredNs, slowDurationNs + roundNs)
                : Math.max(0, slowDurationNs - CONTRARY_ROUND_WEIGHT * roundNs);
        return isSlow && slowDurationNs == requiredNs;
    }

    /** Returns whether {@code follower} has been the candidate for long enough. */
    private boolean trackCandidate(int follower, long roundNs) {
        candidateDurationNs +=
                follower == candidate && follower != NO_REPLICA ? roundNs : -CONTRARY_ROUND_WEIGHT * roundNs;
        if (candidateDurationNs <= 0) {
            candidate = follower;
        }
        boolean isDue = candidateDurationNs >= RETURN_DURATION_NS;
        candidateDurationNs = isDue ? 0 : Math.max(0, candidateDurationNs);
        pipeline.setEagerFollower(candidateDurationNs >= TRIAL_START_NS ? candidate : NO_REPLICA);
        return isDue;
    }

    /** Returns the longest delay of any healthy follower: a standby syncs rarely, so it is late to notice a shared stall. */
    private long computeFollowerDelayNs(long nowNs) {
        long delayNs = 0;
        for (int follower : context.peers) {
            if (pipeline.getStream(follower).isHealthy(nowNs)) {
                delayNs = Math.max(delayNs, monitor.computeDelayNs(follower, nowNs));
            }
        }
        return delayNs;
    }

    /** Returns the first follower that can lead. It must precede this leader in the order of preference, unless {@code skipsLeader}. */
    private int findPreferredFollower(boolean skipsLeader, boolean overridesRefusal, long leaderDelayNs, long nowNs) {
        for (int rank = 0; rank < REPLICA_COUNT; rank++) {
            int replica = (context.config.preferredLeader() + rank * context.config.successorOffset()) % REPLICA_COUNT;
            if (replica == context.self && !skipsLeader) {
                break;
            }
            if (replica != context.self
                    && (overridesRefusal || !monitor.declinesLeadership(replica))
                    && canLead(replica, leaderDelayNs, nowNs)) {
                return replica;
            }
        }
        return NO_REPLICA;
    }

    private boolean canLead(int follower, long leaderDelayNs, long nowNs) {
        return monitor.hasRecentReport(follower, nowNs)
                && pipeline.getStream(follower).isReadyToLead(nowNs)
                && !isSlow(monitor.computeDelayNs(follower, nowNs), leaderDelayNs);
    }

    private static boolean isSlow(long delayNs, long otherDelayNs) {
        return delayNs > 2 * otherDelayNs + MARGIN_NS;
    }
}
