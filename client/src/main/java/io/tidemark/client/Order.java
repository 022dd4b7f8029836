package io.tidemark.client;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.SelfMatchAction;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A new order.
 *
 * @param orderId positive, and increasing for each account within a trading day
 * @param price null for a market order
 * @param selfMatchId unless it is 0, the order never trades with one of its member that has the same id
 * @param selfMatchAction which of two such orders is cancelled, if this is the incoming one
 */
public record Order(
        String account,
        long orderId,
        String contract,
        Side side,
        long quantity,
        @Nullable BigDecimal price,
        Effect effect,
        TimeInForce timeInForce,
        int selfMatchId,
        SelfMatchAction selfMatchAction) {
    public Order {
        if (selfMatchId < 0 || selfMatchAction.equals(SelfMatchAction.NULL_VAL)) {
            throw new InvalidInputException(
                    "selfMatchId " + selfMatchId + " must not be negative, and selfMatchAction must not be NULL_VAL");
        }
        if (side.equals(Side.NULL_VAL) || effect.equals(Effect.NULL_VAL) || timeInForce.equals(TimeInForce.NULL_VAL)) {
            throw new InvalidInputException("side, effect and timeInForce must not be NULL_VAL");
        }
    }

    /** Creates an order without self-match prevention. */
    public Order(
            String account,
            long orderId,
            String contract,
            Side side,
            long quantity,
            @Nullable BigDecimal price,
            Effect effect,
            TimeInForce timeInForce) {
        this(account, orderId, contract, side, quantity, price, effect, timeInForce, 0, SelfMatchAction.CANCEL_RESTING);
    }

    /** Creates a day order that closes a position if that covers {@code quantity}, and opens one otherwise. */
    public static Order createLimit(
            String account, long orderId, String contract, Side side, long quantity, BigDecimal price) {
        return new Order(
                account,
                orderId,
                contract,
                side,
                quantity,
                Objects.requireNonNull(price, "price"),
                Effect.AUTO,
                TimeInForce.DAY);
    }

    /** Like {@link #createLimit}, but at any price within the daily limits, and immediate or cancel. */
    public static Order createMarket(String account, long orderId, String contract, Side side, long quantity) {
        return new Order(account, orderId, contract, side, quantity, null, Effect.AUTO, TimeInForce.IOC);
    }

    public Order withEffect(Effect newEffect) {
        return new Order(
                account,
                orderId,
                contract,
                side,
                quantity,
                price,
                newEffect,
                timeInForce,
                selfMatchId,
                selfMatchAction);
    }

    public Order withTimeInForce(TimeInForce newTimeInForce) {
        return new Order(
                account,
                orderId,
                contract,
                side,
                quantity,
                price,
                effect,
                newTimeInForce,
                selfMatchId,
                selfMatchAction);
    }

    public Order withSelfMatchPrevention(int id, SelfMatchAction action) {
        return new Order(account, orderId, contract, side, quantity, price, effect, timeInForce, id, action);
    }
}
