package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PositionEffectValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;

/**
 * Translates application messages to the gateway's requests. Each method reads all fields before it changes anything, so
 * a malformed message has no effect.
 */
final class OrderRequests {
    /** Instructions that would change how an order executes, so that ignoring them is not safe. */
    private static final IntHashSet UNSUPPORTED_TAGS = IntStream.of(
                    FIX44Tags.ExecInst,
                    FIX44Tags.StopPx,
                    FIX44Tags.MinQty,
                    FIX44Tags.MaxFloor,
                    FIX44Tags.MaxShow,
                    FIX44Tags.ExpireTime,
                    FIX44Tags.ExpireDate,
                    FIX44Tags.EffectiveTime,
                    FIX44Tags.CashOrderQty,
                    FIX44Tags.OrderPercent,
                    FIX44Tags.PegOffsetValue,
                    FIX44Tags.DiscretionInst,
                    FIX44Tags.DiscretionOffsetValue,
                    FIX44Tags.TargetStrategy,
                    FIX44Tags.PutOrCall,
                    FIX44Tags.StrikePrice,
                    1084, // DisplayMethod
                    1089, // MatchIncrement
                    1090, // MaxPriceLevels
                    1094, // PegPriceType
                    1100, // TriggerType
                    1138, // DisplayQty
                    2362, // SelfMatchPreventionID
                    2964, // SelfMatchPreventionInstruction
                    7928, // SelfMatchPreventionID, as a user-defined field
                    8000 // SelfMatchPreventionInstruction, as a user-defined field
                    )
            .collect(IntHashSet::new, IntHashSet::add, IntHashSet::addAll);

    private static final String SIDES = "12";
    private static final String ORDER_TYPES = "12";
    private static final String TIMES_IN_FORCE = "03";
    private static final String POSITION_EFFECTS = "OC";
    private static final String MASS_CANCEL_TYPES = "17";

    private final int gateway;
    private final OrderEntry orderEntry;
    private final AccountNames accountNames;
    private final Reports reports;
    private final Rejects rejects;
    private final ClOrdIdArchive archive;
    private final HeapBuffer request = new HeapBuffer(new byte[Messages.HEADER_LENGTH + NewOrderEncoder.BLOCK_LENGTH]);
    private final NewOrderEncoder newOrder = new NewOrderEncoder();
    private final CancelOrderEncoder cancel = new CancelOrderEncoder();
    private final ReplaceOrderEncoder replace = new ReplaceOrderEncoder();

    // Of the current message.
    private final FixOrder receivedOrder = new FixOrder();
    private final ClOrdId clOrdId = new ClOrdId();
    private final ClOrdId origClOrdId = new ClOrdId();

    /** Counts down from 0. The id of an order is that of the request that entered it. */
    private long lastRequestId;

    OrderRequests(
            int gateway,
            OrderEntry orderEntry,
            AccountNames accountNames,
            Reports reports,
            Rejects rejects,
            ClOrdIdArchive archive) {
        this.gateway = gateway;
        this.orderEntry = orderEntry;
        this.accountNames = accountNames;
        this.reports = reports;
        this.rejects = rejects;
        this.archive = archive;
    }

    void onNewOrder(FixSession session, InboundMessage message) throws InvalidFieldException {
        clOrdId.setText(message.getId(FIX44Tags.ClOrdID));
        CharSequence accountName = message.getId(FIX44Tags.Account);
        int account = findAccount(session, accountName);
        FixOrder order = readOrder(
                message, account == ReferenceData.NOT_FOUND ? accountName.toString() : accountNames.getName(account));
        order.quantity = message.getDecimal(FIX44Tags.OrderQty, 0);
        order.price = readPrice(message);
        TimeInForce timeInForce = readTimeInForce(message);
        Effect effect = readEffect(message);

        FixOrder resentOrder = message.getFlag(FIX44Tags.PossResend) ? session.orders.findByClOrdId(clOrdId) : null;
        if (resentOrder != null) {
            reports.sendStatus(session, resentOrder, null);
        } else if (isUnverifiableResend(session, message)) {
            rejectResend(session, message);
        } else if (isDuplicate(session, clOrdId)) {
            reports.sendOrderReject(session, order, Reason.DUPLICATE_ORDER_ID);
        } else if (account == ReferenceData.NOT_FOUND) {
            reports.sendOrderReject(session, order, Reason.UNKNOWN_ACCOUNT);
        } else if (session.orders.getLiveOrderCount() == FixLimits.MAX_LIVE_ORDERS_PER_SESSION) {
            reports.sendOrderReject(session, order, Reason.OVERLOADED);
        } else {
            long orderId = --lastRequestId;
            Messages.wrapEncoder(newOrder, request, 0)
                    .orderId(orderId)
                    .quantity(order.quantity)
                    .price(order.price)
                    .account(account)
                    .contract(orderEntry.getReferenceData().findContract(order.symbol))
                    .side(toSide(order.side))
                    .effect(effect)
                    .timeInForce(timeInForce);
            session.orders.addOrder(order, orderId, archive.getTradingDay());
            orderEntry.applyRequest(session.clientId, orderId, request);
        }
    }

