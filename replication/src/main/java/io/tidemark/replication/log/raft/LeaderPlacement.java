package io.tidemark.replication.log.raft;

import static io.tidemark.replication.log.LogConfig.NO_REPLICA;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a leader hands over by itself: to a clearly faster follower, or back to the preferred replica. Lives for one term
 * (journal/leader-placement.md).
 */
final class LeaderPlacement {
    /** A delay is clearly longer than another above twice that plus this margin, and similar below half of that excess. */
    private static final long MARGIN_NS = TimeUnit.MILLISECONDS.toNanos(3);

    private static final int MIN_SLOW_ROUND_COUNT = 4;

    /** Where the followers are slow too, stalls are long, so the leader must stay slower for this many times their delay. */
    private static final int PERSISTENCE_FACTOR = 30;

    /** A new leader connects its channels and compiles its code first. */
    private static final long MIN_TERM_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long RETURN_ROUND_COUNT = TimeUnit.SECONDS.toNanos(10) / PeerMonitor.MEAN_ROUND_NS;

    /** From here on the preferred replica syncs every entry: a standby's few syncs do not show a limit on operations. */
    private static final long TRIAL_ROUND_COUNT = RETURN_ROUND_COUNT * 4 / 5;

    private static final int ROUNDS_LOST_PER_SLOW_ROUND = 5;

    private final RaftContext context;
    private final Pipeline pipeline;
    private final PeerMonitor monitor;

    private final long termStartNs;
    private int slowRoundCount;
    private long firstSlowNs = Long.MAX_VALUE;
    private long returnRoundCount;

    LeaderPlacement(RaftContext context, Pipeline pipeline, PeerMonitor monitor, long nowNs) {
        this.context = context;
        this.pipeline = pipeline;
        this.monitor = monitor;

        termStartNs = nowNs;
    }

    /** Judges the latest round of probes, and returns the follower that is to take over, or {@code NO_REPLICA}. */
    int selectSuccessor(long nowNs) {
        long delayNs = monitor.computeDelayNs(context.self, nowNs);
        long hostDelayNs = delayNs - monitor.computeOwnWorkDelayNs();
        long followerDelayNs = computeFollowerDelayNs(nowNs);
        slowRoundCount = isClearlyLonger(hostDelayNs, followerDelayNs) ? slowRoundCount + 1 : 0;
        long requiredNs = 2 * context.config.electionTimeoutNs() + PERSISTENCE_FACTOR * followerDelayNs;
        int fasterFollower = NO_REPLICA;
        if (slowRoundCount >= Math.max(MIN_SLOW_ROUND_COUNT, requiredNs / PeerMonitor.MEAN_ROUND_NS)) {
            firstSlowNs = Math.min(firstSlowNs, nowNs);
            fasterFollower = findFasterFollower(hostDelayNs, nowNs);
        }
        if (fasterFollower != NO_REPLICA && nowNs - termStartNs >= MIN_TERM_DURATION_NS) {
            context.logger.warn(
                    "The disk, CPU and network of this leader add {} us, and those of replica {} add {} us",
                    TimeUnit.NANOSECONDS.toMicros(delayNs),
                    fasterFollower,
                    TimeUnit.NANOSECONDS.toMicros(monitor.computeDelayNs(fasterFollower, nowNs)));
            context.history.recordSlowTerm(context.getTerm(), delayNs, firstSlowNs - termStartNs, nowNs);
            slowRoundCount = 0;
            return fasterFollower;
        }
        return isReturnDue(delayNs, nowNs) ? context.config.preferredLeader() : NO_REPLICA;
    }

    /**
     * Returns the longest recent delay of any healthy follower. A standby syncs rarely, so it alone is slow to notice a shared
     * stall, and an overloaded machine stalls its replicas in turn.
     */
    private long computeFollowerDelayNs(long nowNs) {
        long delayNs = 0;
        for (int follower : context.peers) {
            if (pipeline.getStream(follower).isHealthy(nowNs)) {
                delayNs = Math.max(delayNs, monitor.computePeakDelayNs(follower, nowNs));
            }
        }
        return delayNs;
    }

    private int findFasterFollower(long delayNs, long nowNs) {
        int fastestFollower = NO_REPLICA;
        long shortestDelayNs = Long.MAX_VALUE;
        for (int follower : context.peers) {
            long expectedDelayNs = Math.max(monitor.computeDelayNs(follower, nowNs), monitor.getPenaltyNs(follower));
            if (canTakeOver(follower, nowNs)
                    && isClearlyLonger(delayNs, expectedDelayNs)
                    && expectedDelayNs < shortestDelayNs) {
                fastestFollower = follower;
                shortestDelayNs = expectedDelayNs;
            }
        }
        return fastestFollower;
    }

    private boolean isReturnDue(long delayNs, long nowNs) {
        int preferred = context.config.preferredLeader();
        if (preferred == context.self) {
            return false;
        }
        boolean isSuitable = canTakeOver(preferred, nowNs)
                && !monitor.declinesLeadership(preferred)
                && monitor.getPenaltyNs(preferred) == 0
                && monitor.computeDelayNs(preferred, nowNs) <= delayNs + (delayNs + MARGIN_NS) / 2;
        returnRoundCount = Math.max(0, returnRoundCount + (isSuitable ? 1 : -ROUNDS_LOST_PER_SLOW_ROUND));
        pipeline.setEagerFollower(returnRoundCount >= TRIAL_ROUND_COUNT ? preferred : NO_REPLICA);
        if (returnRoundCount < RETURN_ROUND_COUNT) {
            return false;
        }
        returnRoundCount = 0;
        return true;
    }

    private boolean canTakeOver(int follower, long nowNs) {
        return monitor.hasRecentReport(follower, nowNs)
                && pipeline.getStream(follower).isReadyToLead(nowNs);
    }

    private static boolean isClearlyLonger(long delayNs, long otherDelayNs) {
        return delayNs > 2 * otherDelayNs + MARGIN_NS;
    }
}
