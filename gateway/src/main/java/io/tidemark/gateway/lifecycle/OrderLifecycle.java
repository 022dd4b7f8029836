package io.tidemark.gateway.lifecycle;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ExemptCloses;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.order.OrderRequirement;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.LimitSlices;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.Positions;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.Reason;

/** Every change to a live order, from its departure for the engine to its end, with the credit and the lots that move with it. */
public final class OrderLifecycle {
    private static final int FIRST_UNCOLLECTED_FREEZE_VERSION = 4;

    private final AccountStates accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final UnconfirmedRequests pendingRequests;
    private final Holder holder;
    private final LimitSlices limits;
    private final CloseReserves reserves;
    private final ExemptCloses exemptCloses;
    private final EngineChannels engines;

    private final EventWriter events;
    private final OrderRequirement versions = new OrderRequirement();

    /** False between entries. */
    private boolean hasDecidedConversion;

    public OrderLifecycle(
            AccountStates accounts,
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            UnconfirmedRequests pendingRequests,
            Holder holder,
            CloseReserves reserves,
            ExemptCloses exemptCloses,
            EngineChannels engines,
            EventWriter events) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.holder = holder;
        limits = accounts.getLimitSlices();
        this.reserves = reserves;
        this.exemptCloses = exemptCloses;
        this.engines = engines;

