package io.tidemark.fix.orders;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRequestTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PositionEffectValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.message.InvalidFieldException;
import io.tidemark.fix.message.RoutingFields;
import io.tidemark.fix.message.SelfMatchFields;
import io.tidemark.fix.message.UnsupportedFields;
import io.tidemark.fix.session.Rejects;
import io.tidemark.fix.state.ClOrdId;
import io.tidemark.fix.state.ClOrdIdArchive;
import io.tidemark.fix.state.FixAction;
import io.tidemark.fix.state.FixOrder;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.SelfMatchKeys;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.SelfMatchAction;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Translates application messages to the gateway's requests. Each method reads all fields before it changes anything, so
 * a malformed message has no effect.
 */
public final class OrderRequests {
    // The values that FIX 4.4 defines.
    private static final String SIDES = "123456789ABCDEFG";
    private static final String ORDER_TYPES = "123456789ABCDEFGHIJKLMP";
    private static final String TIMES_IN_FORCE = "01234567";
    private static final String POSITION_EFFECTS = "OCRF";
    private static final String MASS_CANCEL_TYPES = "1234567";

    private final int gateway;
    private final GatewayLookup lookup;
    private final AccountNames accountNames;
    private final Reports reports;
    private final Rejects rejects;
    private final RoutingFields routingFields;
    private final ClOrdIdArchive archive;
    private final Queue<FixAction> actions;
    private final FixAction.ApplyRequest request = new FixAction.ApplyRequest();
    private final NewOrderEncoder newOrder = new NewOrderEncoder();
    private final CancelOrderEncoder cancel = new CancelOrderEncoder();
    private final ReplaceOrderEncoder replace = new ReplaceOrderEncoder();

    // Of the current message.
    private final FixOrder receivedOrder = new FixOrder();
    private final ClOrdId clOrdId = new ClOrdId();
    private final ClOrdId origClOrdId = new ClOrdId();

    /** Counts down from 0. The id of an order is that of the request that entered it. */
    private long lastRequestId;

    private long massCancelCount;

    /** The wall time of the latest settlement. */
    private long dayStartTimeUs = FixSession.NO_TIME;

    public OrderRequests(
            int gateway,
            GatewayLookup lookup,
            AccountNames accountNames,
            Reports reports,
            Rejects rejects,
            RoutingFields routingFields,
            ClOrdIdArchive archive,
            Queue<FixAction> actions) {
        this.actions = actions;
        this.gateway = gateway;
        this.lookup = lookup;
        this.accountNames = accountNames;
        this.reports = reports;
        this.rejects = rejects;
        this.routingFields = routingFields;
        this.archive = archive;
    }

    public void onNewOrder(FixSession session, InboundMessage message) throws InvalidFieldException {
        readClOrdId(message);
        CharSequence accountName = message.getId(FIX44Tags.Account);
        int account = findAccount(session, accountName);
        FixOrder order = readOrder(
                message, account == ReferenceData.NOT_FOUND ? accountName.toString() : accountNames.getName(account));
        order.quantity = message.getDecimal(FIX44Tags.OrderQty, 0);
        order.price = readPrice(message);
        TimeInForce timeInForce = readTimeInForce(message);
        Effect effect = readEffect(message);
        int selfMatchKey = SelfMatchFields.readKey(message);

        int unsupportedTag = UnsupportedFields.findTag(message);

        FixOrder earlierOrder = session.orders.findByClOrdId(clOrdId);
        boolean isPossResend = message.getFlag(FIX44Tags.PossResend);
        boolean isDuplicate = earlierOrder != null && isDuplicate(session, clOrdId);
        boolean mayBeSameOrder = earlierOrder != null
                && (earlierOrder.tradingDay == archive.getTradingDay() || hasSameInstrument(earlierOrder, order));
        if (earlierOrder != null && isDuplicate && !isVisible(session, earlierOrder)) {
            rejectEvictedId(session, message, FIX44Tags.ClOrdID);
        } else if (earlierOrder != null && isDuplicate) {
            if (isPossResend && mayBeSameOrder) {
                reports.sendStatus(session, earlierOrder, selectRouting(earlierOrder), null);
            } else {
                reports.sendDuplicateReject(session, earlierOrder, clOrdId);
            }
        } else if (isPossResend && (mayBeSameOrder || precedesTradingDay(message))) {
            rejects.sendBusinessReject(
                    session,
                    message,
                    BusinessRejectReasonValues.Other,
                    "PossResend may repeat an order of an earlier trading day, so the order is not entered");
        } else if (mayRepeatEvictedRequest(session, message)) {
            rejectEvictedId(session, message, FIX44Tags.ClOrdID);
        } else if (unsupportedTag != UnsupportedFields.NO_TAG) {
            reports.sendUnsupportedReject(session, order, unsupportedTag);
            supersedeEarlierOrder(session, order);
        } else if (account == ReferenceData.NOT_FOUND) {
            reports.sendOrderReject(
                    session, order, Reason.UNKNOWN_ACCOUNT, describeRemoteAccount(session, accountName));
            supersedeEarlierOrder(session, order);
        } else if (session.orders.getLiveOrderCount() == FixLimits.MAX_LIVE_ORDERS_PER_SESSION) {
            reports.sendOrderReject(session, order, Reason.OVERLOADED, null);
            supersedeEarlierOrder(session, order);
        } else {
            long orderId = --lastRequestId;
            Messages.wrapEncoder(newOrder, request.buffer, 0)
                    .orderId(orderId)
                    .quantity(order.quantity)
                    .price(order.price)
                    .account(account)
                    .contract(lookup.getReferenceData().findContract(order.symbol))
                    .side(toSide(order.side))
                    .effect(effect)
                    .timeInForce(timeInForce)
                    .selfMatchId(SelfMatchKeys.getId(selfMatchKey))
                    .selfMatchAction(
                            SelfMatchKeys.cancelsIncoming(selfMatchKey)
                                    ? SelfMatchAction.CANCEL_INCOMING
                                    : SelfMatchAction.CANCEL_RESTING);
            session.orders.addOrder(order, orderId, archive.getTradingDay());
            submitRequest(session, orderId);
        }
    }

