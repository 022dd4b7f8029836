package io.tidemark.gateway.check;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.gateway.order.OrderRequirement;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;

/** Checks the terms of new orders and replaces, and classifies them. The checks stand in the order in which their reasons take precedence. */
public final class RequestValidator {
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final UnconfirmedRequests pendingRequests;
    private final Holder holder;
    private final OrderRequirement versions = new OrderRequirement();

    public RequestValidator(
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            UnconfirmedRequests pendingRequests,
            Holder holder) {
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.holder = holder;
    }

    /** Returns the reason to reject, or {@code NONE}. The first order of a trading day may restart the account's order ids. */
    Reason validateNewOrder(Request request, AccountState account) {
        if (!contracts.isKnown(request.contract)) {
            return Reason.UNKNOWN_CONTRACT;
        }
        Reason violation = contracts.validateTerms(request.contract, request.price, request.quantity);
        if (violation != Reason.NONE) {
            return violation;
        }
        if (request.orderId <= account.getHighestOrderId() && !request.isFromFix()) {
            if (request.orderId <= 0 || !account.tryRestartOrderIds()) {
                return request.orderId <= 0 ? Reason.INVALID_ORDER_ID : Reason.DUPLICATE_ORDER_ID;
            }
        }
        if (request.quantity > contracts.getMaxOrderQuantity(request.contract)) {
            return Reason.MAX_ORDER_SIZE;
        }
        return account.isBlocked ? account.getBlockReason() : Reason.NONE;
    }

    /** Returns the reason to reject, or {@code NONE}. */
    Reason validateReplace(Request request, AccountState account, Order order) {
        Reason violation = request.price == Messages.NO_PRICE
                ? Reason.INVALID_PRICE
                : contracts.validateTerms(order.contract, request.price, request.quantity);
        // An order that was accepted before the price limits were narrowed can still be reduced.
        if (violation != Reason.NONE && !(violation == Reason.PRICE_LIMIT && isReduction(request, account))) {
            return violation;
        }
        if (request.quantity <= order.filledQuantity) {
            return Reason.INVALID_QUANTITY;
        }
        // An order that was accepted before the maximum was lowered can still be reduced.
        if (request.quantity > Math.max(order.quantity, contracts.getMaxOrderQuantity(order.contract))) {
            return Reason.MAX_ORDER_SIZE;
        }
        if (account.isBlocked) {
            return account.getBlockReason();
        }
        if (order.epoch != holder.getEpoch()) {
            return Reason.GATEWAY_FENCED;
        }
        if (order.isBeingCancelled()) {
            return pendingRequests.hasLateCapacity(order) ? Reason.NONE : Reason.CANCEL_REQUESTED;
        }
        boolean hasCapacity = pendingRequests.hasCapacity(order)
                || (isReduction(request, account) && pendingRequests.hasCapacityForReduction(order));
        return hasCapacity ? Reason.NONE : Reason.OVERLOADED;
    }

    /** Returns whether the order table has room for the new order. */
    boolean hasCapacity(Request request, AccountState account) {
        return orders.hasCapacity(account.member)
                || (isFirstClose(request, account) && orders.hasCapacityForClose(account.member));
    }

    /** Returns the contract of a new order, or of the live or parked order that a replace names. */
    int findContract(Request request, AccountState account) {
        if (!request.isReplace) {
            return contracts.isKnown(request.contract) ? request.contract : ReferenceData.NOT_FOUND;
        }
        Order order = orders.findOrder(account.index, request.orderId);
        if (order != null) {
            return order.contract;
        }
        Request queuedOrder = account.queue == null ? null : account.queue.findFirstRequest(request.orderId);
        return queuedOrder == null ? ReferenceData.NOT_FOUND : queuedOrder.contract;
    }

    /** Returns whether the request only lowers the quantity of a live order. */
    public boolean isReduction(Request request, AccountState account) {
        Order order = request.isReplace ? orders.findOrder(account.index, request.orderId) : null;
        return order != null
                && request.quantity > order.filledQuantity
                && (order.firstPending != null || request.price == order.price)
                && versions.computeFigures(order).isReduction(request.quantity, request.price);
    }

    /** Returns whether the request closes a position that has no other live close or queued request, which bounds their number. */
    boolean isFirstClose(Request request, AccountState account) {
        return !request.isReplace
                && (request.isAutomaticEffect || !request.isOpening)
                && isCoveredByPosition(request, account)
                && positions.getClosingLots(account.index, request.contract, !request.isBuy) == 0
                && (account.queue == null
                        || account.queue.getFirst() == request
                        || !account.queue.hasRequestsInContract(request.contract));
    }

    /** Returns whether the account's unreserved lots cover the new order. */
    boolean isCoveredByPosition(Request request, AccountState account) {
        return positions.getUnreservedLots(account.index, request.contract, !request.isBuy) >= request.quantity;
    }

    /** Returns whether the account's unreserved lots do not cover {@code extraLots} of {@code close}. */
    boolean exceedsPosition(Order close, int extraLots) {
        return extraLots > 0
                && extraLots > positions.getUnreservedLots(close.account, close.contract, close.isLongSide());
    }

    /** Returns whether an operator's change can cause or remove {@code violation}. */
    static boolean dependsOnSettings(Reason violation) {
        return switch (violation) {
            case UNKNOWN_CONTRACT, HALTED, PRICE_LIMIT, DUPLICATE_ORDER_ID, MAX_ORDER_SIZE, KILL_SWITCH -> true;
            default -> false;
        };
    }
}
