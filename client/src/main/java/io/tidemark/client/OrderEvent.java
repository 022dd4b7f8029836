package io.tidemark.client;

import io.tidemark.client.core.Directory;
import io.tidemark.client.decode.WireEnums;
import io.tidemark.protocol.user.UserNames;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One event of an account. An enum is {@code NULL_VAL} if its value is from a later release.
 *
 * @param sequence the account's gapless event number, from 1
 * @param contract null if the order or its contract is unknown
 * @param quantity the order's total when accepted or replaced, the lots of a fill, or the lots cancelled
 * @param price the order's or the fill's; null if there is none
 * @param amount the margin now frozen (accepted, replaced), collected (filled) or released (cancelled). In a rejection, see {@link #findExcess}
 * @param tradeId of a fill, and the same on both sides. The fill that closes a position at an expiry has the trade id 0, the order id 0
 *     and the reason {@code EXPIRED}. In a rejection, see {@link #findHighestOrderId}
 * @param reason why a request was rejected or an order cancelled, or which correction of the desk caused a fill. Otherwise {@code NONE}.
 *     A fill with {@code TRADE_BUSTED} reverses the trade whose id it has
 * @param time when the gateway's leader logged the cause of the event, in microseconds. Null from a cluster of release 0.4.0
 * @param user who sent the request that the event answers, or the order that it fills. A member's own token has the member's name. Null for
 *     the desk's orders, and for a cancel that answers no {@code cancelOrder}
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
        Reason reason,
        @Nullable Instant time,
        @Nullable String user) {
    public boolean isRejection() {
        return type == EventType.REJECTED || type == EventType.REPLACE_REJECTED || type == EventType.CANCEL_REJECTED;
    }

    /** Returns the id that the account's next order must exceed, if this is a rejection with {@code DUPLICATE_ORDER_ID}. */
    public OptionalLong findHighestOrderId() {
        return reason == Reason.DUPLICATE_ORDER_ID && tradeId > 0 ? OptionalLong.of(tradeId) : OptionalLong.empty();
    }

    /** Returns the use of the limit and what the request needed, if this is a rejection for funds or for a limit. */
    public Optional<LimitExcess> findExcess() {
        return LimitExcess.hasFigures(type, reason)
                ? Optional.of(LimitExcess.create(
                        reason, tradeId, amount.unscaledValue().longValueExact()))
                : Optional.empty();
    }

    static OrderEvent decode(AccountEventDecoder event, Directory directory, UserNames userNames) {
        Directory.Account account = Objects.requireNonNull(directory.findAccount(event.account()));
        EventType type = WireEnums.EVENT_TYPES.decodeValue(event.eventTypeRaw());
        Reason reason = WireEnums.REASONS.decodeValue(event.reasonRaw());
        return new OrderEvent(
                type,
                account.name(),
                event.sequence(),
                event.orderId(),
                event.contract() < 0
                        ? null
                        : directory.getContracts().get(event.contract()).name(),
                WireEnums.SIDES.decodeValue(event.sideRaw()),
                WireEnums.EFFECTS.decodeValue(event.effectRaw()),
                event.quantity(),
                WireDecimals.decodePrice(event.price()),
                BigDecimal.valueOf(event.amount(), LimitExcess.getAmountScale(type, reason)),
                event.tradeId(),
                reason,
                event.timeUs() == AccountEventDecoder.timeUsNullValue()
                        ? null
                        : Instant.EPOCH.plus(event.timeUs(), ChronoUnit.MICROS),
                userNames.findName(account.member().index(), account.member().name(), event.userNumber()));
    }
}
