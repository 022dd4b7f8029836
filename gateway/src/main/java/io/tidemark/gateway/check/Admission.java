package io.tidemark.gateway.check;

import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.EventWriter;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.order.OrderRequirement;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.gateway.state.Request;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import java.util.Objects;

/**
 * Decides new orders and replaces. The checks stand in the order in which their reasons take precedence.
 *
 * <p>A request that had to wait is evaluated again from the start, so it is always decided on the current marks,
 * positions and settings.
 */
public final class Admission {
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final UnconfirmedRequests pendingRequests;
    private final CreditCheck credit;
    private final OrderFunding funding;
    private final EngineChannels engines;
    private final OrderLifecycle lifecycle;
    private final EventWriter events;
    private final DeskOrderCheck deskCheck;
    private final OrderRequirement exposure = new OrderRequirement();

    public Admission(
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            UnconfirmedRequests pendingRequests,
            CreditCheck credit,
            OrderFunding funding,
            EngineChannels engines,
            OrderLifecycle lifecycle,
            EventWriter events) {
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.credit = credit;
        this.funding = funding;
        this.engines = engines;
        this.lifecycle = lifecycle;
        this.events = events;
        deskCheck = new DeskOrderCheck(contracts, positions, orders, credit, funding, engines, lifecycle);
    }

    /** Passes or rejects the request. Returns false if it has to wait for credit or a lease instead. */
    boolean tryDecide(Request request, AccountState account) {
        Reason denial = request.stepDenial;
        request.stepDenial = Reason.NONE;
        Reason outcome = evaluateRequest(request, account, denial);
        if (outcome == Request.PARKED) {
            return false;
        }
        if (outcome != Reason.NONE) {
            rejectRequest(request, account, outcome);
        } else if (request.hasWaitedForLedger) {
            // It may have passed without the credit that it reserved, such as an auto order that became a close.
            credit.abandonClaim(request, account);
        }
        return true;
    }

    /** Decides a request whose claim has failed with {@code denial}. It can still pass with a smaller claim, or as a step. Returns false if it waits again. */
    boolean tryDecideWithoutCredit(Request request, AccountState account, Reason denial) {
        credit.abandonClaim(request, account);
        request.stepDenial = Reason.NONE;
        Reason outcome = denial == Reason.INSUFFICIENT_FUNDS || isClose(request, account)
                ? evaluateRequest(request, account, denial)
                : denial;
        if (request.stepDenial != Reason.NONE) {
            return false;
        }
        if (outcome != Reason.NONE) {
            rejectRequest(request, account, outcome == Request.PARKED ? denial : outcome);
        }
        return true;
    }

    /** Prepares the credit for a request that is queued behind another one. It decides nothing. */
    void announceClaim(Request request, AccountState account) {
        if (!request.isReplace && request.isOpening && validateNewOrder(request, account) == Reason.NONE) {
            long freezePrice = contracts.selectFreezePrice(request.contract, request.price);
            request.announcedCents = MarginMath.multiplySaturated(
                    request.quantity, contracts.computeLotMargin(request.contract, freezePrice));
            credit.announceClaim(request, account);
        }
    }

    /** Must be called before a queued request is decided. */
    void endAnnouncement(Request request, AccountState account) {
        if (request.announcedCents != Request.NOT_ANNOUNCED) {
            credit.endAnnouncement(request, account);
            request.announcedCents = Request.NOT_ANNOUNCED;
        }
    }

