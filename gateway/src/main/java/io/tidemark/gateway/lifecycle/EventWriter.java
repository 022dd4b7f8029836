package io.tidemark.gateway.lifecycle;

import io.tidemark.fix.FixAcceptor;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.gateway.warning.DeniedUses;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.model.MarginMath;
import org.jspecify.annotations.Nullable;

/** Numbers, encodes and counts account events. */
public final class EventWriter {
    private static final int NO_CONTRACT = -1;
    private static final int EVENT_LENGTH = Messages.HEADER_LENGTH + AccountEventEncoder.BLOCK_LENGTH;

    private final HeapBuffer buffer = new HeapBuffer(new byte[EVENT_LENGTH]);
    private final AccountEventEncoder event = Messages.wrapEncoder(new AccountEventEncoder(), buffer, 0);
    private final LogClock clock;
    private final Contracts contracts;
    private final GatewayCounters counters;
    private final GatewayListener listener;
    private final FixAcceptor fixAcceptor;
    private final DeniedUses deniedUses;

    public EventWriter(
            LogClock clock,
            Contracts contracts,
            GatewayCounters counters,
            GatewayListener listener,
            FixAcceptor fixAcceptor,
            DeniedUses deniedUses) {
        this.clock = clock;
        this.deniedUses = deniedUses;
        this.contracts = contracts;
        this.counters = counters;
        this.listener = listener;
        this.fixAcceptor = fixAcceptor;
    }

    void emitAccepted(AccountState account, Order order, long requestId, long frozenCents) {
        counters.acceptedCount++;
        emitVersion(account, order, EventType.ACCEPTED, requestId, order.userNumber, frozenCents);
    }

    void emitReplaced(AccountState account, Order order, UnconfirmedRequest version) {
        emitVersion(account, order, EventType.REPLACED, version.requestId, version.userNumber, order.frozen);
    }

    void emitFilled(AccountState account, Order order, OrderFilledDecoder fill) {
        counters.fillCount++;
        putOrder(order.orderId, order);
        putValues(
                fill.quantity(),
                fill.price(),
                Math.addExact(fill.frozenAmount(), fill.topUpAmount()),
                Messages.NO_PRICE);
        event.tradeId(fill.tradeId());
        emitEvent(account, EventType.FILLED, 0, order.userNumber, DeskOrderIds.getKind(order.orderId));
    }

    /** Reports the close of a position at an expiry as a fill of no order, which a client of any release applies to its positions. */
    void emitExpiredPosition(AccountState account, int contract, boolean isLong, long lots, long finalPrice) {
        event.orderId(0)
                .contract(contract)
                .side(isLong ? Side.SELL : Side.BUY)
                .effect(Effect.CLOSE)
                .timeInForce(TimeInForce.DAY);
        putValues(lots, finalPrice, 0, Messages.NO_PRICE);
        emitEvent(account, EventType.FILLED, 0, UserIds.NO_NUMBER, Reason.EXPIRED);
    }

    void emitCancelled(AccountState account, Order order, long requestId, Reason reason, long releasedCents) {
        putOrder(order.orderId, order);
        putValues(order.getOpenQuantity(), order.getLimitPrice(), releasedCents, Messages.NO_PRICE);
        emitEvent(
                account,
                EventType.CANCELLED,
                requestId,
                requestId == 0 ? UserIds.NO_NUMBER : order.cancelUserNumber,
                reason);
    }

    public void emitRejected(AccountState account, Request request, Reason reason) {
        counters.countReject(reason);
        event.orderId(request.orderId)
                .contract(contracts.isKnown(request.contract) ? request.contract : NO_CONTRACT)
                .side(request.isBuy ? Side.BUY : Side.SELL)
                .effect(request.isOpening ? Effect.OPEN : Effect.CLOSE)
                .timeInForce(request.isImmediateOrCancel ? TimeInForce.IOC : TimeInForce.DAY);
        putValues(request.quantity, request.price, 0, request.freezePrice);
        event.tradeId(reason == Reason.DUPLICATE_ORDER_ID ? account.getHighestOrderId() : 0);
        putExcess(account, reason, request.contract, request.isBuy, request.price, request.quantity, request);
        emitEvent(account, EventType.REJECTED, request.requestId, request.userNumber, reason);
    }

    void emitRejected(AccountState account, Order undecidedOrder, Reason reason) {
        counters.countReject(reason);
        putOrder(undecidedOrder.orderId, undecidedOrder);
        putValues(undecidedOrder.quantity, undecidedOrder.getLimitPrice(), 0, undecidedOrder.freezePrice);
        putExcess(
                account,
                reason,
                undecidedOrder.contract,
                undecidedOrder.isBuy,
                undecidedOrder.getLimitPrice(),
                undecidedOrder.quantity,
                /* request= */ null);
        emitEvent(account, EventType.REJECTED, undecidedOrder.requestId, undecidedOrder.userNumber, reason);
    }

