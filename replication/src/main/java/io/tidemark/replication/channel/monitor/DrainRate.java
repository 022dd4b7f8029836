package io.tidemark.replication.channel.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The moving average of the rate at which a queue is drained. It changes only with progress, so it keeps its value during a stall. */
public final class DrainRate {
    private static final long TIME_CONSTANT_NS = MILLISECONDS.toNanos(400);

    /** Progress after a longer pause starts a new average. */
    private static final long IDLE_TIMEOUT_NS = MILLISECONDS.toNanos(5_000);

    /** The first progress counts as that of 50 ms. */
    private static final double MIN_WEIGHT = 0.125;

    private double ratePerNs;

    /** The share of the average that its samples have so far. Without it, the first 400 ms would show a fraction of their rate. */
    private double weight;

    private long lastProgressNs = Long.MIN_VALUE / 2;

    public void recordProgress(long amount, long nowNs) {
        long intervalNs = nowNs - lastProgressNs;
        if (intervalNs > IDLE_TIMEOUT_NS) {
            ratePerNs = 0;
            weight = 0;
            intervalNs = 0;
        }
        weight += (1 - weight) * intervalNs / Math.max(intervalNs, TIME_CONSTANT_NS);
        ratePerNs += (amount - ratePerNs * intervalNs) / Math.max(intervalNs, TIME_CONSTANT_NS);
        lastProgressNs = nowNs;
    }

    /** Returns the length of a queue whose delay is {@code delayNs}, by Little's law. */
    public long computeQueueLength(long delayNs) {
        return (long) (ratePerNs / Math.max(weight, MIN_WEIGHT) * delayNs);
    }

    long getLastProgressNs() {
        return lastProgressNs;
    }
}
