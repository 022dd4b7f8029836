package io.tidemark.gateway.cancel;

import io.tidemark.gateway.check.ParkedRequests;
import io.tidemark.gateway.lifecycle.EventWriter;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.order.UnconfirmedRequests;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.Reason;
import java.util.Map;

/** Cancels single orders, and those of disconnected clients. A cancel needs neither credit nor a lease, and never waits in a queue. */
public final class Cancellations {

    private final CancelScan scan;
    private final OrderTable orders;
    private final UnconfirmedRequests pendingRequests;
    private final ParkedRequests parkedRequests;
    private final OrderLifecycle lifecycle;
    private final EventWriter events;

    public Cancellations(
            CancelScan scan,
            OrderTable orders,
            UnconfirmedRequests pendingRequests,
            ParkedRequests parkedRequests,
            OrderLifecycle lifecycle,
            EventWriter events) {
        this.scan = scan;
        this.orders = orders;
        this.pendingRequests = pendingRequests;
        this.parkedRequests = parkedRequests;
        this.lifecycle = lifecycle;
        this.events = events;
    }

    public void cancelOrder(AccountState account, long orderId, long requestId, short userNumber) {
        boolean isCancellable = DeskOrderIds.isCancellable(orderId, Reason.CANCEL_REQUESTED);
        if (isCancellable) {
            parkedRequests.rejectOrder(account, orderId, Reason.CANCEL_REQUESTED);
        }
        Order order = orders.findOrder(account.index, orderId);
        if (order == null) {
            events.emitCancelRejected(account, orderId, null, requestId, userNumber, Reason.UNKNOWN_ORDER);
        } else if (isCancellable && !order.isBeingCancelled()) {
            order.cancelRequestId = requestId;
            order.cancelUserNumber = userNumber;
            lifecycle.requestRemoval(order, Reason.CANCEL_REQUESTED);
        } else if (pendingRequests.hasLateCapacity(order)) {
            pendingRequests.appendRequest(
                    order, UnconfirmedRequest.Kind.LATE_CANCEL, requestId, userNumber, 0, Messages.NO_PRICE);
        } else {
            events.emitCancelRejected(account, orderId, order, requestId, userNumber, Reason.CANCEL_REQUESTED);
        }
    }

    void rejectParkedRequests(long disconnectedClientId) {
        parkedRequests.rejectMatchingRequests(
                (account, request) -> request.clientId == disconnectedClientId, Reason.DISCONNECTED);
    }

    /** Has the engines cancel the client's present orders too if they lose this gateway. */
    void enableCancelOnDisconnect(long clientId) {
        scan.addEnablingClient(clientId);
    }

    /** Cancels the orders that each client entered, if their keys are below that client's bound. */
    void cancelDisconnectedClients(Map<Long, Long> keyBoundsByClient) {
        scan.addDisconnectedClients(keyBoundsByClient);
    }
}
