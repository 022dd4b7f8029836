package io.tidemark.fix.orders;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.CxlRejResponseToValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.MassCancelResponseValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdRejReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PartyIDSourceValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PartyRoleValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PositionEffectValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.TimeInForceValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.RoutingFields;
import io.tidemark.fix.session.FixSender;
import io.tidemark.fix.session.SessionTable;
import io.tidemark.fix.state.ClOrdId;
import io.tidemark.fix.state.FixOrder;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Encodes the application messages that the acceptor sends. */
public final class Reports {
    private static final String NO_ID = "NONE";

    /** The {@code ExecID} that FIX 4.4 prescribes for a status report. */
    private static final String STATUS_EXEC_ID = "0";

    private final int gateway;
    private final GatewayLookup lookup;
    private final SessionTable sessions;
    private final FixSender sender;
    private final StringBuilder idText = new StringBuilder();
    private final Map<Reason, String> reasonCodes = new EnumMap<>(Reason.class);
    private long localIdCount;

    public Reports(int gateway, GatewayLookup lookup, SessionTable sessions, FixSender sender) {
        this.lookup = lookup;
        this.sessions = sessions;
        this.gateway = gateway;
        this.sender = sender;
    }

    /** Reports an account event. Its {@code ExecID} is the account and the event's sequence number. */
    void sendExecution(FixSession session, FixOrder order, @Nullable ClOrdId origClOrdId, AccountEventDecoder event) {
        FieldWriter report = beginReport(order, getExecType(event))
                .addText(FIX44Tags.ExecID, formatId(order.account, event.sequence()))
                .addChar(
                        FIX44Tags.PositionEffect,
                        event.effect() == Effect.OPEN ? PositionEffectValues.Open : PositionEffectValues.Close)
                .addChar(
                        FIX44Tags.TimeInForce,
                        event.timeInForce() == TimeInForce.DAY
                                ? TimeInForceValues.Day
                                : TimeInForceValues.ImmediateOrCancel);
        if (origClOrdId != null) {
            report.addText(FIX44Tags.OrigClOrdID, origClOrdId);
        }
        if (event.eventType() == EventType.FILLED) {
            report.addInteger(FIX44Tags.LastQty, event.quantity())
                    .addPrice(FIX44Tags.LastPx, event.price())
                    .addInteger(FIX44Tags.SecondaryExecID, event.tradeId());
            if (event.reason() == Reason.TRADE_BUSTED) {
                report.addInteger(FIX44Tags.ExecRefID, event.tradeId());
            }
        }
        if (event.eventType() == EventType.REJECTED) {
            addRejectReason(report, event.reason(), describeExcess(session, event));
        } else if (event.reason() != Reason.NONE) {
            report.addText(FIX44Tags.Text, getCode(event.reason()));
        }
        if (event.userNumber() > 0) {
            addTrader(report, UserIds.createId(session.member, event.userNumber()));
        }
        if (session.isDropCopy) {
            markCopy(report);
        }
        sender.send(session, FIX44MsgTypes.ExecutionReport, report);
    }

    /** Rejects a new order that does not reach the gateway, and so has no account event. {@code text} replaces the reason's code. */
    void sendOrderReject(FixSession session, FixOrder order, Reason reason, @Nullable String text) {
        order.status = OrdStatusValues.Rejected;
        FieldWriter report = beginReport(order, ExecTypeValues.Rejected).addText(FIX44Tags.ExecID, createLocalId());
        addRejectReason(report, reason, text);
        sendWithCopies(session, order, report);
    }

    /** Rejects a new order that repeats {@code clOrdId}. The report has the state of the order that owns the id. */
    void sendDuplicateReject(FixSession session, FixOrder earlierOrder, ClOrdId clOrdId) {
        FieldWriter report =
                beginReport(earlierOrder, clOrdId, ExecTypeValues.Rejected).addText(FIX44Tags.ExecID, createLocalId());
        addRejectReason(report, Reason.DUPLICATE_ORDER_ID, null);
        sendWithCopies(session, earlierOrder, report);
    }

    /** The report omits the order's terms, which a {@link FixOrder} cannot represent. */
    void sendUnsupportedReject(FixSession session, FixOrder order, int tag) {
        order.status = OrdStatusValues.Rejected;
        order.account = "";
        FieldWriter report = beginReport(order, ExecTypeValues.Rejected)
                .addText(FIX44Tags.ExecID, createLocalId())
                .addInteger(FIX44Tags.OrdRejReason, OrdRejReasonValues.UnsupportedOrderCharacteristic)
                .addText(FIX44Tags.Text, "tag " + tag + " or its value is not supported");
        sendWithCopies(session, order, report);
    }

    void sendStatus(FixSession session, FixOrder order, String routing, @Nullable CharSequence statusRequestId) {
        FieldWriter report = beginReport(order, ExecTypeValues.OrderStatus)
                .setRouting(routing)
                .addText(FIX44Tags.ExecID, STATUS_EXEC_ID);
        if (statusRequestId != null) {
            report.addText(FIX44Tags.OrdStatusReqID, statusRequestId);
        }
        if (order.orderId == FixOrder.NO_ORDER_ID) {
            addRejectReason(report, Reason.UNKNOWN_ORDER, null);
        }
        sender.send(session, FIX44MsgTypes.ExecutionReport, report);
    }

