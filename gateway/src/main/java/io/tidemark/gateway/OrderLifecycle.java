package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.margin.Contract;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.Reason;

/** Every change to a live order, from its acceptance to its end, with the credit and the lots that move with it. */
final class OrderLifecycle {
    private final AccountTable accounts;
    private final Contracts contracts;
    private final Positions positions;
    private final OrderTable orders;
    private final PendingRequests pendingRequests;
    private final Holder holder;
    private final LimitSlices limits;
    private final EngineChannels engines;
    private final EventWriter events;
    private final Exposure exposure = new Exposure();

    OrderLifecycle(
            AccountTable accounts,
            Contracts contracts,
            Positions positions,
            OrderTable orders,
            PendingRequests pendingRequests,
            Holder holder,
            EngineChannels engines,
            EventWriter events) {
        this.accounts = accounts;
        this.contracts = contracts;
        this.positions = positions;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.holder = holder;
        limits = accounts.getLimitSlices();
        this.engines = engines;
        this.events = events;
    }

    /** Starts an order. For an opening order the caller has taken the credit. */
    void acceptOrder(Request request, AccountState account, long lotMargin) {
        Order order = orders.addOrder(account, request.orderId);
        order.clientId = request.clientId;
        order.contract = request.contract;
        order.epoch = holder.getEpoch();
        order.isBuy = request.isBuy;
        order.isOpening = request.isOpening;
        order.isImmediateOrCancel = request.isImmediateOrCancel;
        order.isMarket = request.price == Messages.NO_PRICE;
        order.price = order.isMarket ? getDailyLimit(order) : request.price;
        order.freezePrice = request.freezePrice;
        order.lotMargin = lotMargin;
        order.quantity = (int) request.quantity;
        order.clearFills();
        order.cancelRequestId = 0;
        order.setCancelReason(Reason.NONE);
        holdExposure(order, account, order.quantity, Math.multiplyExact(lotMargin, order.quantity));
        account.lastOrderId = Math.max(account.lastOrderId, request.orderId);
        engines.sendPlace(order);
        events.emitAccepted(account, order, request.requestId);
    }

    /** Adds an unconfirmed version. For an opening order the caller has taken the extra credit. */
    void amendOrder(
            Request request, AccountState account, Order order, long lotMargin, int extraLots, long extraCents) {
        PendingRequest version = pendingRequests.appendRequest(
                order, PendingRequest.Kind.AMENDMENT, request.requestId, (int) request.quantity, request.price);
        version.freezePrice = request.freezePrice;
        version.lotMargin = lotMargin;
        holdExposure(order, account, extraLots, extraCents);
        engines.sendAmend(order, version);
    }

    /** Asks the engine to remove the order. It keeps what it holds until the engine confirms, as it may still fill. */
    void requestRemoval(Order order, Reason reason) {
        if (!order.isBeingCancelled()) {
            order.setCancelReason(reason);
            engines.sendRemove(order);
        }
    }

    void onAmended(OrderAmendedDecoder report) {
        Order order = orders.getByKey(report.orderKey());
        AccountState account = accounts.getAccount(order.account);
        PendingRequest version = pendingRequests.removeFirst(order);
        Invariant.check(version.kind == PendingRequest.Kind.AMENDMENT, "an engine answers an amendment", order.key);
        if (report.reason() == Reason.NONE) {
            order.quantity = version.quantity;
            order.price = version.price;
            order.freezePrice = version.freezePrice;
            order.lotMargin = version.lotMargin;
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
        order.addFill(lots, fill.price());
        order.heldLots -= lots;
        addFrozen(order, account, -fill.frozenAmount());
        positions.applyFill(order, lots);
        if (order.isOpening) {
            releaseExcess(order, account);
        } else {
            releaseLimits(order, account, lots);
            holder.expireDenial(account.member.getFundsSlice());
        }
        events.emitFilled(account, order, fill);
        if (order.getOpenQuantity() == 0) {
            endOrder(order, account);
        }
    }

    void onRemoved(OrderRemovedDecoder report) {
        Order order = orders.getByKey(report.orderKey());
        AccountState account = accounts.getAccount(order.account);
        if (report.reason() == Reason.NONE) {
            events.emitCancelled(account, order, order.cancelRequestId, order.getCancelReason());
            order.cancelRequestId = 0;
        } else {
            events.emitCancelled(account, order, 0, report.reason());
        }
        endOrder(order, account);
    }

    /** Releases all that the order holds, and answers the requests that the engine will ignore. */
    private void endOrder(Order order, AccountState account) {
        releaseExposure(order, account, order.heldLots, order.frozen);
        // In order of arrival: the amendments precede the first cancel, and the late requests follow it.
        while (order.firstPending != null && order.firstPending.kind == PendingRequest.Kind.AMENDMENT) {
            events.emitPendingRejected(account, order, pendingRequests.removeFirst(order), Reason.UNKNOWN_ORDER);
        }
        if (order.cancelRequestId != 0) {
            events.emitCancelRejected(account, order.orderId, order, order.cancelRequestId, Reason.UNKNOWN_ORDER);
        }
        while (order.firstPending != null) {
            events.emitPendingRejected(account, order, pendingRequests.removeFirst(order), Reason.UNKNOWN_ORDER);
        }
        orders.removeOrder(order, account.member);
    }

    private void holdExposure(Order order, AccountState account, int lots, long cents) {
        order.heldLots += lots;
        if (order.isOpening) {
            addFrozen(order, account, cents);
        } else {
            positions.reserveLots(order, lots);
        }
    }

    private void releaseExcess(Order order, AccountState account) {
        exposure.computeFigures(order);
        releaseExposure(order, account, order.heldLots - exposure.getLots(), order.frozen - exposure.getCents());
    }

    private void releaseExposure(Order order, AccountState account, int lots, long cents) {
        Invariant.check(lots >= 0 && cents >= 0, "an order holds at least its exposure", lots, cents);
        order.heldLots -= lots;
        if (order.isOpening) {
            addFrozen(order, account, -cents);
            holder.releaseCredit(account.member.getFundsSlice(), cents, order.epoch);
            releaseLimits(order, account, lots);
        } else {
            positions.releaseLots(order, lots);
        }
    }

    private void releaseLimits(Order order, AccountState account, int lots) {
        if (lots == 0) {
            return;
        }
        int product = contracts.getProduct(order.contract);
        long weightedLots = (long) lots * contracts.getWeight(order.contract);
        boolean isLong = order.isLongSide();
        holder.releaseCredit(limits.getMemberSlice(account, product, isLong), weightedLots, order.epoch);
        if (account.hasGroup()) {
            holder.releaseCredit(limits.getGroupSlice(account, product, isLong), weightedLots, order.epoch);
        }
    }

    private long getDailyLimit(Order order) {
        Contract contract = contracts.getContract(order.contract);
        return order.isBuy ? contract.upperLimit() : contract.lowerLimit();
    }

    private static void addFrozen(Order order, AccountState account, long cents) {
        order.frozen += cents;
        account.member.frozen = Math.addExact(account.member.frozen, cents);
    }
}