    public void onCancelOrReplace(FixSession session, InboundMessage message) throws InvalidFieldException {
        boolean isReplace = message.getType() == FIX44MsgTypes.OrderCancelReplaceRequest;
        readClOrdId(message);
        origClOrdId.setText(message.getId(FIX44Tags.OrigClOrdID));
        long quantity = isReplace ? message.getDecimal(FIX44Tags.OrderQty, 0) : 0;
        long price = isReplace ? readPrice(message) : 0;
        int selfMatchKey = isReplace ? SelfMatchFields.readKey(message) : SelfMatchKeys.NONE;
        boolean isUnsupported = isReplace
                && (readTimeInForce(message) != TimeInForce.DAY
                        || UnsupportedFields.findTag(message) != UnsupportedFields.NO_TAG);
        FixOrder order = findVisibleOrder(session, origClOrdId);
        clOrdId.routing = selectRouting(order);

        if (order == null && archive.mayContainId(session, origClOrdId)) {
            rejectEvictedId(session, message, FIX44Tags.OrigClOrdID);
        } else if (order == null || order.hasEnded()) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.UNKNOWN_ORDER);
        } else if (isDuplicate(session, clOrdId)) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.DUPLICATE_ORDER_ID);
        } else if (isReplace && mayRepeatEvictedRequest(session, message)) {
            rejectEvictedId(session, message, FIX44Tags.ClOrdID);
        } else if (isReplace && session.orders.getUnansweredCount() >= FixLimits.MAX_UNANSWERED_REQUESTS_PER_SESSION) {
            // Cancels need no limit here: the gateway keeps one for each live order, and a bounded number of
            // repetitions.
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.OVERLOADED);
        } else if (!matchesOrder(message, order)
                || isUnsupported
                || changesSelfMatchKey(session, order, selfMatchKey)) {
            reports.sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, Reason.INVALID_FIELD);
        } else {
            int account = findOwnAccount(session, order.account);
            if (isReplace) {
                Messages.wrapEncoder(replace, request.buffer, 0)
                        .orderId(order.orderId)
                        .quantity(quantity)
                        .price(price)
                        .account(account)
                        .reduceOnly(Flag.FALSE);
            } else {
                Messages.wrapEncoder(cancel, request.buffer, 0)
                        .orderId(order.orderId)
                        .account(account);
            }
            long requestId = --lastRequestId;
            session.orders.addRequest(order, clOrdId, requestId);
            submitRequest(session, requestId);
        }
    }

    public void onMassCancel(FixSession session, InboundMessage message) throws InvalidFieldException {
        readClOrdId(message);
        char type = message.getChoice(FIX44Tags.MassCancelRequestType, MASS_CANCEL_TYPES);
        boolean hasContract = type == MassCancelRequestTypeValues.CancelOrdersForASecurity;
        boolean hasAccount = message.hasField(FIX44Tags.Account);
        int contract = hasContract
                ? lookup.getReferenceData().findContract(message.getId(FIX44Tags.Symbol))
                : FixAction.CancelOrders.ALL;
        int account = hasAccount ? findAccount(session, message.getId(FIX44Tags.Account)) : FixAction.CancelOrders.ALL;
        boolean hasSide = message.hasField(FIX44Tags.Side);
        Side side = hasSide ? toSide(message.getChoice(FIX44Tags.Side, SIDES)) : Side.NULL_VAL;

        var massCancel = new FixSession.MassCancel(clOrdId.toString(), clOrdId.routing, type);
        Reason reason;
        String text = null;
        if (isDuplicate(session, clOrdId)) {
            reason = Reason.DUPLICATE_ORDER_ID;
        } else if (message.getFlag(FIX44Tags.PossResend) && mayRepeatEvictedRequest(session, message)) {
            rejectEvictedId(session, message, FIX44Tags.ClOrdID);
            return;
        } else if (!UnsupportedFields.isSupported(FIX44Tags.MassCancelRequestType, type)
                || (hasSide && side == Side.NULL_VAL)) {
            reason = Reason.INVALID_FIELD;
        } else if (hasContract && contract == ReferenceData.NOT_FOUND) {
            reason = Reason.UNKNOWN_CONTRACT;
        } else if (hasAccount && account == ReferenceData.NOT_FOUND) {
            reason = Reason.UNKNOWN_ACCOUNT;
            text = describeRemoteAccount(session, message.getId(FIX44Tags.Account));
        } else {
            session.massCancels.put(++massCancelCount, massCancel);
            actions.add(new FixAction.CancelOrders(
                    session.clientId, massCancelCount, session.userId, account, contract, side));
            return;
        }
        reports.sendMassCancelReport(session, massCancel, reason, text);
    }

    /** Call this before the next message. {@code reason} is null if the result waits for the engines. */
    public void onMassCancelResult(FixSession session, long requestId, @Nullable Reason reason) {
        if (reason == null || reason == Reason.NONE) {
            archive.addId(session, clOrdId);
        }
        if (reason != null) {
            sendMassCancelReport(session, requestId, reason);
        }
    }

    public void sendMassCancelReport(FixSession session, long requestId, Reason reason) {
        FixSession.MassCancel massCancel = Objects.requireNonNull(session.massCancels.remove(requestId));
        reports.sendMassCancelReport(session, massCancel, reason, null);
    }

    public void onStatusRequest(FixSession session, InboundMessage message) throws InvalidFieldException {
        readClOrdId(message);
        FixOrder unknownOrder = readOrder(message, "");
        unknownOrder.status = OrdStatusValues.Rejected;
        CharSequence statusRequestId =
                message.hasField(FIX44Tags.OrdStatusReqID) ? message.getId(FIX44Tags.OrdStatusReqID) : null;
        FixOrder order = findVisibleOrder(session, clOrdId);
        if (order != null
                && order.tradingDay != archive.getTradingDay()
                && !(order.symbol.equals(unknownOrder.symbol) && order.side == unknownOrder.side)) {
            order = null;
        }
        if (order == null && archive.mayContainId(session, clOrdId)) {
            rejectEvictedId(session, message, FIX44Tags.ClOrdID);
        } else {
            reports.sendStatus(session, order != null ? order : unknownOrder, selectRouting(order), statusRequestId);
        }
    }

    public long getLastRequestId() {
        return lastRequestId;
    }

    public void skipRequestIds(long lastUsedId) {
        lastRequestId = Math.min(lastRequestId, lastUsedId);
    }

    public void onDayClosed(long wallTimeMs) {
        dayStartTimeUs = TimeUnit.MILLISECONDS.toMicros(wallTimeMs);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastRequestId);
        output.writeLong(dayStartTimeUs);
        output.writeLong(massCancelCount);
    }

    public void readSnapshot(DataInput input) throws IOException {
        lastRequestId = input.readLong();
        dayStartTimeUs = input.readLong();
        massCancelCount = input.readLong();
    }

    private void readClOrdId(InboundMessage message) throws InvalidFieldException {
        clOrdId.setText(message.getId(FIX44Tags.ClOrdID));
        clOrdId.routing = routingFields.encodeReverseWithinLimit(message);
    }

    /** A request without routing fields has those of its order. */
    private String selectRouting(@Nullable FixOrder order) {
        return order != null && clOrdId.routing.isEmpty() ? order.getClOrdId().routing : clOrdId.routing;
    }

    /** Keeps an order that never reached the gateway if its id would otherwise still name one of an earlier day. */
    private void supersedeEarlierOrder(FixSession session, FixOrder rejectedOrder) {
        if (session.orders.findByClOrdId(clOrdId) != null) {
            rejectedOrder.account = "";
            session.orders.addRejectedOrder(rejectedOrder, --lastRequestId, archive.getTradingDay());
        }
    }

    private void submitRequest(FixSession session, long requestId) {
        request.clientId = session.clientId;
        request.requestId = requestId;
        request.userId = session.userId;
        actions.add(request);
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
    private boolean mayRepeatEvictedRequest(FixSession session, InboundMessage message) throws InvalidFieldException {
        return (message.getFlag(FIX44Tags.PossResend) && session.hasUnknownHistory)
                || archive.mayContainId(session, clOrdId);
    }

    private static boolean hasSameInstrument(FixOrder first, FixOrder second) {
        return first.account.equals(second.account) && first.symbol.equals(second.symbol) && first.side == second.side;
    }

    /** The ids of earlier days may have been evicted. */
    private boolean precedesTradingDay(InboundMessage message) throws InvalidFieldException {
        return message.hasField(FIX44Tags.TransactTime)
                && message.getEpochTimeUs(FIX44Tags.TransactTime) < dayStartTimeUs;
    }

    /** Any report would have to state an {@code OrdStatus}, which is not known. */
    private void rejectEvictedId(FixSession session, InboundMessage message, int tag) {
        rejects.sendBusinessReject(
                session,
                message,
                BusinessRejectReasonValues.Other,
                "the id in tag " + tag + " may have been used today, and its result is no longer retained");
    }

    /** Returns {@code NOT_FOUND} also for an account of another member or another gateway, or one that the user lacks. */
    private int findAccount(FixSession session, CharSequence name) {
        int account = findOwnAccount(session, name);
        return account != ReferenceData.NOT_FOUND && lookup.takesOrders(account) ? account : ReferenceData.NOT_FOUND;
    }

    /** Takes a name that {@link #findAccount} has not found, and returns null unless the session's user has that account. */
    private @Nullable String describeRemoteAccount(FixSession session, CharSequence name) {
        int account = findOwnAccount(session, name);
        if (account != ReferenceData.NOT_FOUND && lookup.getReferenceData().getAccountGateway(account) == gateway) {
            return "account " + name + " is moving to another gateway, which the answer to a later request names";
        }
        return account == ReferenceData.NOT_FOUND
                ? null
                : "account " + name + " is on gateway-"
                        + lookup.getReferenceData().getAccountGateway(account)
                        + ", so send its requests to that gateway's FIX port";
    }

    private int findOwnAccount(FixSession session, CharSequence name) {
        ReferenceData referenceData = lookup.getReferenceData();
        int account = referenceData.findAccount(name);
        return account != ReferenceData.NOT_FOUND
                        && referenceData.getAccountMember(account) == session.member
                        && lookup.getUsers().hasAccount(session.userId, account)
                ? account
                : ReferenceData.NOT_FOUND;
    }

    private @Nullable FixOrder findVisibleOrder(FixSession session, ClOrdId id) {
        FixOrder order = session.orders.findByClOrdId(id);
        return order != null && isVisible(session, order) ? order : null;
    }

    /** The user may have lost the order's account since. An order that never reached the gateway has no account. */
    private boolean isVisible(FixSession session, FixOrder order) {
        return lookup.getUsers().findAccounts(session.userId) == null
                || order.account.isEmpty()
                || findOwnAccount(session, order.account) != ReferenceData.NOT_FOUND;
    }

    /** Allocates only for an unknown symbol. */
    private FixOrder readOrder(InboundMessage message, String account) throws InvalidFieldException {
        ReferenceData referenceData = lookup.getReferenceData();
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

    /** A replace may repeat the key of its order. The gateway has no state yet for an order that waits for credit. */
    private boolean changesSelfMatchKey(FixSession session, FixOrder order, int key) {
        if (key == SelfMatchKeys.NONE) {
            return false;
        }
        GatewayLookup.OrderState state = lookup.findOrder(findAccount(session, order.account), order.orderId);
        return state != null && state.getSelfMatchKey() != key;
    }

    private static boolean matchesOrder(InboundMessage message, FixOrder order) throws InvalidFieldException {
        return order.symbol.contentEquals(message.getId(FIX44Tags.Symbol))
                && message.getChoice(FIX44Tags.Side, SIDES) == order.side
                && (!message.hasField(FIX44Tags.Account) || message.hasValue(FIX44Tags.Account, order.account));
    }

    /** Returns the price of a limit order, and {@link Messages#NO_PRICE} for any other type. */
    private static long readPrice(InboundMessage message) throws InvalidFieldException {
        char type = message.getChoice(FIX44Tags.OrdType, ORDER_TYPES);
        if (type == OrdTypeValues.Market && message.hasField(FIX44Tags.Price)) {
            throw InboundMessage.createValueError(FIX44Tags.Price, "must be absent from a market order");
        }
        return type == OrdTypeValues.Limit ? message.getDecimal(FIX44Tags.Price, Prices.SCALE) : Messages.NO_PRICE;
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
        return switch (side) {
            case SideValues.Buy -> Side.BUY;
            case SideValues.Sell -> Side.SELL;
            default -> Side.NULL_VAL;
        };
    }
}
