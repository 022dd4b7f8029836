package io.tidemark.replication.channel;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The moving average of the rate at which a queue is drained. It changes only with progress, so it keeps its value during a stall. */
public final class DrainRate {
    private static final long TIME_CONSTANT_NS = MILLISECONDS.toNanos(400);

    private double ratePerNs;
    private long lastProgressNs = Long.MIN_VALUE / 2;

    public void recordProgress(long amount, long nowNs) {
        long intervalNs = nowNs - lastProgressNs;
        ratePerNs += (amount - ratePerNs * intervalNs) / Math.max(intervalNs, TIME_CONSTANT_NS);
        lastProgressNs = nowNs;
    }

    /** Returns the length of a queue whose delay is {@code delayNs}, by Little's law. */
    public long computeQueueLength(long delayNs) {
        return (long) (ratePerNs * delayNs);
    }

    long getLastProgressNs() {
        return lastProgressNs;
    }
}
