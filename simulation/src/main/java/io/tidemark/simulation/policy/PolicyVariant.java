package io.tidemark.simulation.policy;

import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.DemandWeightedPolicy;
import io.tidemark.protocol.Codes;

/** The compared policies. Each adds one mechanism to the one before it, and the last is the production policy. */
public enum PolicyVariant {
    /** All credit is split evenly at the open and never moves. */
    STATIC_SPLIT,
    /** Keeps a reserve. A holder asks only after a miss, and the ledger sweeps when the reserve is empty. */
    REFILL_ON_MISS,
    /** A holder also asks at a low-water mark. */
    EARLY_REFILL,
    /** Allowances also shrink as the reserve empties, as in Lustre's quota protocol. */
    SHRINKING_ALLOWANCE,
    /** An allowance also keeps room for a few orders. */
    REQUOTE_ALLOWANCE,
    /** A grant also follows the holder's recent demand. */
    DEMAND_WEIGHTED;

    public AllocationPolicy createPolicy(boolean isParking) {
        var production = new DemandWeightedPolicy(isParking ? AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS : 0);
        return this == DEMAND_WEIGHTED ? production : new ReducedPolicy(this, production);
    }

    @Override
    public String toString() {
        return Codes.getCode(this).replace('_', '-');
    }

    /** The production policy without the mechanisms that come after {@code variant}. */
    private record ReducedPolicy(PolicyVariant variant, AllocationPolicy production) implements AllocationPolicy {
        @Override
        public long parkTimeoutNs() {
            return production.parkTimeoutNs();
        }

        @Override
        public long getShare(long free, int holderCount) {
            return includes(REFILL_ON_MISS) ? production.getShare(free, holderCount) : free / holderCount;
        }

        @Override
        public long getLowWaterMark(long resource, long allowance, long expectedDemand) {
            if (!includes(REFILL_ON_MISS)) {
                return Long.MIN_VALUE;
            }
            return includes(EARLY_REFILL) ? production.getLowWaterMark(resource, allowance, 0) : 0;
        }

        @Override
        public boolean isReserveLow(long resource, long free, long allowanceTotal) {
            return includes(SHRINKING_ALLOWANCE) && production.isReserveLow(resource, free, allowanceTotal);
        }

        @Override
        public long getAllowance(long level, long claimSize) {
            return production.getAllowance(level, includes(REQUOTE_ALLOWANCE) ? claimSize : 0);
        }

        @Override
        public long getRefillLevel(long free, int holderCount, long desiredIdle) {
            return production.getRefillLevel(free, holderCount, 0);
        }

        private boolean includes(PolicyVariant mechanism) {
            return variant.compareTo(mechanism) >= 0;
        }
    }
}
