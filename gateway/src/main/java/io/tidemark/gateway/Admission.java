package io.tidemark.gateway;

import io.tidemark.margin.Contract;
import io.tidemark.margin.MarginMath;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;

/**
 * Decides new orders and replaces. The checks stand in the order in which their reasons take precedence.
 *
 * <p>A request that had to wait is evaluated again from the start, so it is always decided on the current marks,
 * positions and settings.
 */
final class Admission {
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final PendingRequests pendingRequests;
    private final CreditCheck credit;
    private final EngineChannels engines;
    private final OrderLifecycle lifecycle;
    private final EventWriter events;
    private final Exposure exposure = new Exposure();

    Admission(
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            PendingRequests pendingRequests,
            CreditCheck credit,
            EngineChannels engines,
            OrderLifecycle lifecycle,
            EventWriter events) {
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.credit = credit;
        this.engines = engines;
        this.lifecycle = lifecycle;
        this.events = events;
    }

    /** Passes or rejects the request. Returns false if it has to wait for credit or a lease instead. */
    boolean tryDecide(Request request, AccountState account) {
        Reason outcome = request.isReplace ? evaluateReplace(request, account) : evaluateNewOrder(request, account);
        if (outcome == Request.PARKED) {
            return false;
        }
        if (outcome != Reason.NONE) {
            rejectRequest(request, account, outcome);
        } else if (request.hasWaitedForLedger) {
            // It may have passed without the credit that it pinned, such as an auto order that became a close.
            credit.abandonClaim(request.pins, account);
        }
        return true;
    }

    /** Prepares the credit for a request that is queued behind another one. It decides nothing. */
    void announceClaims(Request request, AccountState account) {
        if (!request.isReplace && request.isOpening && validateNewOrder(request, account) == Reason.NONE) {
            long freezePrice = contracts.selectFreezePrice(request.contract, request.price);
            request.announcedCents = MarginMath.multiplySaturated(
                    request.quantity, contracts.computeLotMargin(request.contract, freezePrice));
            credit.announceClaims(request, account, contracts.getContract(request.contract));
        }
    }

    /** Must be called before a queued request is decided. */
    void endAnnouncement(Request request, AccountState account) {
        if (request.announcedCents != Request.NOT_ANNOUNCED) {
            credit.endAnnouncement(request, account, contracts.getContract(request.contract));
            request.announcedCents = Request.NOT_ANNOUNCED;
        }
    }

    void rejectRequest(Request request, AccountState account, Reason reason) {
        credit.abandonClaim(request.pins, account);
        if (request.isReplace) {
            events.emitReplaceRejected(account, request, orders.findOrder(account.index, request.orderId), reason);
        } else {
            events.emitRejected(account, request, reason);
        }
    }

    private Reason evaluateNewOrder(Request request, AccountState account) {
        Reason violation = validateNewOrder(request, account);
        if (violation != Reason.NONE) {
            return violation;
        }
        if (request.isAutomaticEffect) {
            request.isOpening = !isCoveredByPosition(request, account);
        } else if (!request.isOpening && !isCoveredByPosition(request, account)) {
            return Reason.INSUFFICIENT_POSITION;
        }
        if (!engines.isResponsive(request.contract)) {
            return Reason.ENGINE_UNAVAILABLE;
        }
        if (!orders.hasCapacity(account.member)) {
            return Reason.OVERLOADED;
        }
        Reason epochOutcome = credit.checkEpoch(request, account);
        if (epochOutcome != Reason.NONE) {
            return epochOutcome;
        }
        if (request.isOpening) {
            return evaluateOpeningOrder(request, account);
        }
        request.freezePrice = Messages.NO_PRICE;
        lifecycle.acceptOrder(request, account, 0);
        return Reason.NONE;
    }

    private Reason validateNewOrder(Request request, AccountState account) {
        if (!contracts.isKnown(request.contract)) {
            return Reason.UNKNOWN_CONTRACT;
        }
        Reason violation = contracts.validateTerms(request.contract, request.price, request.quantity);
        if (violation != Reason.NONE) {
            return violation;
        }
        if (request.orderId <= account.lastOrderId && !request.isFromFix()) {
            return request.orderId <= 0 ? Reason.INVALID_ORDER_ID : Reason.DUPLICATE_ORDER_ID;
        }
        if (request.quantity > contracts.getMaxOrderQuantity(request.contract)) {
            return Reason.MAX_ORDER_SIZE;
        }
        return account.isBlocked ? Reason.KILL_SWITCH : Reason.NONE;
    }

