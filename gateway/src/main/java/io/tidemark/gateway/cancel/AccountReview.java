package io.tidemark.gateway.cancel;

import io.tidemark.gateway.order.AccountUsage;
import io.tidemark.gateway.order.CloseRises;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.limits.LimitTable;
import io.tidemark.reference.model.MarginMath;
import java.util.HashMap;
import java.util.Map;

/** Checks the live orders of one account against its limits, oldest first. An order that passes counts against the later ones. */
final class AccountReview {
    private record ProductSide(int product, boolean isLong) {}

    private final Contracts contracts;
    private final AccountUsage usage;
    private final CloseRises rises;
    private final AccountState account;
    private final LimitTable limits;
    private final boolean canCloseExceedCredit;
    private final Map<ProductSide, Long> usedLots = new HashMap<>();
    private long usedCents;

    AccountReview(
            Contracts contracts,
            AccountUsage usage,
            CloseRises rises,
            AccountState account,
            LimitTable limits,
            boolean areClosesExempt) {
        this.contracts = contracts;
        this.usage = usage;
        this.rises = rises;
        this.account = account;
        this.limits = limits;
        usedCents = usage.computeRequirement(account);
        canCloseExceedCredit = !areClosesExempt
                && account.holdsBothSides()
                && usage.computeGrossMargin(account) + account.frozen > limits.getCredit();
        if (canCloseExceedCredit) {
            rises.loadPositions(account);
        }
    }

    /** Returns the limit that {@code order} exceeds, or {@code NONE}. An order of the desk always passes. */
    Reason checkOrder(Order order) {
        var side = new ProductSide(contracts.getProduct(order.contract), order.isBuy);
        long lots = usedLots.computeIfAbsent(side, key -> usage.computeHeldLots(account, key.product(), key.isLong()))
                + (long) order.openingLots * contracts.getWeight(order.contract);
        boolean closesHedge = canCloseExceedCredit && !order.isOpening;
        long rise = closesHedge ? rises.computeRise(order.contract, order.isLongSide(), order.heldLots) : 0;
        Reason violation = order.openingLots > 0 ? checkOpening(order, side.product(), lots) : Reason.NONE;
        if (violation == Reason.NONE
                && (order.openingLots > 0 || rise > 0)
                && usedCents + order.frozen + rise > limits.getCredit()) {
            violation = Reason.ACCOUNT_CREDIT_LIMIT;
        }
        if (violation != Reason.NONE && !DeskOrderIds.isDeskOrder(order.orderId)) {
            return violation;
        }
        usedLots.put(side, lots);
        usedCents = MarginMath.capCents(usedCents + order.frozen + rise);
        if (closesHedge) {
            rises.addClose(order.contract, order.isLongSide(), order.heldLots);
        }
        return Reason.NONE;
    }

    private Reason checkOpening(Order order, int product, long sideLots) {
        if (limits.checkOpening(product) != Reason.NONE) {
            return limits.checkOpening(product);
        } else if (order.openingLots > limits.getLimit(Kind.MAX_ORDER_QUANTITY, product)) {
            return Reason.ACCOUNT_ORDER_SIZE;
        } else if (computeMaxValue(order) > limits.getLimit(Kind.MAX_ORDER_VALUE, product)) {
            return Reason.MAX_ORDER_VALUE;
        }
        return sideLots > limits.getLimit(order.isBuy ? Kind.MAX_LONG : Kind.MAX_SHORT, product)
                ? Reason.ACCOUNT_POSITION_LIMIT
                : Reason.NONE;
    }

    /** Includes the replaces that the engine has not confirmed. */
    private long computeMaxValue(Order order) {
        long cents = contracts.computeOrderValue(order.contract, order.getOpenQuantity(), order.getLimitPrice());
        for (UnconfirmedRequest version = order.firstPending; version != null; version = version.next) {
            if (version.kind == UnconfirmedRequest.Kind.AMENDMENT) {
                cents = Math.max(
                        cents,
                        contracts.computeOrderValue(
                                order.contract, Math.max(0, version.quantity - order.filledQuantity), version.price));
            }
        }
        return cents;
    }
}
