package io.tidemark.escrow;

import io.tidemark.margin.MarginMath;

/**
 * The production policy. Half of the free credit is spread evenly, so that a quiet holder absorbs the start of a burst.
 * The other half is a reserve, from which a busy holder draws in proportion to its demand. The alternatives and their
 * figures are in {@code journal/allocation-policy.md}.
 */
public record DemandWeightedPolicy(long parkTimeoutNs) implements AllocationPolicy {
    @Override
    public long getShare(long free, int holderCount) {
        return free / (2L * holderCount);
    }

    /** A limit needs no reserve for losses. A sole gateway gets all of it, and several share three quarters. */
    @Override
    public long getLimitShare(long free, int holderCount) {
        return holderCount == 1 ? free : getShare(free + free / 2, holderCount);
    }

    @Override
    public long getRefillLevel(long free, int holderCount, long expectedDemand) {
        return Math.max(
                getShare(free, holderCount), Math.min(MarginMath.multiplySaturated(expectedDemand, 4), free / 3));
    }

    /** Leaves room for a few orders even at level 0, so that a requote reuses the margin of the cancelled order. */
    @Override
    public long getAllowance(long level, long claimSize) {
        return MarginMath.multiplySaturated(Math.max(level, claimSize), 4);
    }

    /** Funds are refilled at half of their level. Limits are far more numerous, and are refilled at a quarter. */
    @Override
    public long getLowWaterMark(long resource, long allowance, long expectedDemand) {
        return Math.max(ResourceIds.isFunds(resource) ? allowance / 8 : allowance / 16, expectedDemand);
    }

    /** The pool of a limit starts smaller, so its threshold is lower. */
    @Override
    public boolean isReserveLow(long resource, long free, long allowanceTotal) {
        return free < allowanceTotal / (ResourceIds.isFunds(resource) ? 8 : 32);
    }
}
