package io.tidemark.gateway.check;

import static io.tidemark.reference.limits.LimitTable.NO_LIMIT;

import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.reference.limits.OrderProtections.Kind;
import io.tidemark.reference.model.MarginMath;

/** Checks a client's order or replace against its product's price band and maximum order value. The marks must be current. */
public final class ProtectionCheck {
    private final OrderProtections protections;
    private final Contracts contracts;

    public ProtectionCheck(OrderProtections protections, Contracts contracts) {
        this.protections = protections;
        this.contracts = contracts;
    }

    /** Returns the reason to reject, or {@code NONE}. */
    Reason checkNewOrder(Request request) {
        if (request.isFromDesk()) {
            return Reason.NONE;
        }
        boolean isOutsideBand = request.price != Messages.NO_PRICE
                && limitPrice(request.contract, request.isBuy, request.price) != request.price;
        return isOutsideBand ? Reason.PRICE_BAND : checkValue(request, request.contract, request.quantity);
    }

    /** The order may be beyond a protection already, so a replace fails only for one that it exceeds further. */
    Reason checkReplace(Request request, Order order, boolean canTradeMore) {
        if (canTradeMore && limitPrice(order.contract, order.isBuy, request.price) != request.price) {
            return Reason.PRICE_BAND;
        }
        boolean raisesValue = request.quantity > order.quantity || Math.abs(request.price) > Math.abs(order.price);
        return raisesValue ? checkValue(request, order.contract, request.quantity - order.filledQuantity) : Reason.NONE;
    }

    /** Returns the worst price at which a new order may trade. Only a market order can reach beyond the band here. */
    long protectPrice(Request request, long price) {
        return request.price != Messages.NO_PRICE || request.isFromDesk()
                ? price
                : limitPrice(request.contract, request.isBuy, price);
    }

    /** Returns the worst price up to {@code price} within the band. */
    private long limitPrice(int contract, boolean isBuy, long price) {
        long ticks = protections.getLimit(Kind.PRICE_BAND, contracts.getProduct(contract));
        if (ticks == NO_LIMIT) {
            return price;
        }
        long mark = contracts.getMark(contract);
        long width = MarginMath.multiplySaturated(
                ticks, contracts.getContract(contract).tickSize());
        return (isBuy ? price - mark : mark - price) <= width
                ? price
                : contracts.getContract(contract).roundToward(isBuy ? mark + width : mark - width, mark);
    }

    private Reason checkValue(Request request, int contract, long openQuantity) {
        long maxValue = protections.getLimit(Kind.MAX_ORDER_VALUE, contracts.getProduct(contract));
        return maxValue == NO_LIMIT
                ? Reason.NONE
                : request.breach.checkLimit(
                        maxValue,
                        0,
                        contracts.computeOrderValue(contract, openQuantity, request.price),
                        Reason.MAX_ORDER_VALUE);
    }
}
