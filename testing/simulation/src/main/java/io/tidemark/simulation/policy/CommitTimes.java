package io.tidemark.simulation.policy;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The distribution of one group's commit times.
 *
 * @param hasStalls whether the group also pauses for 20 to 80 ms, every 2 s on average, as in a garbage collection
 * @param stallSeed selects the times of the stalls, which do not depend on the traffic or on the policy
 * @param slowSyncTime unless zero, the mean time of a sync of the {@link SlowDisk}
 */
public record CommitTimes(
        Duration median, boolean hasStalls, long stallSeed, Failover failover, Duration slowSyncTime) {
    /** Commit times are log-normal with this deviation, so that 1 in 100 takes twice the median. */
    private static final double DEVIATION = 0.3;

    private static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_STALL_NS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final long MEAN_STALL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    public CommitTimes(Duration median, boolean hasStalls, long stallSeed) {
        this(median, hasStalls, stallSeed, Failover.NONE, Duration.ZERO);
    }

    public static CommitTimes createWithoutStalls(Duration median) {
        return new CommitTimes(median, /* hasStalls= */ false, /* stallSeed= */ 0);
    }

    long drawCommitTimeNs(RandomGenerator random) {
        return (long) (median.toNanos() * StrictMath.exp(DEVIATION * random.nextGaussian()));
    }

    long drawStallDurationNs(RandomGenerator random) {
        return random.nextLong(MIN_STALL_NS, MAX_STALL_NS);
    }

    /** Returns the start of the first stall after {@code timeNs}, or {@code Long.MAX_VALUE}. */
    long drawNextStallNs(RandomGenerator random, long timeNs) {
        return hasStalls ? timeNs + (long) (MEAN_STALL_INTERVAL_NS * random.nextExponential()) : Long.MAX_VALUE;
    }
}