    void sendCancelReject(
            FixSession session,
            @Nullable FixOrder order,
            ClOrdId clOrdId,
            ClOrdId origClOrdId,
            boolean isReplace,
            Reason reason) {
        sendCancelReject(session, order, clOrdId, origClOrdId, isReplace, reason, /* text= */ null);
    }

    /** {@code text} replaces the reason's code. */
    void sendCancelReject(
            FixSession session,
            @Nullable FixOrder order,
            ClOrdId clOrdId,
            ClOrdId origClOrdId,
            boolean isReplace,
            Reason reason,
            @Nullable String text) {
        int rejectReason = switch (reason) {
            case UNKNOWN_ORDER -> order == null ? CxlRejReasonValues.UnknownOrder : CxlRejReasonValues.TooLateToCancel;
            case DUPLICATE_ORDER_ID -> CxlRejReasonValues.DuplicateClOrdID;
            default -> CxlRejReasonValues.Other;
        };
        FieldWriter reject = sender.beginBody()
                .setRouting(clOrdId.routing)
                .addText(FIX44Tags.OrderID, order == null ? NO_ID : formatOrderId(order))
                .addText(FIX44Tags.ClOrdID, clOrdId)
                .addText(FIX44Tags.OrigClOrdID, origClOrdId)
                .addChar(FIX44Tags.OrdStatus, order == null ? OrdStatusValues.Rejected : order.status)
                .addChar(
                        FIX44Tags.CxlRejResponseTo,
                        isReplace
                                ? CxlRejResponseToValues.OrderCancelReplaceRequest
                                : CxlRejResponseToValues.OrderCancelRequest)
                .addInteger(FIX44Tags.CxlRejReason, rejectReason)
                .addText(FIX44Tags.Text, text != null ? text : getCode(reason));
        sender.send(session, FIX44MsgTypes.OrderCancelReject, reject);
    }

    /** {@code text} replaces the reason's code. */
    void sendMassCancelReport(FixSession session, FixSession.MassCancel request, Reason reason, @Nullable String text) {
        FieldWriter report = sender.beginBody()
                .setRouting(request.routing())
                .addText(FIX44Tags.ClOrdID, request.clOrdId())
                .addText(FIX44Tags.OrderID, createLocalId())
                .addChar(FIX44Tags.MassCancelRequestType, request.type())
                .addChar(
                        FIX44Tags.MassCancelResponse,
                        reason == Reason.NONE ? request.type() : MassCancelResponseValues.CancelRequestRejected);
        if (reason != Reason.NONE) {
            // The stock dictionary makes this field one character, so engines would reject its value 99 (other).
            report.addText(
                    FIX44Tags.MassCancelRejectReason,
                    reason == Reason.UNKNOWN_CONTRACT
                            ? MassCancelRejectReasonValues.InvalidOrUnknownSecurity
                            : MassCancelRejectReasonValues.MassCancelNotSupported);
            report.addText(FIX44Tags.Text, text != null ? text : getCode(reason));
        }
        sender.send(session, FIX44MsgTypes.OrderMassCancelReport, report);
    }

    /** Returns the reason's code with the figures of the limit, or null if the event has none or the session has not asked for warnings. */
    @Nullable
    String describeExcess(FixSession session, AccountEventDecoder event) {
        if (!session.receivesWarnings || !LimitExcess.hasFigures(event.eventType(), event.reason())) {
            return null;
        }
        LimitExcess excess = LimitExcess.create(event.reason(), event.tradeId(), event.amount());
        boolean isUseHidden =
                LimitExcess.isShared(event.reason()) && lookup.getUsers().findAccounts(session.userId) != null;
        return getCode(event.reason()) + (excess.used() == null || isUseHidden ? "" : " used=" + excess.used())
                + " needed=" + excess.needed();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(localIdCount);
    }

    public void readSnapshot(DataInput input) throws IOException {
        localIdCount = input.readLong();
    }

    /** The member's drop copies get no account event for {@code report}. */
    private void sendWithCopies(FixSession session, FixOrder order, FieldWriter report) {
        sender.send(session, FIX44MsgTypes.ExecutionReport, report);
        markCopy(report);
        for (FixSession other : sessions.getSessions(session.member)) {
            if (other.isDropCopy && (other.userId == session.userId || hasAccount(other, order.account))) {
                sender.send(other, FIX44MsgTypes.ExecutionReport, report);
            }
        }
    }

    private void addTrader(FieldWriter report, int userId) {
        String name = lookup.getUsers().findName(userId);
        if (name != null) {
            report.addInteger(FIX44Tags.NoPartyIDs, 1)
                    .addText(FIX44Tags.PartyID, name)
                    .addChar(FIX44Tags.PartyIDSource, PartyIDSourceValues.Proprietary)
                    .addInteger(FIX44Tags.PartyRole, PartyRoleValues.ExecutingTrader);
        }
    }

