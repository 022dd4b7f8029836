package io.tidemark.gateway.check;

import static io.tidemark.reference.limits.LimitTable.NO_LIMIT;

import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.limits.OrderProtections;
import io.tidemark.reference.limits.OrderProtections.Kind;
import io.tidemark.reference.model.Contract;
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
    public Reason checkNewOrder(Request request) {
        if (!isActive() || request.isFromDesk()) {
            return Reason.NONE;
        }
        boolean isOutsideBand = request.price != Messages.NO_PRICE
                && limitPrice(request.contract, request.isBuy, request.price) != request.price;
        return isOutsideBand ? Reason.PRICE_BAND : checkValue(request, request.contract, request.quantity);
    }

    boolean isActive() {
        return protections.getLowestPriceBand() != NO_LIMIT || protections.getLowestOrderValue() != NO_LIMIT;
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
        if (protections.getLowestPriceBand() == NO_LIMIT) {
            return price;
        }
        Contract terms = contracts.getContract(contract);
        long mark = contracts.getMark(contract);
        long distance = isBuy ? price - mark : mark - price;
        if (distance <= MarginMath.multiplySaturated(protections.getLowestPriceBand(), terms.tickSize())) {
            return price;
        }
        long width =
                MarginMath.multiplySaturated(protections.getLimit(Kind.PRICE_BAND, terms.product()), terms.tickSize());
        return distance <= width ? price : terms.roundToward(isBuy ? mark + width : mark - width, mark);
    }

    private Reason checkValue(Request request, int contract, long openQuantity) {
        long value = protections.getLowestOrderValue() == NO_LIMIT
                ? 0
                : contracts.computeOrderValue(contract, openQuantity, request.price);
        return value <= protections.getLowestOrderValue()
                ? Reason.NONE
                : request.breach.checkLimit(
                        protections.getLimit(Kind.MAX_ORDER_VALUE, contracts.getProduct(contract)),
                        0,
                        value,
                        Reason.MAX_ORDER_VALUE);
    }
}
