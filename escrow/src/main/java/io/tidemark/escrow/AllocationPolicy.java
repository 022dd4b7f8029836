package io.tidemark.escrow;

import io.tidemark.margin.MarginMath;
import io.tidemark.protocol.GroupLayout;
import java.util.concurrent.TimeUnit;

/**
 * Decides how much of a member's funds sits idle at each holder. Half of the free credit is spread evenly, so that a quiet
 * holder absorbs the start of a burst. The other half is a reserve, from which a busy holder draws in proportion to its
 * demand. Safety never depends on these amounts; false rejects and ledger load do.
 *
 * @param parkTimeoutNs how long an order waits for credit before it is rejected with {@code credit_unavailable}
 * @param stepSize the orders that one step of a {@link StepPacer} ends
 */
public record AllocationPolicy(long parkTimeoutNs, int stepSize, LimitPolicy limitPolicy) {
    public static final int DEFAULT_STEP_SIZE = 1_024;
    public static final long DEFAULT_PARK_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Engines pay only the difference between a freeze and a fill, so a small part of the funds is enough. */
    private static final int ENGINE_FUNDS_DIVISOR = 32;

    public AllocationPolicy(long parkTimeoutNs) {
        this(parkTimeoutNs, DEFAULT_STEP_SIZE);
    }

    public AllocationPolicy(long parkTimeoutNs, int stepSize) {
        this(parkTimeoutNs, stepSize, LimitPolicy.DEFAULT);
    }

    public static AllocationPolicy createDefault() {
        return new AllocationPolicy(DEFAULT_PARK_TIMEOUT_NS);
    }

    /** Returns what each of {@code holderCount} holders receives of {@code free} without having asked. */
    long getShare(long free, int holderCount) {
        return free / (2L * holderCount);
    }

    /** Returns the slice of the group {@code holder} after a sweep. */
    long getShare(GroupLayout layout, long free, int gatewayCount, int holder) {
        long enginePart = free / ENGINE_FUNDS_DIVISOR;
        return holder < layout.gatewayCount()
                ? getShare(free - enginePart, gatewayCount)
                : getShare(enginePart, layout.engineCount());
    }

    /** Returns the idle amount to which a requesting holder is refilled, at most {@code free}. */
    long getRefillLevel(long free, int holderCount, long expectedDemand) {
        return Math.max(
                getShare(free, holderCount), Math.min(MarginMath.multiplySaturated(expectedDemand, 4), free / 3));
    }

    /**
     * Returns the most that a holder may keep idle after a refill to {@code level}. It leaves room for a few orders even at
     * level 0, so that a requote reuses the margin of the cancelled order.
     */
    long getAllowance(long level, long claimSize) {
        return MarginMath.multiplySaturated(Math.max(level, claimSize), 4);
    }

    /** Returns the level below which a holder asks for a refill. It applies to the idle amount less the waiting claims. */
    long getLowWaterMark(long allowance, long expectedDemand) {
        return Math.max(allowance / 8, expectedDemand);
    }

    /** Returns whether the pool is so low that the holders' allowances are trimmed. */
    boolean isReserveLow(long free, long allowanceTotal) {
        return free < allowanceTotal / 8;
    }
}
