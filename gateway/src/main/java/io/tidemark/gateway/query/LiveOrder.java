package io.tidemark.gateway.query;

import io.tidemark.gateway.state.Order;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;

/**
 * A copy of an accepted order that has not ended, in the version that its engine has confirmed.
 *
 * @param price the daily limit for a market order
 * @param quantity the total, filled lots included
 * @param heldLots the open lots of its largest version, confirmed or not
 * @param frozen in cents. Like {@code heldLots}, it also covers the replaces that are not confirmed yet
 */
public record LiveOrder(
        int account,
        long orderId,
        int contract,
        Side side,
        Effect effect,
        TimeInForce timeInForce,
        long price,
        int quantity,
        int filledQuantity,
        int heldLots,
        long frozen,
        int epoch) {
    static LiveOrder copyOf(Order order) {
        return new LiveOrder(
                order.account,
                order.orderId,
                order.contract,
                order.getSide(),
                order.getEffect(),
                order.getTimeInForce(),
                order.price,
                order.quantity,
                order.filledQuantity,
                order.heldLots,
                order.frozen,
                order.epoch);
    }
}
