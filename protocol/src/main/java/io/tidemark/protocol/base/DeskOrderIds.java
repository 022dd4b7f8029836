package io.tidemark.protocol.base;

import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Reason;
import java.util.List;

/**
 * The ids of the orders that the desk's corrections enter for an account. An id is {@code -(10^15 + 100 * changeNumber + 10 * kind + index)},
 * far below those of FIX orders. Its <em>kind</em> is one of the four reasons from {@code LIQUIDATION} on.
 */
public final class DeskOrderIds {
    private static final long FIRST_ID = -1_000_000_000_000_000L;
    private static final int IDS_PER_KIND = 10;
    private static final int IDS_PER_CHANGE = 100;
    private static final List<Reason> KINDS =
            List.of(Reason.LIQUIDATION, Reason.TRADE_BUSTED, Reason.TRADE_ENTERED, Reason.POSITION_TRANSFERRED);

    private DeskOrderIds() {}

    public static long createId(long changeNumber, Reason kind, int index) {
        return FIRST_ID - changeNumber * IDS_PER_CHANGE - (long) KINDS.indexOf(kind) * IDS_PER_KIND - index;
    }

    public static boolean isDeskOrder(long orderId) {
        return orderId <= FIRST_ID && orderId > 2 * FIRST_ID;
    }

    public static long getChangeNumber(long deskOrderId) {
        return (FIRST_ID - deskOrderId) / IDS_PER_CHANGE;
    }

    /** Returns the kind of an order that a gateway has entered, or {@code NONE} if it is not the desk's. */
    public static Reason getKind(long orderId) {
        return isDeskOrder(orderId)
                ? KINDS.get((int) ((FIRST_ID - orderId) % IDS_PER_CHANGE / IDS_PER_KIND))
                : Reason.NONE;
    }

    /** Returns whether a gateway cancels the order for {@code reason}. Neither a member nor a kill switch ends one of the desk. */
    public static boolean isCancellable(long orderId, Reason reason) {
        return !isDeskOrder(orderId) || (reason != Reason.CANCEL_REQUESTED && reason != Reason.KILL_SWITCH);
    }

    public static boolean isKind(Reason reason) {
        return KINDS.contains(reason);
    }

    /** Returns whether orders of {@code kind} trade only with each other, regardless of halts and price limits. */
    public static boolean isOffBook(Reason kind) {
        return isKind(kind) && kind != Reason.LIQUIDATION;
    }

    /** Returns the kind of the order behind {@code fill}. A report of an earlier release has none. */
    public static Reason getKind(FillReportDecoder fill) {
        Reason reason = fill.reason();
        return reason == Reason.NULL_VAL ? Reason.NONE : reason;
    }
}