    /** A user with all of its member's accounts also gets the rejects that name no valid one. */
    private boolean hasAccount(FixSession session, String accountName) {
        int account = lookup.getReferenceData().findAccount(accountName);
        return account == ReferenceData.NOT_FOUND
                ? lookup.getUsers().findAccounts(session.userId) == null
                : lookup.getUsers().hasAccount(session.userId, account);
    }

    /** The routing fields are those of another session. */
    private static void markCopy(FieldWriter report) {
        report.setRouting(RoutingFields.NONE).addChar(FIX44Tags.CopyMsgIndicator, 'Y');
    }

    private FieldWriter beginReport(FixOrder order, char execType) {
        return beginReport(order, order.clOrdId, execType);
    }

    private FieldWriter beginReport(FixOrder order, @Nullable ClOrdId clOrdId, char execType) {
        FieldWriter report = sender.beginBody()
                .addText(FIX44Tags.OrderID, formatOrderId(order))
                .addChar(FIX44Tags.ExecType, execType)
                .addChar(FIX44Tags.OrdStatus, order.status)
                .addText(FIX44Tags.Symbol, order.symbol)
                .addChar(FIX44Tags.Side, order.side)
                .addInteger(FIX44Tags.LeavesQty, order.getLeavesQuantity())
                .addInteger(FIX44Tags.CumQty, order.filledQuantity)
                .addPrice(FIX44Tags.AvgPx, order.averagePrice)
                .addTimestamp(FIX44Tags.TransactTime, sender.getWallTimeMs());
        if (clOrdId != null) {
            report.setRouting(clOrdId.routing).addText(FIX44Tags.ClOrdID, clOrdId);
        }
        // An unknown or unsupported order has neither an account nor terms.
        if (!order.account.isEmpty()) {
            report.addText(FIX44Tags.Account, order.account).addInteger(FIX44Tags.OrderQty, order.quantity);
            if (order.price == Messages.NO_PRICE) {
                report.addChar(FIX44Tags.OrdType, OrdTypeValues.Market);
            } else {
                report.addChar(FIX44Tags.OrdType, OrdTypeValues.Limit).addPrice(FIX44Tags.Price, order.price);
            }
        }
        return report;
    }

    private CharSequence formatOrderId(FixOrder order) {
        return order.orderId == FixOrder.NO_ORDER_ID || order.account.isEmpty()
                ? NO_ID
                : formatId(order.account, order.orderId);
    }

    /** No account name contains '#', so the result is unique across the exchange. */
    public void skipLocalIds(long count) {
        localIdCount += count;
    }

    private CharSequence createLocalId() {
        idText.setLength(0);
        return idText.append('#').append(gateway).append(':').append(++localIdCount);
    }

    private CharSequence formatId(String account, long number) {
        idText.setLength(0);
        return idText.append(account).append(':').append(number);
    }

    private String getCode(Reason reason) {
        return reasonCodes.computeIfAbsent(reason, Codes::getCode);
    }

    private static char getExecType(AccountEventDecoder event) {
        return switch (event.eventType()) {
            case ACCEPTED -> ExecTypeValues.New;
            case REPLACED -> ExecTypeValues.Replaced;
            case FILLED -> event.reason() == Reason.TRADE_BUSTED ? ExecTypeValues.TradeCancel : ExecTypeValues.Trade;
            case CANCELLED -> event.reason() == Reason.EXPIRED ? ExecTypeValues.Expired : ExecTypeValues.Canceled;
            default -> ExecTypeValues.Rejected;
        };
    }

    private void addRejectReason(FieldWriter report, Reason reason, @Nullable String text) {
        int rejectReason = switch (reason) {
            case UNKNOWN_CONTRACT -> OrdRejReasonValues.UnknownSymbol;
            case UNKNOWN_ACCOUNT -> OrdRejReasonValues.UnknownAccount;
            case UNKNOWN_ORDER -> OrdRejReasonValues.UnknownOrder;
            case DUPLICATE_ORDER_ID -> OrdRejReasonValues.DuplicateOrder;
            case INVALID_QUANTITY -> OrdRejReasonValues.IncorrectQuantity;
            case HALTED -> OrdRejReasonValues.ExchangeClosed;
            case PRICE_LIMIT,
                    MAX_ORDER_SIZE,
                    KILL_SWITCH,
                    INSUFFICIENT_POSITION,
                    ACCOUNT_CREDIT_LIMIT,
                    ACCOUNT_POSITION_LIMIT,
                    ACCOUNT_ORDER_SIZE,
                    PRODUCT_NOT_ALLOWED,
                    CLOSE_ONLY,
                    PRICE_BAND,
                    MAX_ORDER_VALUE,
                    RATE_LIMIT,
                    MEMBER_POSITION_LIMIT,
                    GROUP_POSITION_LIMIT,
                    MARGIN_CALL,
                    INSUFFICIENT_FUNDS,
                    CREDIT_UNAVAILABLE -> OrdRejReasonValues.OrderExceedsLimit;
            default -> OrdRejReasonValues.Other;
        };
        report.addInteger(FIX44Tags.OrdRejReason, rejectReason)
                .addText(FIX44Tags.Text, text != null ? text : getCode(reason));
    }
}
