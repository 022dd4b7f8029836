package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import io.tidemark.protocol.wire.OrderAdmittedDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.Reason;

/** Every change to a live order, from its departure for the engine to its end, with the credit and the lots that move with it. */
final class OrderLifecycle {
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
    private final FillAcks fillAcks;
    private final EventWriter events;
    private final Exposure exposure = new Exposure();

    /** False between entries. */
    private boolean hasDecidedConversion;

    OrderLifecycle(
            AccountStates accounts,
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            UnconfirmedRequests pendingRequests,
            Holder holder,
            CloseReserves reserves,
            ExemptCloses exemptCloses,
            EngineChannels engines,
            FillAcks fillAcks,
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
        this.fillAcks = fillAcks;
        this.events = events;
    }

    /**
     * Sends an order to its engine. The caller has taken its funds, and {@code gatewayQuantity} lots of the limits. It is
     * accepted now if those are all of its lots, and otherwise when the engine has covered them.
     *
     * @param protectionPrice the worst price at which the order may trade
     * @param refusal unless {@code NONE}, the reason to reject the order if it exceeds no limit
     */
    void startOrder(
            Request request,
            AccountState account,
            long protectionPrice,
            long lotMargin,
            int gatewayQuantity,
            Reason refusal) {
        Order order = orders.addOrder(account, request.orderId);
        order.clientId = request.clientId;
        order.contract = request.contract;
        order.epoch = holder.getEpoch();
        order.isBuy = request.isBuy;
        order.isOpening = request.isOpening;
        order.isAutomaticEffect = request.isAutomaticEffect;
        order.isImmediateOrCancel = request.isImmediateOrCancel;
        order.isMarket = request.price == Messages.NO_PRICE;
        order.price = contracts.getWorstPrice(request.contract, request.isBuy, request.price);
        order.isProtected = protectionPrice != order.price;
        order.wasCreditUnavailable = request.wasCreditUnavailable;
        order.freezePrice = request.freezePrice;
        order.lotMargin = lotMargin;
        order.securesLoss = request.lotLoss > 0;
        order.quantity = (int) request.quantity;
        order.clearFills();
        order.cancelRequestId = 0;
        order.setCancelReason(refusal);
        exemptCloses.onVersionAdded(order, account);
        order.gatewayQuantity = gatewayQuantity;
        order.gatewayLots = order.isOpening ? gatewayQuantity : 0;
        holdExposure(order, account, order.quantity, Math.multiplyExact(lotMargin, order.quantity));
        order.unfrozenLotLoss = request.unfrozenLotLoss;
        if (order.isOpening && refusal == Reason.NONE) {
            positions.addOpeningLots(order, order.quantity);
        } else if (order.unfrozenLotLoss > 0) {
            reserves.setUnfrozenLoss(account, order, order.unfrozenLotLoss, order.quantity);
        }
        reserves.addReserve(account, request.addedReserve);
        if (gatewayQuantity == order.quantity) {
            engines.sendPlace(order, protectionPrice, refusal);
            acceptOrder(order, account, request.requestId, order.frozen + (order.isOpening ? 0 : request.addedReserve));
        } else {
            order.isUndecided = true;
            order.requestId = request.requestId;
            engines.sendPlace(order, protectionPrice, refusal);
            account.addUndecidedOrder(order);
            addProvisional(order, account, order.frozen);
        }
    }

    /** Adds an unconfirmed version. The caller has taken the extra credit. */
    void amendOrder(
            Request request, AccountState account, Order order, long lotMargin, int extraLots, long extraCents) {
        addVersion(request, account, order, lotMargin, extraLots, extraCents, /* isConditional= */ false);
    }

    /** Adds a {@linkplain UnconfirmedRequest#isConditional conditional} version, which closes {@code extraLots} more lots. */
    void amendOrderConditionally(
            Request request, AccountState account, Order order, long lotMargin, int extraLots, long extraCents) {
        addVersion(request, account, order, lotMargin, extraLots, extraCents, /* isConditional= */ true);
    }

