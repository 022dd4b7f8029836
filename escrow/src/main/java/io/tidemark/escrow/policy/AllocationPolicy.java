package io.tidemark.escrow.policy;

import java.util.concurrent.TimeUnit;

/**
 * The timeouts and limits of the escrow, and the thresholds around a slice's <em>level</em>: the idle amount to which the ledger
 * has set it. Safety never depends on these amounts; false rejects and ledger load do.
 *
 * @param parkTimeoutNs how long an order waits for credit before it is rejected with {@code credit_unavailable}
 * @param stepSize the orders that one step of a {@code BatchScheduler} ends
 */
public record AllocationPolicy(long parkTimeoutNs, int stepSize, LimitPolicy limitPolicy) {
    public static final int DEFAULT_STEP_SIZE = 1_024;
    public static final long DEFAULT_PARK_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    public AllocationPolicy(long parkTimeoutNs) {
        this(parkTimeoutNs, DEFAULT_STEP_SIZE);
    }

    public AllocationPolicy(long parkTimeoutNs, int stepSize) {
        this(parkTimeoutNs, stepSize, LimitPolicy.DEFAULT);
    }

    public static AllocationPolicy createDefault() {
        return new AllocationPolicy(DEFAULT_PARK_TIMEOUT_NS);
    }

    /** Returns the most that a holder may keep idle at {@code level}. */
    public static long toAllowance(long level) {
        return SaturatingMath.add(level, level / 2);
    }

    public static long toLevel(long allowance) {
        return allowance - allowance / 3;
    }

    /** Returns the idle amount below which a holder asks for a refill: five eighths of the level. */
    public static long getLowWaterMark(long allowance) {
        return allowance / 12 * 5;
    }

    /** Returns whether {@code steadyDemand} differs from {@code reportedDemand} by half, and by half of the level. */
    public static boolean isReportDue(long steadyDemand, long reportedDemand, long allowance) {
        return Math.abs(steadyDemand - reportedDemand)
                > Math.max(Math.min(steadyDemand, reportedDemand), toLevel(allowance)) / 2;
    }
}
