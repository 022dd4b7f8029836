package io.tidemark.workload.history;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;

/**
 * One request or event. An empty field is {@link #ABSENT} for a number, an empty string for a name, {@code NONE} for
 * the reason and {@code NULL_VAL} for the other enums.
 *
 * @param member also set for an order's rows, unless its account is unknown
 * @param orderId the transfer id for a transfer
 * @param amount in cents
 * @param scheduledUs of a request, and of the request that a received row answers
 */
public record HistoryRow(
        long timeUs,
        HistoryType type,
        String account,
        String member,
        long sequence,
        long orderId,
        long tradeId,
        String contract,
        Side side,
        Effect effect,
        long quantity,
        long price,
        long amount,
        Reason reason,
        TimeInForce timeInForce,
        long scheduledUs,
        long freezePrice) {
    /** Equals the protocol's {@code NO_PRICE}. */
    public static final long ABSENT = Long.MIN_VALUE;
}
