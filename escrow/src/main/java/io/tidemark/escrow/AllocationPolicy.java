package io.tidemark.escrow;

import java.util.concurrent.TimeUnit;

/**
 * Decides how much credit sits idle at each holder. Safety never depends on these amounts; false rejects and ledger load
 * do. Every node of a cluster must use the same shares, because both tiers derive the opening slices from them.
 */
public interface AllocationPolicy {
    long DEFAULT_PARK_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    static AllocationPolicy createDefault() {
        return new DemandWeightedPolicy(DEFAULT_PARK_TIMEOUT_NS);
    }

    /** How long an order waits for credit before it is rejected with {@code credit_unavailable}. */
    long parkTimeoutNs();

    /** Returns what each of {@code holderCount} holders receives of {@code free} without having asked. */
    long getShare(long free, int holderCount);

    /** Like {@link #getShare}, for a position limit. */
    default long getLimitShare(long free, int holderCount) {
        return getShare(free, holderCount);
    }

    /** Returns the idle amount to which a requesting holder is refilled, at most {@code free}. */
    long getRefillLevel(long free, int holderCount, long expectedDemand);

    /** Returns the most that a holder may keep idle after a refill to {@code level}. It is at least {@code level}. */
    long getAllowance(long level, long claimSize);

    /**
     * Returns the level below which a holder asks for a refill. It applies to the idle amount less the waiting claims,
     * so at 0 a holder asks only after a miss.
     *
     * @param expectedDemand what the slice is expected to need until a refill can arrive
     */
    long getLowWaterMark(long resource, long allowance, long expectedDemand);

    /** Returns whether the pool is so low that the holders' allowances are trimmed. */
    boolean isReserveLow(long resource, long free, long allowanceTotal);
}