    private boolean isCoveredByPosition(Request request, AccountState account) {
        return positions.getUnreservedLots(account.index, request.contract, !request.isBuy) >= request.quantity;
    }

    private Reason evaluateOpeningOrder(Request request, AccountState account) {
        request.freezePrice = contracts.selectFreezePrice(request.contract, request.price);
        long lotMargin = contracts.computeLotMargin(request.contract, request.freezePrice);
        long cents = MarginMath.multiplySaturated(request.quantity, lotMargin);
        if (cents > Money.MAX_CENTS) {
            return Reason.INVALID_QUANTITY;
        }
        Contract contract = contracts.getContract(request.contract);
        Reason outcome = credit.acquireCredit(request, account, contract, request.isBuy, (int) request.quantity, cents);
        if (outcome == Reason.NONE) {
            lifecycle.acceptOrder(request, account, lotMargin);
        }
        return outcome;
    }

    private Reason evaluateReplace(Request request, AccountState account) {
        Order order = orders.findOrder(account.index, request.orderId);
        if (order == null) {
            return Reason.UNKNOWN_ORDER;
        }
        Reason violation = validateReplace(request, account, order);
        if (violation != Reason.NONE) {
            return violation;
        }
        if (order.isBeingCancelled() || order.isImmediateOrCancel) {
            pendingRequests.appendRequest(
                    order, PendingRequest.Kind.LATE_REPLACE, request.requestId, (int) request.quantity, request.price);
            return Reason.NONE;
        }
        int extraLots = exposure.computeFigures(order).computeLotsWith((int) request.quantity) - order.heldLots;
        return order.isOpening
                ? evaluateOpeningReplace(request, account, order, extraLots)
                : evaluateClosingReplace(request, account, order, extraLots);
    }

    private Reason validateReplace(Request request, AccountState account, Order order) {
        Reason violation = request.price == Messages.NO_PRICE
                ? Reason.INVALID_PRICE
                : contracts.validateTerms(order.contract, request.price, request.quantity);
        if (violation != Reason.NONE) {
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
            return Reason.KILL_SWITCH;
        }
        if (order.epoch != credit.getEpoch()) {
            return Reason.GATEWAY_FENCED;
        }
        return pendingRequests.hasCapacity(order) ? Reason.NONE : Reason.OVERLOADED;
    }

    private Reason evaluateClosingReplace(Request request, AccountState account, Order order, int extraLots) {
        if (extraLots > 0
                && extraLots > positions.getUnreservedLots(order.account, order.contract, order.isLongSide())) {
            return Reason.INSUFFICIENT_POSITION;
        }
        lifecycle.amendOrder(request, account, order, 0, extraLots, 0);
        return Reason.NONE;
    }

    private Reason evaluateOpeningReplace(Request request, AccountState account, Order order, int extraLots) {
        request.freezePrice = contracts.selectFreezePrice(order.contract, request.price);
        long lotMargin = contracts.computeLotMargin(order.contract, request.freezePrice);
        long cents = exposure.computeCentsWith((int) request.quantity, lotMargin);
        long extraCents = cents - order.frozen;
        if (extraLots == 0
                && (extraCents == 0 || exposure.isCoveredAtLatestFreeze((int) request.quantity, request.price))) {
            passReducingReplace(request, account, order, lotMargin, extraCents);
            return Reason.NONE;
        }
        if (cents > Money.MAX_CENTS) {
            return Reason.INVALID_QUANTITY;
        }
        if (!engines.isResponsive(order.contract)) {
            return Reason.ENGINE_UNAVAILABLE;
        }
        Contract contract = contracts.getContract(order.contract);
        Reason outcome = credit.acquireCredit(request, account, contract, order.isBuy, extraLots, extraCents);
        if (outcome == Reason.NONE) {
            lifecycle.amendOrder(request, account, order, lotMargin, extraLots, extraCents);
        }
        return outcome;
    }

    /**
     * A reducing replace needs {@code extraCents} only because the mark or the margin rate has risen. It must not wait
     * or fail for that, so if the slice lacks them it keeps the freeze that the order would have kept anyway.
     */
    private void passReducingReplace(
            Request request, AccountState account, Order order, long lotMargin, long extraCents) {
        if (extraCents == 0 || credit.tryAcquireFunds(account, extraCents)) {
            lifecycle.amendOrder(request, account, order, lotMargin, 0, extraCents);
        } else {
            request.freezePrice = exposure.getLatestFreezePrice();
            lifecycle.amendOrder(request, account, order, exposure.getLatestLotMargin(), 0, 0);
        }
    }
}
