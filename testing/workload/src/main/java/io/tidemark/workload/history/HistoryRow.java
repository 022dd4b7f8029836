package io.tidemark.workload.history;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.util.function.UnaryOperator;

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

    public HistoryRow {
        type = type.resolveExpiry(reason);
    }

    /** Returns the sent row of a tape row, or the received row of a response that is not an account event. */
    public static HistoryRow fromTape(
            Tape tape,
            int row,
            HistoryType type,
            Reason reason,
            long timeUs,
            long scheduledUs,
            UnaryOperator<String> memberOfAccount) {
        Action action = tape.getAction(row);
        boolean isNew = action == Action.NEW;
        boolean isMark = action == Action.MARK;
        boolean isTransfer = action == Action.DEPOSIT || action == Action.WITHDRAW;
        boolean hasQuantity = isNew || action == Action.REPLACE;
        String account = isMark || isTransfer ? "" : tape.getAccountNames().getName(tape.getAccount(row));
        return new HistoryRow(
                timeUs,
                type,
                account,
                isTransfer ? tape.getMemberNames().getName(tape.getMember(row)) : memberOfAccount.apply(account),
                /* sequence= */ ABSENT,
                keepIf(!isMark, tape.getOrderId(row)),
                /* tradeId= */ ABSENT,
                isNew || isMark ? tape.getContractNames().getName(tape.getContract(row)) : "",
                isNew ? tape.getSide(row) : Side.NULL_VAL,
                isNew && type.isSent() ? tape.getEffect(row) : Effect.NULL_VAL,
                keepIf(hasQuantity, tape.getQuantity(row)),
                keepIf(hasQuantity || isMark, tape.getPrice(row)),
                keepIf(isTransfer, tape.getAmountCents(row)),
                reason,
                isNew ? tape.getTimeInForce(row) : TimeInForce.NULL_VAL,
                scheduledUs,
                /* freezePrice= */ ABSENT);
    }

    public static long keepIf(boolean isPresent, long value) {
        return isPresent ? value : ABSENT;
    }
}
