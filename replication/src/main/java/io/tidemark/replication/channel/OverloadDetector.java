package io.tidemark.replication.channel;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides whether a FIFO queue gets more than its consumer can drain. Like PIE (RFC 8033), it predicts the delay from the length
 * and the measured drain rate.
 *
 * <p>A stall or a failover also lengthens the queue, but the consumer then catches up. So an overload starts only if the queue
 * has grown in two successive intervals. An interval ends only with the consumer's progress, so a stall of any duration counts as
 * one. {@code journal/overload.md} has the alternatives.
 */
public final class OverloadDetector {
    /** An overload starts when a growing queue reaches this delay. */
    private static final long START_DELAY_NS = MILLISECONDS.toNanos(330);

    /** It also starts at this delay if the queue does not grow. */
    private static final long MAX_DELAY_NS = MILLISECONDS.toNanos(750);

    /** The delay that is permitted during an overload. */
    private static final long TARGET_DELAY_NS = MILLISECONDS.toNanos(100);

    /** An overload ends this long after the queue last exceeded its target. */
    private static final long HOLD_DURATION_NS = MILLISECONDS.toNanos(1_000);

    private static final long MIN_INTERVAL_NS = MILLISECONDS.toNanos(30);
    private static final int MIN_GROWTH_INTERVAL_COUNT = 2;

    /** The weight of a sample below the estimated rate. A higher sample replaces the estimate, because it proves the capacity. */
    private static final double LOWER_SAMPLE_WEIGHT = 0.25;

    private final long minLength;
    private long headPosition;
    private long tailPosition;
    private long intervalStartNs;
    private long intervalHeadPosition;
    private long intervalTailPosition;
    private double drainRatePerNs;
    private boolean isConsumerLate;
    private int growthIntervalCount;

    /** After an outage the consumer may serve other queues first, for about as long again. */
    private long catchUpEndNs = Long.MIN_VALUE;

    private long overloadEndNs = Long.MIN_VALUE;

    /** The queue is empty at {@code position}, and is never overloaded with a length of up to {@code minLength}. */
    public OverloadDetector(long position, long minLength) {
        this.minLength = minLength;
        headPosition = position;
        tailPosition = position;
        intervalHeadPosition = position;
        intervalTailPosition = position;
    }

    /** Takes the totals that have been removed from the queue and added to it. */
    public void updatePositions(long newHeadPosition, long newTailPosition, long nowNs) {
        boolean wasEmpty = headPosition == tailPosition;
        boolean hasProgress = newHeadPosition > headPosition;
        headPosition = newHeadPosition;
        tailPosition = newTailPosition;
        if ((hasProgress || wasEmpty) && nowNs - intervalStartNs >= MIN_INTERVAL_NS) {
            endInterval(nowNs);
        }
        boolean isStarting = growthIntervalCount == MIN_GROWTH_INTERVAL_COUNT
                && exceedsDelay(nowNs < catchUpEndNs ? MAX_DELAY_NS : START_DELAY_NS);
        boolean isWaiting = isConsumerLate || nowNs - intervalStartNs >= TARGET_DELAY_NS;
        if (isStarting || (isWaiting && isOverloaded(nowNs))) {
            startOverload(nowNs);
        }
    }

    /** Starts or extends an overload. */
    public void startOverload(long nowNs) {
        overloadEndNs = nowNs + HOLD_DURATION_NS;
    }

    /** Drops the end of the queue. */
    public void truncateQueue(long newTailPosition) {
        tailPosition = newTailPosition;
        intervalTailPosition = Math.min(intervalTailPosition, newTailPosition);
    }

    /** Returns whether further input must be refused. */
    public boolean isOverloaded(long nowNs) {
        return nowNs < overloadEndNs && exceedsDelay(TARGET_DELAY_NS);
    }

    /** Returns whether the queue is so long that the consumer should report its progress without delay. */
    boolean needsPromptUpdates() {
        return exceedsDelay(MIN_INTERVAL_NS);
    }

    private boolean exceedsDelay(long delayNs) {
        return tailPosition - headPosition > Math.max(minLength, (long) (drainRatePerNs * delayNs));
    }

    private void endInterval(long nowNs) {
        long durationNs = nowNs - intervalStartNs;
        // A consumer that takes its whole queue as one batch is late if that batch takes long.
        long startLength = intervalTailPosition - intervalHeadPosition;
        isConsumerLate =
                headPosition < intervalTailPosition || (startLength > minLength && durationNs >= 2 * MIN_INTERVAL_NS);
        if (isConsumerLate && durationNs >= START_DELAY_NS) {
            catchUpEndNs = nowNs + Math.min(durationNs, MAX_DELAY_NS);
        }
        boolean hasGrown = tailPosition - headPosition > startLength || exceedsDelay(MAX_DELAY_NS);
        int previousGrowthCount = growthIntervalCount;
        growthIntervalCount =
                isConsumerLate && hasGrown ? Math.min(growthIntervalCount + 1, MIN_GROWTH_INTERVAL_COUNT) : 0;

        // The first slow intervals may be a stall, which says nothing about the capacity.
        double weight = growthIntervalCount > previousGrowthCount && nowNs >= overloadEndNs ? 0 : LOWER_SAMPLE_WEIGHT;
        double sample = (double) (headPosition - intervalHeadPosition) / durationNs;
        drainRatePerNs = Math.max(sample, drainRatePerNs + weight * (sample - drainRatePerNs));

        intervalStartNs = nowNs;
        intervalHeadPosition = headPosition;
        intervalTailPosition = tailPosition;
    }
}