    public void emitReplaceRejected(AccountState account, Request request, @Nullable Order order, Reason reason) {
        putOrder(request.orderId, order);
        putValues(request.quantity, request.price, 0, request.freezePrice);
        if (order != null) {
            putExcess(
                    account,
                    reason,
                    order.contract,
                    order.isBuy,
                    request.price,
                    request.quantity - order.quantity,
                    request);
        }
        emitEvent(account, EventType.REPLACE_REJECTED, request.requestId, request.userNumber, reason);
    }

    public void emitCancelRejected(
            AccountState account,
            long orderId,
            @Nullable Order order,
            long requestId,
            short userNumber,
            Reason reason) {
        putOrder(orderId, order);
        putValues(0, Messages.NO_PRICE, 0, Messages.NO_PRICE);
        emitEvent(account, EventType.CANCEL_REJECTED, requestId, userNumber, reason);
    }

    void emitPendingRejected(AccountState account, Order order, UnconfirmedRequest pending, Reason reason) {
        boolean isCancel = pending.kind == UnconfirmedRequest.Kind.LATE_CANCEL;
        putOrder(order.orderId, order);
        boolean isTooLate = reason == Reason.UNKNOWN_ORDER || reason == Reason.INVALID_QUANTITY;
        putValues(pending.quantity, pending.price, 0, isTooLate ? Messages.NO_PRICE : pending.freezePrice);
        putExcess(
                account,
                reason,
                order.contract,
                order.isBuy,
                pending.price,
                pending.quantity - order.quantity,
                /* request= */ null);
        emitEvent(
                account,
                isCancel ? EventType.CANCEL_REJECTED : EventType.REPLACE_REJECTED,
                pending.requestId,
                pending.userNumber,
                reason);
    }

    private void emitVersion(
            AccountState account, Order order, EventType type, long requestId, short userNumber, long frozenCents) {
        putOrder(order.orderId, order);
        putValues(order.quantity, order.getLimitPrice(), frozenCents, order.freezePrice);
        emitEvent(account, type, requestId, userNumber, Reason.NONE);
    }

    private void putOrder(long orderId, @Nullable Order order) {
        event.orderId(orderId);
        if (order != null) {
            event.contract(order.contract)
                    .side(order.getSide())
                    .effect(order.getEffect())
                    .timeInForce(order.getTimeInForce());
        } else {
            event.contract(NO_CONTRACT)
                    .side(Side.NULL_VAL)
                    .effect(Effect.NULL_VAL)
                    .timeInForce(TimeInForce.NULL_VAL);
        }
    }

    /** Adds the figures of a rejection for funds or a limit. Without those of {@code request}, the need follows from {@code addedLots}. */
    private void putExcess(
            AccountState account,
            Reason reason,
            int contract,
            boolean isBuy,
            long price,
            long addedLots,
            @Nullable Request request) {
        if (!LimitExcess.hasFigures(EventType.REJECTED, reason)) {
            return;
        } else if (!LimitExcess.isShared(reason) && request != null) {
            event.tradeId(request.breach.used).amount(request.breach.needed);
            return;
        }
        event.tradeId(
                LimitExcess.isShared(reason)
                        ? deniedUses.findUse(reason, account, contracts.getProduct(contract), isBuy)
                        : LimitExcess.UNKNOWN_USE);
        if (LimitExcess.isInLots(reason)) {
            event.amount(Math.max(0, addedLots) * contracts.getWeight(contract));
        } else if (request != null && request.claim.deniedCents > 0) {
            event.amount(request.claim.deniedCents);
        } else {
            event.amount(MarginMath.multiplySaturated(
                    Math.max(0, addedLots), contracts.computeOpeningFreeze(contract, isBuy, price)));
        }
    }

    private void putValues(long quantity, long price, long amount, long freezePrice) {
        event.tradeId(0).quantity(quantity).price(price).amount(amount).freezePrice(freezePrice);
    }

    private void emitEvent(AccountState account, EventType type, long requestId, short userNumber, Reason reason) {
        event.sequence(++account.lastSequence)
                .requestId(requestId)
                .account(account.index)
                .eventType(type)
                .reason(reason)
                .timeUs(clock.getWallTimeUs())
                .userNumber(userNumber);
        listener.onAccountEvent(counters.eventCount++, account.member.index, buffer, 0, EVENT_LENGTH);
        fixAcceptor.onAccountEvent(account.member.index, buffer, 0);
    }
}
