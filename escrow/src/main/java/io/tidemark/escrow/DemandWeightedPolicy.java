package io.tidemark.escrow;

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

    @Override
    public long getRefillLevel(long free, int holderCount, long desiredIdle) {
        return Math.max(getShare(free, holderCount), Math.min(desiredIdle, free / 4));
    }

    /** Leaves room for a few orders even at level 0, so that a requote reuses the margin of the cancelled order. */
    @Override
    public long getAllowance(long level, long claimSize) {
        return Math.max(SaturatingMath.multiply(level, 2), SaturatingMath.multiply(claimSize, 4));
    }

    @Override
    public long getLowWaterMark(long allowance) {
        return allowance / 4;
    }

    @Override
    public boolean isReserveLow(long free, long allowanceTotal) {
        return free < allowanceTotal / 8;
    }
}