    private void addVersion(
            Request request,
            AccountState account,
            Order order,
            long lotMargin,
            int extraLots,
            long extraCents,
            boolean isConditional) {
        UnconfirmedRequest version = pendingRequests.appendRequest(
                order, UnconfirmedRequest.Kind.AMENDMENT, request.requestId, (int) request.quantity, request.price);
        version.isConditional = isConditional;
        version.freezePrice = request.freezePrice;
        version.lotMargin = lotMargin;
        version.unfrozenLotLoss = request.unfrozenLotLoss;
        version.isOpening = request.isOpening;
        exemptCloses.onVersionAdded(order, account);
        order.securesLoss |= request.lotLoss > 0;
        holdExposure(order, account, version.isOpening == order.isOpening ? extraLots : 0, extraCents);
        if (version.isOpening) {
            positions.addOpeningLots(order, extraLots);
        } else if (version.unfrozenLotLoss > 0) {
            updateUnfrozenLoss(order, account);
        }
        reserves.addReserve(account, request.addedReserve);
        if (version.canOpen()) {
            version.gatewayQuantity = Math.min(version.quantity, order.filledQuantity + order.gatewayLots);
            version.provisionalCents = version.gatewayQuantity < version.quantity ? extraCents : 0;
            addProvisional(order, account, version.provisionalCents);
        }
        engines.sendAmend(order, version, Reason.NONE);
    }

