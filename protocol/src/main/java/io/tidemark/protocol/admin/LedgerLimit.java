package io.tidemark.protocol.admin;

/**
 * One side of one position limit as its shard knows it, in weighted lots.
 *
 * @param resource the escrow resource id
 * @param outstanding lent to gateways and engines: idle, or reserved by live opening orders
 */
public record LedgerLimit(
        Scope scope,
        String id,
        String product,
        boolean longSide,
        long resource,
        long limit,
        long held,
        long outstanding) {
    /** Returns the key by which limits are ranked. It is infinite for lots used under a limit of 0. */
    public static double computeUsedFraction(long usedLots, long limit) {
        return usedLots == 0 ? 0 : (double) usedLots / limit;
    }
}
