package io.tidemark.client;

import io.tidemark.client.core.Directory;
import io.tidemark.client.core.WireEnums;
import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One event of an account. An enum is {@code NULL_VAL} if its value is from a later release.
 *
 * @param sequence the account's gapless event number, from 1
 * @param contract null if the order or its contract is unknown
 * @param quantity the order's total when accepted or replaced, the lots of a fill, or the lots cancelled
 * @param price the order's or the fill's; null if there is none
 * @param amount the margin now frozen (accepted, replaced), collected (filled) or released (cancelled)
 * @param tradeId of a fill, and the same on both sides. The fill that closes a position at an expiry has the trade id 0, the order id 0
 *     and the reason {@code EXPIRED}. In a rejection, see {@link #findHighestOrderId}
 * @param reason why a request was rejected or an order cancelled, or which correction of the desk caused a fill. Otherwise {@code NONE}.
 *     A fill with {@code TRADE_BUSTED} reverses the trade whose id it has
 */
public record OrderEvent(
        EventType type,
        String account,
        long sequence,
        long orderId,
        @Nullable String contract,
        Side side,
        Effect effect,
        long quantity,
        @Nullable BigDecimal price,
        BigDecimal amount,
        long tradeId,
        Reason reason) {
    public boolean isRejection() {
        return type == EventType.REJECTED || type == EventType.REPLACE_REJECTED || type == EventType.CANCEL_REJECTED;
    }

    /** Returns the id that the account's next order must exceed, if this is a rejection with {@code DUPLICATE_ORDER_ID}. */
    public OptionalLong findHighestOrderId() {
        return reason == Reason.DUPLICATE_ORDER_ID && tradeId > 0 ? OptionalLong.of(tradeId) : OptionalLong.empty();
    }

    static OrderEvent decode(AccountEventDecoder event, Directory directory) {
        return new OrderEvent(
                WireEnums.EVENT_TYPES.decodeValue(event.eventTypeRaw()),
                Objects.requireNonNull(directory.findAccount(event.account())).name(),
                event.sequence(),
                event.orderId(),
                event.contract() < 0
                        ? null
                        : directory.getContracts().get(event.contract()).name(),
                WireEnums.SIDES.decodeValue(event.sideRaw()),
                WireEnums.EFFECTS.decodeValue(event.effectRaw()),
                event.quantity(),
                WireDecimals.decodePrice(event.price()),
                FixedPoint.convertCents(event.amount()),
                event.tradeId(),
                WireEnums.REASONS.decodeValue(event.reasonRaw()));
    }
}