    void rejectRequest(Request request, AccountState account, Reason reason) {
        credit.abandonClaim(request, account);
        if (!request.isReplace) {
            events.emitRejected(account, request, reason);
            if (request.isFromDesk()) {
                engines.sendRefusal(request, reason);
            }
            return;
        }
        Order order = orders.findOrder(account.index, request.orderId);
        if (order != null
                && order.isUndecided
                && pendingRequests.hasCapacity(order)
                && request.quantity == (int) request.quantity) {
            // The response to an order precedes those to its replaces.
            lifecycle.refuseReplace(request, order, reason, /* checkedQuantity= */ 0);
        } else {
            events.emitReplaceRejected(account, request, order, reason);
        }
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
    boolean isReduction(Request request, AccountState account) {
        Order order = request.isReplace ? orders.findOrder(account.index, request.orderId) : null;
        return order != null
                && request.quantity > order.filledQuantity
                && exposure.computeFigures(order).isReduction(request.quantity, request.price);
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

    /** Returns the reason for a request without capacity. A reduction must not leave the risk in place, so it cancels its order. */
    Reason handleOverload(Request request, AccountState account) {
        if (!isReduction(request, account)) {
            return Reason.OVERLOADED;
        }
        lifecycle.requestRemoval(
                Objects.requireNonNull(orders.findOrder(account.index, request.orderId)), Reason.CANCEL_REQUESTED);
        return Reason.CANCEL_REQUESTED;
    }

    private boolean isClose(Request request, AccountState account) {
        if (!request.isReplace) {
            return request.isAutomaticEffect ? isCoveredByPosition(request, account) : !request.isOpening;
        }
        Order order = orders.findOrder(account.index, request.orderId);
        return order != null && (!isOpeningReplace(request, order) || dependsOnConversion(request, order));
    }

    /** {@code denial} is {@code NONE} unless the request's claim has already failed. */
    private Reason evaluateRequest(Request request, AccountState account, Reason denial) {
        request.lotLoss = 0;
        request.isBisected = false;
        request.isUnfunded = false;
        request.addedReserve = 0;
        request.wasCreditUnavailable = false;

        return request.isReplace
                ? evaluateReplace(request, account, denial)
                : evaluateNewOrder(request, account, denial);
    }

    private Reason evaluateNewOrder(Request request, AccountState account, Reason denial) {
        Reason violation =
                request.isFromDesk() ? deskCheck.prepareOrder(request, account) : validateNewOrder(request, account);
        if (violation != Reason.NONE) {
            // Operators' changes complete without a fenced gateway, so its settings may be out of date.
            Reason epochOutcome = dependsOnSettings(violation) ? credit.checkEpoch(request, account) : Reason.NONE;
            return epochOutcome == Reason.NONE ? violation : epochOutcome;
        }
        if (request.isAutomaticEffect) {
            request.isOpening = !isCoveredByPosition(request, account);
        } else if (!request.isOpening && !isCoveredByPosition(request, account)) {
            return Reason.INSUFFICIENT_POSITION;
        }
        if (!engines.isResponsive(request.contract)) {
            return awaitMarks(request, account, request.contract);
        }
        if (!orders.hasCapacity(account.member)
                && !(isFirstClose(request, account) && orders.hasCapacityForClose(account.member))) {
            return Reason.OVERLOADED;
        }
        Reason epochOutcome = credit.checkEpoch(request, account);

        if (epochOutcome != Reason.NONE || deskCheck.tryStartBust(request, account)) {
            return epochOutcome;
        }
        return request.isOpening
                ? evaluateOpeningOrder(request, account, denial)
                : evaluateClosingOrder(request, account, denial);
    }

    /** Returns {@link Request#PARKED} if the contract's current mark can still arrive in time, else the reason to reject. */
    private Reason awaitMarks(Request request, AccountState account, int contract) {
        if (!engines.requestMarks(contract, request.arrivalNs)) {
            return Reason.ENGINE_UNAVAILABLE;
        }
        credit.abandonClaim(request, account);
        return Request.PARKED;
    }

    /**
     * The released margin covers the loss first. The shard retains the rest, which lowers any reserve but the linear one.
     * If funds are short, the close next freezes no loss, and at last has all margin retained. Its price is then protected.
     */
    private Reason evaluateClosingOrder(Request request, AccountState account, Reason denial) {
        int lots = (int) request.quantity;
        request.freezePrice = Messages.NO_PRICE;
        long price = contracts.getWorstPrice(request.contract, request.isBuy, request.price);
        long uncoveredLoss = contracts.computeUncoveredLoss(request.contract, request.isBuy, price);
        if (funding.isExempt(account)) {
            long lotMargin = funding.exemptClose(request, account, uncoveredLoss);
            lifecycle.startOrder(request, account, price, lotMargin, lots, Reason.NONE);
            return Reason.NONE;
        }
        long releasedMargin = contracts.getPortfolio().getLotMargin(request.contract);
        boolean canRest = request.price != Messages.NO_PRICE && !request.isImmediateOrCancel;
        Reason epochOutcome = canRest ? checkLoss(request, account, request.contract, uncoveredLoss) : Reason.NONE;
        if (epochOutcome != Reason.NONE) {
            return epochOutcome;
        }
        long unfrozenLotMargin = Math.min(0, uncoveredLoss);
        long lotMargin = request.price == Messages.NO_PRICE ? unfrozenLotMargin : uncoveredLoss;

        Reason outcome = funding.fundNewClose(request, account, lotMargin, denial);
        for (int attempt = 0; attempt < 2 && outcome != Reason.NONE && outcome != Request.PARKED; attempt++) {
            if (attempt == 0 || lotMargin > -releasedMargin) {
                request.wasCreditUnavailable = outcome == Reason.CREDIT_UNAVAILABLE;
                lotMargin = attempt == 0 ? unfrozenLotMargin : -releasedMargin;
                outcome = funding.fundNewClose(request, account, lotMargin, outcome);
            }
        }
        outcome = funding.judgeStep(request, account, request.contract, request.isBuy, lots, outcome);
        if (outcome == Reason.NONE) {
            lotMargin = request.isRetained ? lotMargin : Math.max(0, lotMargin);
            if (lotMargin < uncoveredLoss) {
                long tolerance =
                        OffMarketLoss.computeClosingTolerance(releasedMargin, /* isMarginRetained= */ lotMargin < 0);
                price = contracts.computeProtectionPrice(request.contract, request.isBuy, price, tolerance);
            }
            lifecycle.startOrder(request, account, price, lotMargin, lots, Reason.NONE);
        }
        return outcome;
    }

    private Reason checkLoss(Request request, AccountState account, int contract, long uncoveredLoss) {
        boolean reliesOnMargin = uncoveredLoss > -contracts.getPortfolio().getLotMargin(contract);
        return reliesOnMargin ? credit.checkEpochAtShard(request, account) : Reason.NONE;
    }

    /** Sets the request's freeze price and secured loss, and returns the cents that each lot freezes. */
    private long computeOpeningFreeze(Request request, int contract, boolean isBuy) {
        request.freezePrice = contracts.selectFreezePrice(contract, request.price);
        long lotMargin = contracts.computeLotMargin(contract, request.freezePrice);
        request.lotLoss =
                OffMarketLoss.computeOpeningExcess(contracts.computeLoss(contract, isBuy, request.price), lotMargin);
        return lotMargin + request.lotLoss;
    }

    private Reason validateNewOrder(Request request, AccountState account) {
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
        return account.isBlocked ? Reason.KILL_SWITCH : Reason.NONE;
    }

    private static boolean dependsOnSettings(Reason violation) {
        return switch (violation) {
            case UNKNOWN_CONTRACT, HALTED, PRICE_LIMIT, DUPLICATE_ORDER_ID, MAX_ORDER_SIZE, KILL_SWITCH -> true;
            default -> false;
        };
    }

    private boolean isCoveredByPosition(Request request, AccountState account) {
        return positions.getUnreservedLots(account.index, request.contract, !request.isBuy) >= request.quantity;
    }

    private Reason evaluateOpeningOrder(Request request, AccountState account, Reason denial) {
        long lotMargin = computeOpeningFreeze(request, request.contract, request.isBuy);
        long cents = MarginMath.multiplySaturated(request.quantity, lotMargin);
        if (cents > Money.MAX_CENTS) {
            return Reason.INVALID_QUANTITY;
        }
        Contract contract = contracts.getContract(request.contract);
        int lots = (int) request.quantity;
        Reason outcome = funding.fundOpeningLots(request, account, /* replaced= */ null, lots, cents, denial);
        long price = request.price == Messages.NO_PRICE
                ? contracts.computeProtectionPrice(request.contract, request.isBuy, request.price, lotMargin)
                : request.price;
        if (outcome == Reason.NONE) {
            lifecycle.startOrder(request, account, price, lotMargin, request.hasLots ? lots : 0, Reason.NONE);
        } else if (credit.needsLimitVerdict(outcome, account, contract, request.isBuy, lots)) {
            lifecycle.startOrder(request, account, price, /* lotMargin= */ 0, /* gatewayQuantity= */ 0, outcome);
            return Reason.NONE;
        }
        return outcome;
    }

    private Reason evaluateReplace(Request request, AccountState account, Reason denial) {
        Order order = orders.findOrder(account.index, request.orderId);
        if (order == null) {
            return Reason.UNKNOWN_ORDER;
        }
        Reason violation = validateReplace(request, account, order);
        if (violation != Reason.NONE) {
            return violation;
        }
        if (order.isBeingCancelled() || !order.canRest()) {
            pendingRequests.appendRequest(
                    order,
                    UnconfirmedRequest.Kind.LATE_REPLACE,
                    request.requestId,
                    (int) request.quantity,
                    request.price);
            return Reason.NONE;
        }
        // The loss of a replace that can trade more depends on the mark, which may be of any age.
        if (!engines.isResponsive(order.contract)
                && (exposure.computeFigures(order).exceedsLatestQuantity(request.quantity)
                        || exposure.isMoreAggressive(order.isBuy, request.price))) {
            return Reason.ENGINE_UNAVAILABLE;
        }
        if (dependsOnConversion(request, order)) {
            return evaluateConditionalReplace(request, account, order, denial);
        }
        request.isOpening = isOpeningReplace(request, order);
        int extraLots = exposure.computeExtraLots((int) request.quantity, request.isOpening);
        return request.isOpening
                ? evaluateOpeningReplace(request, account, order, extraLots, denial)
                : evaluateClosingReplace(request, account, order, extraLots, denial);
    }

    /** An {@code auto} close that grows beyond the position opens, as a new order of that size would. Computes the exposure. */
    private boolean isOpeningReplace(Request request, Order order) {
        return exposure.computeFigures(order).isLatestOpening()
                || (order.isAutomaticEffect
                        && exceedsPosition(
                                order, exposure.computeExtraLots((int) request.quantity, /* isOpening= */ false)));
    }

    /** Returns whether the replace closes if a position limit refuses the earlier ones that turn the close into an opening order. */
    private boolean dependsOnConversion(Request request, Order order) {
        return !order.isOpening
                && exposure.computeFigures(order).isLatestOpening()
                && !exposure.hasCoveredOpeningVersion()
                && !exceedsPosition(order, exposure.computeExtraLots((int) request.quantity, /* isOpening= */ false));
    }

    /**
     * Funds a replace both as an opening order and as a close, so that it can take the effect that the order has when its engine
     * reaches it. One that has a loss to secure, needs further lots of a limit, or lacks funds or a lease waits for the conversion instead.
     */
    private Reason evaluateConditionalReplace(Request request, AccountState account, Order order, Reason denial) {
        int quantity = (int) request.quantity;
        long lotMargin = computeOpeningFreeze(request, order.contract, order.isBuy);
        if (denial == Reason.NONE
                && request.lotLoss == 0
                && exposure.computeExtraLots(quantity, /* isOpening= */ true) == 0
                && contracts.computeUncoveredLoss(order.contract, order.isBuy, request.price) <= 0) {
            request.isOpening = false;
            int extraLots = exposure.computeExtraLots(quantity, /* isOpening= */ false);
            long extraCents = exposure.computeCentsWith(quantity, lotMargin) - order.frozen;
            Reason outcome = extraCents > 0 && !credit.holdsLeases(account)
                    ? Reason.CREDIT_UNAVAILABLE
                    : funding.fundReplacedClose(
                            request, account, order, extraLots, /* lotMargin= */ 0, extraCents, denial);
            if (outcome == Reason.NONE) {
                lifecycle.amendOrderConditionally(request, account, order, lotMargin, extraLots, extraCents);
            }
            if (outcome == Reason.NONE || outcome == Request.PARKED) {
                return outcome;
            }
        }
        credit.abandonClaim(request, account);
        if (!engines.isResponsive(order.contract)) {
            return Reason.ENGINE_UNAVAILABLE;
        }
        request.stepDenial = denial;
        return Request.PARKED;
    }

    private boolean exceedsPosition(Order close, int extraLots) {
        return extraLots > 0
                && extraLots > positions.getUnreservedLots(close.account, close.contract, close.isLongSide());
    }

    private Reason validateReplace(Request request, AccountState account, Order order) {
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
            return Reason.KILL_SWITCH;
        }
        if (order.epoch != credit.getEpoch()) {
            return Reason.GATEWAY_FENCED;
        }
        if (order.isBeingCancelled()) {
            return pendingRequests.hasLateCapacity(order) ? Reason.NONE : Reason.CANCEL_REQUESTED;
        }
        boolean hasCapacity = pendingRequests.hasCapacity(order)
                || (isReduction(request, account) && pendingRequests.hasCapacityForReduction(order));
        return hasCapacity ? Reason.NONE : handleOverload(request, account);
    }

    private Reason evaluateClosingReplace(
            Request request, AccountState account, Order order, int extraLots, Reason denial) {
        if (exceedsPosition(order, extraLots)) {
            return Reason.INSUFFICIENT_POSITION;
        }
        long uncoveredLoss = contracts.computeUncoveredLoss(order.contract, order.isBuy, request.price);
        long latestLotMargin = exposure.getLatestLotMargin();
        boolean isReducing = !exposure.exceedsLatestQuantity(request.quantity)
                && !exposure.isMoreAggressive(order.isBuy, request.price);
        Reason epochOutcome = isReducing || funding.isExempt(account)
                ? Reason.NONE
                : checkLoss(request, account, order.contract, uncoveredLoss);
        if (epochOutcome != Reason.NONE) {
            return epochOutcome;
        }
        long lotMargin = funding.isExempt(account) ? Math.min(0, uncoveredLoss) : uncoveredLoss;
        if (latestLotMargin >= 0) {
            lotMargin = Math.max(0, lotMargin);
        } else if (isReducing) {
            lotMargin = latestLotMargin;
        }
        long extraCents = exposure.computeCentsWith((int) request.quantity, lotMargin) - order.frozen;
        if (isReducing && exposure.computeCentsWith((int) request.quantity, latestLotMargin) == order.frozen) {
            passReducingReplace(request, account, order, lotMargin, extraCents);
            return Reason.NONE;
        }
        Reason outcome = funding.fundReplacedClose(
                request, account, order, extraLots, lotMargin, MarginMath.capCents(extraCents), denial);
        if (outcome == Reason.NONE) {
            lifecycle.amendOrder(request, account, order, lotMargin, extraLots, extraCents);
        }
        return outcome;
    }

    private Reason evaluateOpeningReplace(
            Request request, AccountState account, Order order, int extraLots, Reason denial) {
        long lotMargin = computeOpeningFreeze(request, order.contract, order.isBuy);
        long cents = exposure.computeCentsWith((int) request.quantity, lotMargin);
        long extraCents = cents - order.frozen;
        // A reducing replace may keep its freeze, and a higher margin rate then adds nothing to the tolerance.
        long keptMargin = Math.min(lotMargin - request.lotLoss, exposure.getLatestLotMargin());
        boolean addsLoss = exposure.isMoreAggressive(order.isBuy, request.price)
                && OffMarketLoss.computeOpeningExcess(
                                contracts.computeLoss(order.contract, order.isBuy, request.price), keptMargin)
                        > 0;
        if (extraLots == 0
                && (extraCents == 0
                        || (!addsLoss && exposure.isCoveredAtLatestFreeze((int) request.quantity, request.price)))) {
            passReducingReplace(request, account, order, lotMargin, extraCents);
            return Reason.NONE;
        }
        if (cents > Money.MAX_CENTS) {
            return Reason.INVALID_QUANTITY;
        }
        if (!engines.isResponsive(order.contract)) {
            return awaitMarks(request, account, order.contract);
        }
        Contract contract = contracts.getContract(order.contract);
        Reason outcome = funding.fundOpeningLots(request, account, order, extraLots, extraCents, denial);
        if (outcome == Reason.NONE) {
            order.gatewayLots += request.hasLots ? extraLots : 0;
            lifecycle.amendOrder(request, account, order, lotMargin, extraLots, extraCents);
        } else if (credit.needsLimitVerdict(outcome, account, contract, order.isBuy, extraLots)) {
            lifecycle.refuseReplace(request, order, outcome, (int) request.quantity);
            return Reason.NONE;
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