    void onCancelOrReplace(FixSession session, InboundMessage message) throws InvalidFieldException {
        boolean isReplace = message.getType() == FIX44MsgTypes.OrderCancelReplaceRequest;
        clOrdId.setText(message.getId(FIX44Tags.ClOrdID));
        origClOrdId.setText(message.getId(FIX44Tags.OrigClOrdID));
        long quantity = isReplace ? message.getDecimal(FIX44Tags.OrderQty, 0) : 0;
        long price = isReplace ? readPrice(message) : 0;
        FixOrder order = session.orders.findByClOrdId(origClOrdId);

        if (order == null || order.hasEnded()) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.UNKNOWN_ORDER);
        } else if (isDuplicate(session, clOrdId)) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.DUPLICATE_ORDER_ID);
        } else if (isReplace && isUnverifiableResend(session, message)) {
            rejectResend(session, message);
        } else if (session.orders.getUnansweredCount() >= FixLimits.MAX_UNANSWERED_REQUESTS_PER_SESSION) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.OVERLOADED);
        } else if (!matchesOrder(message, order) || (isReplace && readTimeInForce(message) != TimeInForce.DAY)) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.INVALID_FIELD);
        } else {
            int account = findAccount(session, order.account);
            if (isReplace) {
                Messages.wrapEncoder(replace, request, 0)
                        .orderId(order.orderId)
                        .quantity(quantity)
                        .price(price)
                        .account(account);
            } else {
                Messages.wrapEncoder(cancel, request, 0).orderId(order.orderId).account(account);
            }
            long requestId = --lastRequestId;
            session.orders.addRequest(order, clOrdId, requestId);
            orderEntry.applyRequest(session.clientId, requestId, request);
        }
    }

    void onMassCancel(FixSession session, InboundMessage message) throws InvalidFieldException {
        clOrdId.setText(message.getId(FIX44Tags.ClOrdID));
        char type = message.getChoice(FIX44Tags.MassCancelRequestType, MASS_CANCEL_TYPES);
        boolean hasContract = type == MassCancelRequestTypeValues.CancelOrdersForASecurity;
        boolean hasAccount = message.hasField(FIX44Tags.Account);
        int contract = hasContract
                ? orderEntry.getReferenceData().findContract(message.getId(FIX44Tags.Symbol))
                : OrderEntry.ALL;
        int account = hasAccount ? findAccount(session, message.getId(FIX44Tags.Account)) : OrderEntry.ALL;
        Side side = message.hasField(FIX44Tags.Side) ? toSide(message.getChoice(FIX44Tags.Side, SIDES)) : Side.NULL_VAL;

        Reason reason;
        if (isDuplicate(session, clOrdId)) {
            reason = Reason.DUPLICATE_ORDER_ID;
        } else if (isUnverifiableResend(session, message)) {
            rejectResend(session, message);
            return;
        } else if (hasContract && contract == ReferenceData.NOT_FOUND) {
            reason = Reason.UNKNOWN_CONTRACT;
        } else if (hasAccount && account == ReferenceData.NOT_FOUND) {
            reason = Reason.UNKNOWN_ACCOUNT;
        } else {
            reason = orderEntry.cancelOrders(session.member, account, contract, side);
        }
        if (reason == Reason.NONE) {
            archive.addId(session, clOrdId);
        }
        reports.sendMassCancelReport(session, clOrdId, type, reason);
    }

    void onStatusRequest(FixSession session, InboundMessage message) throws InvalidFieldException {
        clOrdId.setText(message.getId(FIX44Tags.ClOrdID));
        FixOrder unknownOrder = readOrder(message, "");
        unknownOrder.status = OrdStatusValues.Rejected;
        CharSequence statusRequestId =
                message.hasField(FIX44Tags.OrdStatusReqID) ? message.getId(FIX44Tags.OrdStatusReqID) : null;
        FixOrder order = session.orders.findByClOrdId(clOrdId);
        reports.sendStatus(session, order != null ? order : unknownOrder, statusRequestId);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastRequestId);
    }

    void readSnapshot(DataInput input) throws IOException {
        lastRequestId = input.readLong();
    }

    /** An id may be used again on a later trading day, once its order has ended and its request is answered. */
    private boolean isDuplicate(FixSession session, ClOrdId id) {
        FixOrder order = session.orders.findByClOrdId(id);
        boolean isInUse = order != null
                && (!order.hasEnded()
                        || order.tradingDay == archive.getTradingDay()
                        || session.orders.isUnanswered(id));
        return isInUse || archive.containsId(session, id);
    }

    /** Returns whether the message may repeat a request whose result is no longer retained. */
    private boolean isUnverifiableResend(FixSession session, InboundMessage message) throws InvalidFieldException {
        return message.getFlag(FIX44Tags.PossResend)
                && (!archive.isComplete(session) || archive.containsId(session, clOrdId));
    }

    /** An ExecutionReport would call the order rejected, although its first copy may have been filled. */
    private void rejectResend(FixSession session, InboundMessage message) {
        rejects.sendBusinessReject(
                session,
                message,
                BusinessRejectReasonValues.Other,
                "PossResend is refused: this ClOrdID may have been applied, and its result is no longer retained");
    }

    /** Returns {@code NOT_FOUND} also for an account of another member or another gateway. */
    private int findAccount(FixSession session, CharSequence name) {
        ReferenceData referenceData = orderEntry.getReferenceData();
        int account = referenceData.findAccount(name);
        boolean isUsable = account != ReferenceData.NOT_FOUND
                && referenceData.getAccountMember(account) == session.member
                && referenceData.getAccountGateway(account) == gateway;
        return isUsable ? account : ReferenceData.NOT_FOUND;
    }

    /** Allocates only for an unknown symbol. */
    private FixOrder readOrder(InboundMessage message, String account) throws InvalidFieldException {
        ReferenceData referenceData = orderEntry.getReferenceData();
        CharSequence symbol = message.getId(FIX44Tags.Symbol);
        int contract = referenceData.findContract(symbol);
        receivedOrder.reset(
                account,
                contract == ReferenceData.NOT_FOUND
                        ? symbol.toString()
                        : referenceData.getContract(contract).name(),
                message.getChoice(FIX44Tags.Side, SIDES));
        receivedOrder.clOrdId = clOrdId;
        return receivedOrder;
    }

    private static boolean matchesOrder(InboundMessage message, FixOrder order) throws InvalidFieldException {
        return order.symbol.contentEquals(message.getId(FIX44Tags.Symbol))
                && message.getChoice(FIX44Tags.Side, SIDES) == order.side
                && (!message.hasField(FIX44Tags.Account) || message.hasValue(FIX44Tags.Account, order.account));
    }

    /** Returns the price of a plain limit order, or {@link Messages#NO_PRICE} for a plain market order. */
    private static long readPrice(InboundMessage message) throws InvalidFieldException {
        boolean isMarket = message.getChoice(FIX44Tags.OrdType, ORDER_TYPES) == OrdTypeValues.Market;
        for (int index = 0; index < message.fields.getFieldCount(); index++) {
            checkSupported(message, message.fields.getTag(index));
        }
        if (isMarket && message.hasField(FIX44Tags.Price)) {
            throw InboundMessage.createValueError(FIX44Tags.Price, "must be absent from a market order");
        }
        return isMarket ? Messages.NO_PRICE : message.getDecimal(FIX44Tags.Price, Prices.SCALE);
    }

    private static void checkSupported(InboundMessage message, int tag) throws InvalidFieldException {
        if (tag == FIX44Tags.ExpireTime || tag == FIX44Tags.EffectiveTime) {
            // A session-level error takes precedence.
            message.getEpochSecond(tag);
        }
        if (UNSUPPORTED_TAGS.contains(tag)) {
            throw InboundMessage.createValueError(tag, "is not supported");
        }
    }

    private static TimeInForce readTimeInForce(InboundMessage message) throws InvalidFieldException {
        boolean isDay = !message.hasField(FIX44Tags.TimeInForce)
                || message.getChoice(FIX44Tags.TimeInForce, TIMES_IN_FORCE) == TimeInForceValues.Day;
        return isDay ? TimeInForce.DAY : TimeInForce.IOC;
    }

    private static Effect readEffect(InboundMessage message) throws InvalidFieldException {
        if (!message.hasField(FIX44Tags.PositionEffect)) {
            return Effect.AUTO;
        }
        return message.getChoice(FIX44Tags.PositionEffect, POSITION_EFFECTS) == PositionEffectValues.Open
                ? Effect.OPEN
                : Effect.CLOSE;
    }

    private static Side toSide(char side) {
        return side == SideValues.Buy ? Side.BUY : Side.SELL;
    }
}
