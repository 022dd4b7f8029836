package io.tidemark.audit.history;

/**
 * How the orders of one member, or of all, were rejected.
 *
 * @param orderCount the new orders sent
 * @param falseRejectCount the valid orders and replaces that were rejected although they fitted from the moment they
 *     were sent until they were answered, and the orders that an engine cancelled with {@code credit_unavailable}
 * @param contendedRejectCount the other rejected ones that fitted when they were sent: a concurrent request or a price
 *     move took the credit first
 */
public record RejectCounts(long orderCount, long falseRejectCount, long contendedRejectCount) {
    public double getFalseRejectRatio() {
        return orderCount == 0 ? 0 : (double) falseRejectCount / orderCount;
    }
}
