package io.tidemark.gateway.fix;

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
import org.jspecify.annotations.Nullable;

/**
 * Translates application messages to the gateway's requests. Each method reads all fields before it changes anything, so
 * a malformed message has no effect.
 */
final class OrderRequests {
    /** Instructions that would change how an order executes, so that ignoring them is not safe. */
    private static final int[] UNSUPPORTED_TAGS = {
        FIX44Tags.ExecInst,
        FIX44Tags.StopPx,
        FIX44Tags.MinQty,
        FIX44Tags.MaxFloor,
        FIX44Tags.ExpireTime,
        FIX44Tags.EffectiveTime
    };

    private static final String SIDES = "12";
    private static final String ORDER_TYPES = "12";
    private static final String TIMES_IN_FORCE = "03";
    private static final String POSITION_EFFECTS = "OC";
    private static final String MASS_CANCEL_TYPES = "17";

    private final int gateway;
    private final OrderEntry orderEntry;
    private final AccountNames accountNames;
    private final Reports reports;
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

    private int tradingDay;

    OrderRequests(int gateway, OrderEntry orderEntry, AccountNames accountNames, Reports reports) {
        this.gateway = gateway;
        this.orderEntry = orderEntry;
        this.accountNames = accountNames;
        this.reports = reports;
    }

    void startNextDay() {
        tradingDay++;
    }

    void onNewOrder(FixSession session, InboundMessage message) throws InvalidFieldException {
        CharSequence accountName = message.getId(FIX44Tags.Account);
        int account = findAccount(session, accountName);
        FixOrder order = readOrder(
                message, account == ReferenceData.NOT_FOUND ? accountName.toString() : accountNames.getName(account));
        order.quantity = message.getDecimal(FIX44Tags.OrderQty, 0);
        order.price = readPrice(message);
        TimeInForce timeInForce = readTimeInForce(message);
        Effect effect = readEffect(message);

        FixOrder earlierOrder = findDuplicate(session, clOrdId);
        if (earlierOrder != null && message.getFlag(FIX44Tags.PossResend)) {
            reports.sendStatus(session, earlierOrder, null);
        } else if (earlierOrder != null) {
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
            session.orders.addOrder(order, orderId, tradingDay);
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
        } else if (findDuplicate(session, clOrdId) != null) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.DUPLICATE_ORDER_ID);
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
        if (hasContract && contract == ReferenceData.NOT_FOUND) {
            reason = Reason.UNKNOWN_CONTRACT;
        } else if (hasAccount && account == ReferenceData.NOT_FOUND) {
            reason = Reason.UNKNOWN_ACCOUNT;
        } else {
            reason = orderEntry.cancelOrders(session.member, account, contract, side);
        }
        reports.sendMassCancelReport(session, clOrdId, type, reason);
    }

    void onStatusRequest(FixSession session, InboundMessage message) throws InvalidFieldException {
        FixOrder unknownOrder = readOrder(message, "");
        unknownOrder.status = OrdStatusValues.Rejected;
        CharSequence statusRequestId =
                message.hasField(FIX44Tags.OrdStatusReqID) ? message.getId(FIX44Tags.OrdStatusReqID) : null;
        FixOrder order = session.orders.findByClOrdId(clOrdId);
        reports.sendStatus(session, order != null ? order : unknownOrder, statusRequestId);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastRequestId);
        output.writeInt(tradingDay);
    }

    void readSnapshot(DataInput input) throws IOException {
        lastRequestId = input.readLong();
        tradingDay = input.readInt();
    }

    /** An id may be used again on a later trading day, once its order has ended and its request is answered. */
    private @Nullable FixOrder findDuplicate(FixSession session, ClOrdId id) {
        FixOrder order = session.orders.findByClOrdId(id);
        boolean isReusable =
                order != null && order.hasEnded() && order.tradingDay != tradingDay && !session.orders.isUnanswered(id);
        return isReusable ? null : order;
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
        clOrdId.setText(message.getId(FIX44Tags.ClOrdID));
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
        for (int tag : UNSUPPORTED_TAGS) {
            if (message.hasField(tag)) {
                throw InboundMessage.createValueError(tag, "is not supported");
            }
        }
        if (isMarket && message.hasField(FIX44Tags.Price)) {
            throw InboundMessage.createValueError(FIX44Tags.Price, "must be absent from a market order");
        }
        return isMarket ? Messages.NO_PRICE : message.getDecimal(FIX44Tags.Price, Prices.SCALE);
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