    /** Has the engine reject a replace in its turn: for a limit if {@code checkedQuantity} exceeds one, else for {@code reason}. */
    void refuseReplace(Request request, Order order, Reason reason, int checkedQuantity) {
        boolean isLate = order.isBeingCancelled() || !order.canRest();
        UnconfirmedRequest replace = pendingRequests.appendRequest(
                order,
                isLate ? UnconfirmedRequest.Kind.LATE_REPLACE : UnconfirmedRequest.Kind.REFUSED_REPLACE,
                request.requestId,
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
    void requestRemoval(Order order, Reason reason) {
        engines.requestRemoval(order, reason);
    }

    /** Returns whether the conversion of a close was confirmed, refused or dropped since the previous call. */
    boolean pollDecidedConversion() {
        boolean result = hasDecidedConversion;
        hasDecidedConversion = false;
        return result;
    }

    void onAdmitted(OrderAdmittedDecoder report) {
        Order order = orders.getByKey(report.orderKey());
        AccountState account = accounts.getAccount(order.account);
        acceptOrder(order, account, order.requestId, endUndecidedState(order, account));
    }

    /** Accepts the order for which its engine has reserved lots, or has the engine release them. */
    void onLotsReserved(LotsReservedDecoder reservation) {
        AccountState account = accounts.getAccount(reservation.account());
        Order order = account.findReservedOrder(reservation);
        if (order == null) {
            engines.sendRelease(reservation);
        } else {
            acceptOrder(order, account, order.requestId, endUndecidedState(order, account));
        }
    }

    void onAmended(OrderAmendedDecoder report) {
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
            order.unfrozenLotLoss = version.unfrozenLotLoss;
            if (version.isOpening && !order.isOpening) {
                convertToOpening(order, account);
            }
            releaseExcess(order, account);
            events.emitReplaced(account, order, version.requestId);
        } else {
            releaseExcess(order, account);
            events.emitPendingRejected(account, order, version, report.reason());
        }
    }

    void onFilled(OrderFilledDecoder fill) {
        Order order = orders.getByKey(fill.orderKey());
        AccountState account = accounts.getAccount(order.account);
        int lots = fill.quantity();
        Invariant.check(lots > 0 && lots <= order.getOpenQuantity(), "a fill fits the open quantity", order.key, lots);
        order.gatewayLots -=
                order.isOpening ? Math.min(lots, Math.max(0, order.gatewayQuantity - order.filledQuantity)) : 0;
        order.addFill(lots, fill.price());
        order.heldLots -= lots;
        addFrozen(order, account, -fill.frozenAmount());
        int engine = contracts.getContract(order.contract).engine();
        if (FillAcks.isAwaited(fill)) {
            account.member.freezeTotals[engine] +=
                    order.epoch == holder.getEpoch() ? fill.frozenAmount() + fill.uncollectedFreeze() : 0;
            holder.addUncollectedFreeze(account.member.getFundsSlice(), fill.uncollectedFreeze(), order.epoch);
        }
        boolean heldBothSides = account.holdsBothSides();
        positions.applyFill(order, lots);
        account.member.lastTradeIds[engine] = fill.tradeId();
        positions.addOpeningLots(order, -Math.min(lots, order.reservedOpeningLots));
        long unfrozenLossCents = computeIncurredLoss(order, fill);
        boolean hadUnfrozenLoss = updateUnfrozenLoss(order, account);
        long lossCents = Math.max(
                order.securesLoss || hasOpeningLoss(order, fill) || hasLowerTerms(order, fill)
                        ? returnSecuredLoss(order, account)
                        : 0,
                computeClosingLoss(order, fill));
        if (lossCents > 0 && FillAcks.isAwaited(fill)) {
            fillAcks.sendLossReturn(account, order, fill, lossCents);
        }
        releaseExcess(order, account);
        if (!order.isOpening) {
            releaseLimits(order, account, order.isLongSide(), lots);
            holder.expireDenial(account.member.getFundsSlice());
        }
        events.emitFilled(account, order, fill);
        boolean isWithheld = FillAcks.isAwaited(fill)
                && order.epoch == holder.getEpoch()
                && (heldBothSides || account.holdsBothSides());
        long requestedCents =
                reserves.onFilled(account, order, lots, fill.price(), isWithheld, hadUnfrozenLoss, unfrozenLossCents);
        fillAcks.acknowledgeFill(account, order, fill, heldBothSides, requestedCents);
        if (order.getOpenQuantity() == 0) {
            releaseAll(order, account);
            endOrder(order, account);
        }
    }

    void onRemoved(OrderRemovedDecoder report) {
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

    /** Stops counting the account's losses that the marks have since reached, because the equity has them. */
    void lowerUnfrozenLosses(AccountState account) {
        if (positions.getLiveOrders().losses().isEmpty(account.index)) {
            return;
        }
        for (Order close : orders.streamOrders(account).toList()) {
            // An outdated mark proves nothing about a loss.
            if (close.reservedLossLots == 0 || !engines.isResponsive(close.contract)) {
                continue;
            }
            close.unfrozenLotLoss = limitUnfrozenLoss(close, close.unfrozenLotLoss, close.price, close.lotMargin);
            for (UnconfirmedRequest version = close.firstPending; version != null; version = version.next) {
                if (version.kind == UnconfirmedRequest.Kind.AMENDMENT) {
                    version.unfrozenLotLoss =
                            limitUnfrozenLoss(close, version.unfrozenLotLoss, version.price, version.lotMargin);
                }
            }
            updateUnfrozenLoss(close, account);
        }
    }

    /** Makes the close reserves count the unfrozen losses of the restored orders. The marks must be restored first. */
    void restoreReservedLots() {
        for (Order order : orders.listOrders()) {
            exposure.computeFigures(order);
            positions.setUnfrozenLoss(order, exposure.getMaxUnfrozenLotLoss(), exposure.getUnfrozenLossLots());
        }
    }

    /** Limits the unfrozen loss of a version of {@code close} to what it loses at the current mark beyond {@code lotFreeze}. */
    private long limitUnfrozenLoss(Order close, long unfrozenLotLoss, long price, long lotFreeze) {
        long excess = contracts.getCloseCalculator().computeExcessLoss(close.contract, close.isLongSide(), price);
        return Math.max(0, Math.min(unfrozenLotLoss, excess - lotFreeze));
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
        account.removeUndecidedOrder(order);
        addProvisional(order, account, -frozenCents);
        return frozenCents;
    }

    private void addProvisional(Order order, AccountState account, long cents) {
        holder.addProvisional(account.member.getFundsSlice(), cents, order.epoch);
    }

    /** The ledger records the loss of a fill out of its pool, so no order may reuse what the filled lots had frozen. */
    private long returnSecuredLoss(Order order, AccountState account) {
        long cents = order.frozen - exposure.computeFigures(order).getCents();
        addFrozen(order, account, -cents);
        holder.returnCredit(account.member.getFundsSlice(), cents, order.epoch);
        return cents;
    }

    /** Returns whether an opening fill loses more than the tolerance. A market order secures that with its whole freeze. */
    private boolean hasOpeningLoss(Order order, OrderFilledDecoder fill) {
        return order.isOpening
                && OffMarketLoss.computeOpeningExcess(
                                contracts.computeLoss(order.contract, order.isBuy, fill.price()),
                                fill.frozenAmount() / fill.quantity())
                        > 0;
    }

    /** Returns whether the engine has collected by lower margin terms. The shard withholds what they free until this gateway has them. */
    private boolean hasLowerTerms(Order order, OrderFilledDecoder fill) {
        return order.isOpening
                && fill.uncollectedFreeze() > 0
                && fill.frozenAmount() / fill.quantity() < contracts.computeLotMargin(order.contract, fill.price());
    }

    /** Returns the loss of a closing fill if the margin that it releases may have secured some of that, and otherwise 0. */
    private long computeClosingLoss(Order order, OrderFilledDecoder fill) {
        long lotLoss = order.isOpening ? 0 : contracts.computeLoss(order.contract, order.isBuy, fill.price());
        return OffMarketLoss.computeClosingExcess(
                                lotLoss, contracts.getPortfolio().getLotMargin(order.contract))
                        == 0
                ? 0
                : CloseReserves.capCents(MarginMath.multiplySaturated(fill.quantity(), lotLoss));
    }

    /** Returns how much of the unfrozen loss that the reserve counts for {@code order} is incurred by {@code fill}. */
    private long computeIncurredLoss(Order order, OrderFilledDecoder fill) {
        if (order.reservedLossLots == 0) {
            return 0;
        }
        long lotLoss = Math.min(
                order.reservedLotLoss,
                reserves.computeMaxUnfrozenLoss(order.contract, order.isLongSide(), fill.price(), order.lotMargin));
        return CloseReserves.capCents(
                MarginMath.multiplySaturated(Math.min(fill.quantity(), order.reservedLossLots), lotLoss));
    }

    /** Returns the released cents, with those of the account's close reserve. */
    private long releaseAll(Order order, AccountState account) {
        releaseGatewayLots(order, account, order.gatewayLots);
        reserves.setUnfrozenLoss(account, order, /* lotLoss= */ 0, /* lots= */ 0);
        releaseOpeningLots(order, account, /* keptLots= */ 0);
        return releaseExposure(order, account, order.heldLots, order.frozen);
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
            events.emitCancelRejected(account, order.orderId, order, order.cancelRequestId, Reason.UNKNOWN_ORDER);
        }
        while (order.firstPending != null) {
            events.emitPendingRejected(account, order, pendingRequests.removeFirst(order), Reason.UNKNOWN_ORDER);
        }
        exemptCloses.onOrderEnded(order, account);
        if (order.epoch != holder.getEpoch()) {
            reserves.onFencedOrderEnded(account);
        }
        orders.removeOrder(order, account);
    }

    private void holdExposure(Order order, AccountState account, int lots, long cents) {
        order.heldLots += lots;
        addFrozen(order, account, cents);
        if (!order.isOpening) {
            positions.reserveLots(order, lots);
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
        updateUnfrozenLoss(close, account);
        releaseExposure(close, account, close.heldLots, /* cents= */ 0);
        close.isOpening = true;
        close.heldLots = exposure.computeFigures(close).getLots(/* isOpening= */ true);
    }

    /** Makes the close reserve count the unfrozen loss of the order's current versions. Returns whether that has changed. */
    private boolean updateUnfrozenLoss(Order order, AccountState account) {
        if (order.isOpening) {
            return false;
        }
        exposure.computeFigures(order);
        return reserves.setUnfrozenLoss(
                account, order, exposure.getMaxUnfrozenLotLoss(), exposure.getUnfrozenLossLots());
    }

    private void releaseExcess(Order order, AccountState account) {
        boolean hasLowerLoss = updateUnfrozenLoss(order, account);
        exposure.computeFigures(order);
        releaseGatewayLots(order, account, order.gatewayLots - exposure.getGatewayLots());
        releaseOpeningLots(order, account, exposure.getLots(/* isOpening= */ true));
        releaseExposure(
                order, account, order.heldLots - exposure.getLots(order.isOpening), order.frozen - exposure.getCents());
        if (hasLowerLoss) {
            reserves.releaseExcess(account);
        }
    }

    private long releaseExposure(Order order, AccountState account, int lots, long cents) {
        Invariant.check(lots >= 0 && cents >= 0, "an order holds at least its exposure", lots, cents);
        order.heldLots -= lots;
        if (cents > 0) {
            addFrozen(order, account, -cents);
            holder.releaseCredit(account.member.getFundsSlice(), cents, order.epoch);
        }
        if (order.isOpening) {
            return cents;
        }
        positions.releaseLots(order, lots);
        return lots == 0
                ? cents
                : cents + reserves.onLotsReleased(account, order.contract, /* isOpening= */ false, lots);
    }

    private void releaseOpeningLots(Order order, AccountState account, int keptLots) {
        int lots = order.reservedOpeningLots - keptLots;
        if (lots > 0) {
            positions.addOpeningLots(order, -lots);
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
        account.member.frozenByEngine[contracts.getContract(order.contract).engine()] += cents;
        account.member.frozen = Math.addExact(account.member.frozen, cents);
    }
}
