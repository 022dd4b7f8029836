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

    /** A limit needs no reserve for losses. A sole gateway gets all of it, and the few gateways of a group three quarters. */
    @Override
    public long getLimitShare(long resource, long free, int holderCount) {
        if (holderCount == 1) {
            return free;
        }
        return getShare(ResourceIds.isGroupLimit(resource) ? free + free / 2 : free, holderCount);
    }

    @Override
    public long getRefillLevel(long free, int holderCount, long desiredIdle) {
        return Math.max(getShare(free, holderCount), Math.min(desiredIdle, free / 3));
    }

    /** Leaves room for a few orders even at level 0, so that a requote reuses the margin of the cancelled order. */
    @Override
    public long getAllowance(long level, long claimSize) {
        return MarginMath.multiplySaturated(Math.max(level, claimSize), 4);
    }

    @Override
    public long getLowWaterMark(long allowance, long expectedDemand) {
        return Math.max(allowance / 8, expectedDemand);
    }

    @Override
    public boolean isReserveLow(long free, long allowanceTotal) {
        return free < allowanceTotal / 8;
    }
}
