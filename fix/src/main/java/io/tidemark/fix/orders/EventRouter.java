package io.tidemark.fix.orders;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import io.tidemark.fix.state.ClOrdId;
import io.tidemark.fix.state.FixOrder;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns each account event into reports for the session that entered the order and for the member's drop copies, if their users have the account. */
public final class EventRouter {
    private final GatewayLookup lookup;
    private final AccountNames accountNames;
    private final Reports reports;
    private final FixOrder binaryOrder = new FixOrder();

    /** Of the current event, if it answers a cancel or a replace of a FIX session. */
    private @Nullable ClOrdId origClOrdId;

    public EventRouter(GatewayLookup lookup, AccountNames accountNames, Reports reports) {
        this.lookup = lookup;
        this.accountNames = accountNames;
        this.reports = reports;
    }

    public void routeEvent(List<FixSession> memberSessions, AccountEventDecoder event) {
        boolean isReplaceReject = event.eventType() == EventType.REPLACE_REJECTED;
        if (isReplaceReject || event.eventType() == EventType.CANCEL_REJECTED) {
            for (int index = 0; index < memberSessions.size() && event.requestId() < 0; index++) {
                reportCancelReject(memberSessions.get(index), event, isReplaceReject);
            }
            return;
        }
        if (event.requestId() == 0 && DeskOrderIds.isDeskOrder(event.orderId())) {
            reportDeskOrder(memberSessions, event);
            return;
        }
        FixOrder order = null;
        origClOrdId = null;
        for (int index = 0; index < memberSessions.size() && order == null && event.orderId() < 0; index++) {
            order = reportToOwner(memberSessions.get(index), event);
        }
        for (int index = 0; index < memberSessions.size(); index++) {
            if (memberSessions.get(index).isDropCopy && hasAccount(memberSessions.get(index), event)) {
                order = order != null ? order : describeBinaryOrder(event);
                reports.sendExecution(memberSessions.get(index), order, origClOrdId, event);
            }
        }
    }

    /** Every session whose user has the account gets the fill, unsolicited. A bust's order has no other report, because its fill is reported as a trade cancel. */
    private void reportDeskOrder(List<FixSession> memberSessions, AccountEventDecoder event) {
        boolean isFill = event.eventType() == EventType.FILLED;
        boolean isBust = DeskOrderIds.getKind(event.orderId()) == Reason.TRADE_BUSTED;
        FixOrder order = describeBinaryOrder(event);
        if (isBust) {
            order.side = order.side == SideValues.Buy ? SideValues.Sell : SideValues.Buy;
        }
        for (FixSession session : memberSessions) {
            if ((isFill || (session.isDropCopy && !isBust)) && hasAccount(session, event)) {
                reports.sendExecution(session, order, /* origClOrdId= */ null, event);
            }
        }
    }

    private void reportCancelReject(FixSession session, AccountEventDecoder event, boolean isReplace) {
        ClOrdId answeredId = session.orders.takeRequest(event.requestId());
        if (answeredId != null) {
            session.orders.retireId(answeredId);
            FixOrder order = answeredId.getOrder();
            reports.sendCancelReject(
                    session,
                    order,
                    answeredId,
                    order.getClOrdId(),
                    isReplace,
                    event.reason(),
                    reports.describeExcess(session, event));
        }
    }

    /** Returns the order with the event applied, or null if it is not one of the session's. */
    private @Nullable FixOrder reportToOwner(FixSession session, AccountEventDecoder event) {
        FixOrder order = session.orders.findLiveOrder(event.orderId());
        ClOrdId answeredId = session.orders.takeRequest(event.requestId());
        // A binary client's new order with the same negative id is rejected, which says nothing about this order.
        if (order == null || (answeredId == null && event.eventType() == EventType.REJECTED)) {
            return null;
        }
        if (answeredId != null && answeredId.requestId != order.orderId) {
            origClOrdId = order.getClOrdId();
            session.orders.retireId(origClOrdId);
            order.clOrdId = answeredId;
        }
        applyEvent(order, event);
        if (order.hasEnded()) {
            session.orders.retireOrder(order);
        }
        if (!session.isDropCopy && hasAccount(session, event)) {
            reports.sendExecution(session, order, origClOrdId, event);
        }
        return order;
    }

    private boolean hasAccount(FixSession session, AccountEventDecoder event) {
        return lookup.getUsers().hasAccount(session.userId, event.account());
    }

    private FixOrder describeBinaryOrder(AccountEventDecoder event) {
        ReferenceData referenceData = lookup.getReferenceData();
        FixOrder order = binaryOrder.reset(
                accountNames.getName(event.account()),
                event.contract() < 0
                        ? "[N/A]"
                        : referenceData.getContract(event.contract()).name(),
                event.side() == Side.BUY ? SideValues.Buy : SideValues.Sell);
        order.orderId = event.orderId();
        applyEvent(order, event);
        return order;
    }

    private void applyEvent(FixOrder order, AccountEventDecoder event) {
        boolean isRejected = event.eventType() == EventType.REJECTED;
        order.applyEvent(event, isRejected ? null : lookup.findOrder(event.account(), event.orderId()));
    }
}
