package io.tidemark.protocol.warning;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a rejection for funds or for a limit, in money or in weighted lots. The event's reason names the limit.
 *
 * @param used null if the gateway does not know it, or if it covers accounts that the user may not see
 * @param needed what the request would have added
 */
public record LimitExcess(@Nullable BigDecimal used, BigDecimal needed) {
    /** In the {@code tradeId} of such an event. */
    public static final long UNKNOWN_USE = -1;

    /** Returns whether the event has the use in its {@code tradeId}, and the need in its {@code amount}. */
    public static boolean hasFigures(EventType type, Reason reason) {
        return (type == EventType.REJECTED || type == EventType.REPLACE_REJECTED)
                && (isInCents(reason) || isInLots(reason));
    }

    /** Returns whether the use of such an event also covers other accounts. */
    public static boolean isShared(Reason reason) {
        return reason == Reason.INSUFFICIENT_FUNDS
                || reason == Reason.MARGIN_CALL
                || reason == Reason.MEMBER_POSITION_LIMIT
                || reason == Reason.GROUP_POSITION_LIMIT;
    }

    /** The arguments are the fields of an event that {@linkplain #hasFigures has figures}. */
    public static LimitExcess create(Reason reason, long tradeId, long amount) {
        int scale = isInCents(reason) ? Money.SCALE : 0;
        return new LimitExcess(
                tradeId < 0 ? null : BigDecimal.valueOf(tradeId, scale), BigDecimal.valueOf(amount, scale));
    }

    /** Returns the number of decimals of an event's {@code amount}. */
    public static int getAmountScale(EventType type, Reason reason) {
        return hasFigures(type, reason) && isInLots(reason) ? 0 : Money.SCALE;
    }

    public static boolean isInLots(Reason reason) {
        return reason == Reason.MEMBER_POSITION_LIMIT
                || reason == Reason.GROUP_POSITION_LIMIT
                || reason == Reason.ACCOUNT_POSITION_LIMIT
                || reason == Reason.ACCOUNT_ORDER_SIZE;
    }

    private static boolean isInCents(Reason reason) {
        return reason == Reason.INSUFFICIENT_FUNDS
                || reason == Reason.MARGIN_CALL
                || reason == Reason.ACCOUNT_CREDIT_LIMIT
                || reason == Reason.MAX_ORDER_VALUE;
    }
}