        this.events = events;
    }

    /**
     * Sends an order with its acquired {@code requirement} to its engine. It is accepted now, unless it opens without lots of the
     * gateway's limits. Then it is accepted when the engine has covered them.
     *
     * @param protectionPrice the worst price at which the order may trade
     * @param refusal unless {@code NONE}, the reason to reject the order if it exceeds no limit
     */
    public void startOrder(
            Request request, AccountState account, Requirement requirement, long protectionPrice, Reason refusal) {
        boolean isDecided = requirement.hasLots || !requirement.isOpening;
        Order order = orders.addOrder(account, request.orderId);
        order.clientId = request.clientId;
        order.contract = request.contract;
        positions.addOrder(order, account);
        order.epoch = holder.getEpoch();
        order.isBuy = request.isBuy;
        order.isOpening = request.isOpening;
        order.isAutomaticEffect = request.isAutomaticEffect;
        order.isImmediateOrCancel = request.isImmediateOrCancel;
        order.selfMatchKey = request.selfMatchKey;
        int selfMatchKey = account.limits == null || request.isFromDesk()
                ? request.selfMatchKey
                : account.limits.selectSelfMatchKey(request.selfMatchKey);
        order.isMarket = request.price == Messages.NO_PRICE;
        order.price = contracts.getWorstPrice(request.contract, request.isBuy, request.price);
        order.isProtected = protectionPrice != order.price;
        order.wasCreditUnavailable = requirement.wasCreditUnavailable;
        order.freezePrice = request.freezePrice;
        order.lotMargin = requirement.lotMargin;

        order.quantity = (int) request.quantity;
        order.clearFills();
        order.cancelRequestId = 0;
        order.userNumber = request.userNumber;
        order.cancelUserNumber = UserIds.NO_NUMBER;
        order.setCancelReason(refusal);
        exemptCloses.onVersionAdded(order, account);
        order.gatewayQuantity = isDecided ? order.quantity : 0;
        order.gatewayLots = order.isOpening ? order.gatewayQuantity : 0;
        holdCredit(order, account, order.quantity, requirement.cents);
        if (refusal == Reason.NONE) {
            if (order.isOpening) {
                positions.addOpeningLots(order, account, order.quantity);
            }
            addReserve(account, order, requirement);
        }
        if (isDecided) {
            engines.sendPlace(order, protectionPrice, selfMatchKey, refusal);
            acceptOrder(
                    order, account, request.requestId, order.frozen + (order.isOpening ? 0 : requirement.addedReserve));
        } else {
            order.isUndecided = true;
            order.requestId = request.requestId;
            engines.sendPlace(order, protectionPrice, selfMatchKey, refusal);
            orders.addUndecidedOrder(order, account);
            addProvisional(order, account, order.frozen);
        }
    }

    /** Adds an unconfirmed version with its acquired {@code requirement}. */
    public void amendOrder(Request request, AccountState account, Order order, Requirement requirement) {
        UnconfirmedRequest version = pendingRequests.appendRequest(
                order,
                UnconfirmedRequest.Kind.AMENDMENT,
                request.requestId,
                request.userNumber,
                (int) request.quantity,
                request.price);
        version.isConditional = requirement.isConditional;
        version.freezePrice = request.freezePrice;
        version.lotMargin = requirement.lotMargin;
        version.isOpening = requirement.isOpening;
        exemptCloses.onVersionAdded(order, account);

        holdCredit(order, account, version.isOpening == order.isOpening ? requirement.lots : 0, requirement.cents);
        if (version.isOpening) {
            order.gatewayLots += requirement.hasLots ? requirement.lots : 0;
            positions.addOpeningLots(order, account, requirement.lots);
        }
        addReserve(account, order, requirement);
        if (version.canOpen()) {
            version.gatewayQuantity = Math.min(version.quantity, order.filledQuantity + order.gatewayLots);
            version.provisionalCents = version.gatewayQuantity < version.quantity ? requirement.cents : 0;
            addProvisional(order, account, version.provisionalCents);
        }
        engines.sendAmend(order, version, Reason.NONE);
    }

    /**
     * Has the engine reject a replace in its turn: for a limit if {@code checkedQuantity} exceeds one, else for {@code reason}. If the
     * order is certain to end first, the replace is rejected behind its last event instead.
     */
    public void refuseReplace(Request request, Order order, Reason reason, int checkedQuantity) {
        boolean isLate = order.isBeingCancelled() || !order.canRest();
        UnconfirmedRequest replace = pendingRequests.appendRequest(
                order,
                isLate ? UnconfirmedRequest.Kind.LATE_REPLACE : UnconfirmedRequest.Kind.REFUSED_REPLACE,
                request.requestId,
                request.userNumber,
                (int) request.quantity,
                request.price);
        if (!isLate) {
            replace.freezePrice = request.freezePrice;
            replace.gatewayQuantity = checkedQuantity == 0
                    ? replace.quantity
                    : Math.min(checkedQuantity, order.filledQuantity + order.gatewayLots);
            engines.sendAmend(order, replace, reason);
        }
    }

    /** Asks the engine to remove the order. It keeps what it holds until the engine confirms, as it may still fill. */
    public void requestRemoval(Order order, Reason reason) {
        engines.requestRemoval(order, reason);
    }

    /** Returns whether the conversion of a close was confirmed, refused or dropped since the previous call. */
    public boolean pollDecidedConversion() {
        boolean result = hasDecidedConversion;
        hasDecidedConversion = false;
        return result;
    }

    public void onAdmitted(OrderAdmittedDecoder report) {
        Order order = orders.getByKey(report.orderKey());
        AccountState account = accounts.getAccount(order.account);
        acceptOrder(order, account, order.requestId, endUndecidedState(order, account));
    }

    /** Accepts the order for which its engine has reserved lots, or has the engine release them. */
    public void onLotsReserved(LotsReservedDecoder reservation) {
        AccountState account = accounts.getAccount(reservation.account());
        Order order = orders.findReservedOrder(reservation);
        if (order == null) {
            engines.sendRelease(reservation);
        } else {
            acceptOrder(order, account, order.requestId, endUndecidedState(order, account));
        }
    }

    public void onAmended(OrderAmendedDecoder report) {
        Order order = orders.getByKey(report.orderKey());
        AccountState account = accounts.getAccount(order.account);
        UnconfirmedRequest version = pendingRequests.removeFirst(order);
        Invariant.check(version.isAtEngine(), "an engine answers an amendment", order.key);
        addProvisional(order, account, -version.provisionalCents);
        if (version.isOpening && !order.isOpening) {
            hasDecidedConversion = true;
            resolveConditionalVersions(order, /* isConverted= */ report.reason() == Reason.NONE);
        }
        if (report.reason() == Reason.NONE) {
            order.quantity = version.quantity;
            order.gatewayQuantity = version.gatewayQuantity;
            order.price = version.price;
            order.freezePrice = version.freezePrice;
            order.lotMargin = version.lotMargin;

            if (version.isOpening && !order.isOpening) {
                convertToOpening(order, account);
            }
            releaseExcess(order, account);
            events.emitReplaced(account, order, version);
        } else {
            releaseExcess(order, account);
            events.emitPendingRejected(account, order, version, report.reason());
        }
    }

    public void onFilled(OrderFilledDecoder fill) {
        Order order = orders.getByKey(fill.orderKey());
        AccountState account = accounts.getAccount(order.account);
        int lots = fill.quantity();
        Invariant.check(lots > 0 && lots <= order.getOpenQuantity(), "a fill fits the open quantity", order.key, lots);
        order.gatewayLots -=
                order.isOpening ? Math.min(lots, Math.max(0, order.gatewayQuantity - order.filledQuantity)) : 0;
        order.addFill(lots, fill.price());
        order.heldLots -= lots;
        int engine = contracts.getContract(order.contract).engine();
        long restCents = fill.actingVersion() < FIRST_UNCOLLECTED_FREEZE_VERSION ? 0 : fill.uncollectedFreeze();
        long freezeCents = fill.frozenAmount() + Math.max(0, restCents);
        addFrozen(order, account, -freezeCents);
        if (fill.actingVersion() >= FIRST_UNCOLLECTED_FREEZE_VERSION && order.epoch == holder.getEpoch()) {
            account.member.freezeTotals[engine] += freezeCents;
        }
        if (fill.actingVersion() == FIRST_UNCOLLECTED_FREEZE_VERSION) {
            // The report of release 0.4.0 leaves this in the loan, and it may secure a loss.
            holder.returnCredit(account.member.getFundsSlice(), restCents, order.epoch);
        }
        positions.applyFill(order, account, lots);
        // The fill of a bust has the id of an earlier trade.
        account.member.lastTradeIds[engine] = Math.max(account.member.lastTradeIds[engine], fill.tradeId());
        positions.addOpeningLots(order, account, -Math.min(lots, order.openingLots));
        reserves.onFilled(account, order, fill, /* retainedCents= */ Math.max(0, -restCents));
        releaseExcess(order, account);
        if (!order.isOpening) {
            releaseLimits(order, account, order.isLongSide(), lots);
            holder.expireDenial(account.member.getFundsSlice());
        }
        events.emitFilled(account, order, fill);
        if (order.getOpenQuantity() == 0) {
            releaseAll(order, account);
            endOrder(order, account);
        }
    }

    public void onRemoved(OrderRemovedDecoder report) {
        Order order = orders.getByKey(report.orderKey());
        AccountState account = accounts.getAccount(order.account);
        long releasedCents = releaseAll(order, account);
        if (order.isUndecided) {
            endUndecidedState(order, account);
            account.limitPreviousDayOrderId();
            events.emitRejected(
                    account, order, report.reason() == Reason.NONE ? order.getCancelReason() : report.reason());
        } else if (report.reason() == Reason.NONE) {
            events.emitCancelled(account, order, order.cancelRequestId, order.getCancelReason(), releasedCents);
            order.cancelRequestId = 0;
        } else {
            boolean isUnfunded =
                    order.isProtected && report.reason() == Reason.IOC_UNFILLED && !order.isImmediateOrCancel;
            Reason denial = order.wasCreditUnavailable ? Reason.CREDIT_UNAVAILABLE : Reason.INSUFFICIENT_FUNDS;
            events.emitCancelled(account, order, 0, isUnfunded ? denial : report.reason(), releasedCents);
        }
        endOrder(order, account);
    }

    /** Follows the addition of the requirement's lots to the ordered lots. */
    private void addReserve(AccountState account, Order order, Requirement requirement) {
        if (requirement.isBisected) {
            account.reserve.bisectedOrderKey = order.key;
        }
        reserves.onLotsOrdered(
                account, order.contract, requirement.isOpening, requirement.lots, requirement.addedReserve);
        if (requirement.isUnfunded) {
            reserves.onUnfundedClose(account);
        }
    }

    private void acceptOrder(Order order, AccountState account, long requestId, long frozenCents) {
        account.lastOrderId = Math.max(account.lastOrderId, order.orderId);
        events.emitAccepted(account, order, requestId, frozenCents);
    }

    /** Returns the freeze of the order's first version. */
    private long endUndecidedState(Order order, AccountState account) {
        Invariant.check(order.isUndecided, "an engine decides an order once", order.key);
        long frozenCents = order.lotMargin * order.quantity;
        order.isUndecided = false;
        orders.removeUndecidedOrder(order, account);
        addProvisional(order, account, -frozenCents);
        return frozenCents;
    }

    private void addProvisional(Order order, AccountState account, long cents) {
        holder.addProvisional(account.member.getFundsSlice(), cents, order.epoch);
    }

    /** Returns the released cents, with those of the account's close reserve. */
    private long releaseAll(Order order, AccountState account) {
        releaseGatewayLots(order, account, order.gatewayLots);

        releaseOpeningLots(order, account, /* keptLots= */ 0);
        return releaseCredit(order, account, order.heldLots, order.frozen);
    }

    /** Removes an order that holds nothing, and responds to the requests that the engine will ignore. */
    private void endOrder(Order order, AccountState account) {
        // In order of arrival: the amendments precede the first cancel, and the late requests follow it.
        while (order.firstPending != null && order.firstPending.isAtEngine()) {
            addProvisional(order, account, -order.firstPending.provisionalCents);
            hasDecidedConversion |= order.firstPending.isOpening && !order.isOpening;
            events.emitPendingRejected(account, order, pendingRequests.removeFirst(order), Reason.UNKNOWN_ORDER);
        }
        if (order.cancelRequestId != 0) {
            events.emitCancelRejected(
                    account, order.orderId, order, order.cancelRequestId, order.cancelUserNumber, Reason.UNKNOWN_ORDER);
        }
        while (order.firstPending != null) {
            events.emitPendingRejected(account, order, pendingRequests.removeFirst(order), Reason.UNKNOWN_ORDER);
        }
        exemptCloses.onOrderEnded(order, account);
        reserves.onOrderEnded(account, order);
        positions.removeOrder(order, account);
        orders.removeOrder(order, account);
    }

    private void holdCredit(Order order, AccountState account, int lots, long cents) {
        order.heldLots += lots;
        addFrozen(order, account, cents);
        if (!order.isOpening) {
            positions.addClosingLots(order, account, lots);
        }
    }

    /** After a refused conversion, the versions behind the next one still depend on that. */
    private static void resolveConditionalVersions(Order close, boolean isConverted) {
        for (UnconfirmedRequest version = close.firstPending;
                version != null && (isConverted || !version.isOpening);
                version = version.next) {
            if (version.isConditional) {
                version.resolveEffect(isConverted);
            }
        }
    }

    private void convertToOpening(Order close, AccountState account) {

        releaseCredit(close, account, close.heldLots, /* cents= */ 0);
        close.isOpening = true;
        close.heldLots = versions.computeFigures(close).getLots(/* isOpening= */ true);
    }

    private void releaseExcess(Order order, AccountState account) {

        versions.computeFigures(order);
        releaseGatewayLots(order, account, order.gatewayLots - versions.getGatewayLots());
        releaseOpeningLots(order, account, versions.getLots(/* isOpening= */ true));
        releaseCredit(
                order, account, order.heldLots - versions.getLots(order.isOpening), order.frozen - versions.getCents());
    }

    private long releaseCredit(Order order, AccountState account, int lots, long cents) {
        Invariant.check(lots >= 0 && cents >= 0, "an order holds at least its exposure", lots, cents);
        order.heldLots -= lots;
        if (cents > 0) {
            addFrozen(order, account, -cents);
            holder.releaseCredit(account.member.getFundsSlice(), cents, order.epoch);
        }
        if (order.isOpening) {
            return cents;
        }
        positions.addClosingLots(order, account, -lots);
        return lots == 0
                ? cents
                : cents + reserves.onLotsReleased(account, order.contract, /* isOpening= */ false, lots);
    }

    private void releaseOpeningLots(Order order, AccountState account, int keptLots) {
        int lots = order.openingLots - keptLots;
        if (lots > 0) {
            positions.addOpeningLots(order, account, -lots);
            reserves.onLotsReleased(account, order.contract, /* isOpening= */ true, lots);
        }
    }

    private void releaseGatewayLots(Order order, AccountState account, int lots) {
        order.gatewayLots -= lots;
        releaseLimits(order, account, /* isLong= */ order.isBuy, lots);
    }

    private void releaseLimits(Order order, AccountState account, boolean isLong, int lots) {
        if (lots != 0) {
            limits.releaseLots(
                    account,
                    contracts.getProduct(order.contract),
                    isLong,
                    (long) lots * contracts.getWeight(order.contract),
                    order.epoch);
        }
    }

    private void addFrozen(Order order, AccountState account, long cents) {
        order.frozen += cents;
        account.frozen += cents;
        account.member.frozenByEngine[contracts.getContract(order.contract).engine()] += cents;
        account.member.frozen = Math.addExact(account.member.frozen, cents);
    }
}
