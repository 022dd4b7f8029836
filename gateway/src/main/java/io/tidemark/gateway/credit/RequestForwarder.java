package io.tidemark.gateway.credit;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.request.RequestDeduplicator;
import io.tidemark.protocol.wire.AdmissionVerdictDecoder;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.ForwardedCancelEncoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.ReservationRequestEncoder;
import org.agrona.DirectBuffer;

/**
 * Tells the engines of requests while the gateway commits them: it forwards cancels, and asks for the lots of orders that will
 * miss their slices. The logged request follows in the channel, so nothing depends on these commands. Changes no replicated state.
 */
public final class RequestForwarder {
    private final int gateway;
    private final RequestDeduplicator deduplicator;
    private final Contracts contracts;
    private final OrderTable orders;
    private final Holder holder;
    private final MissPredictor missPredictor;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final FixedMessage<ReservationRequestEncoder> reservationRequest;
    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final FixedMessage<ForwardedCancelEncoder> forwardedCancel;
    private final AdmissionVerdictDecoder verdict = new AdmissionVerdictDecoder();
    private MessageSink engines = (group, buffer, offset, length) -> {};

    /** Whether the latest submitted verdict names an overloaded group. Orders that may be rejected then reserve nothing. */
    private boolean isShedding;

    public RequestForwarder(
            int gateway,
            RequestDeduplicator deduplicator,
            Contracts contracts,
            OrderTable orders,
            Holder holder,
            MissPredictor missPredictor) {
        this.gateway = gateway;
        this.deduplicator = deduplicator;
        this.contracts = contracts;
        this.orders = orders;
        this.holder = holder;
        this.missPredictor = missPredictor;
        MessageSink sink = (group, buffer, offset, length) -> engines.send(group, buffer, offset, length);
        forwardedCancel = new FixedMessage<>(new ForwardedCancelEncoder(), sink);
        reservationRequest = new FixedMessage<>(new ReservationRequestEncoder(), sink);
    }

    public void onLeaderChange() {
        isShedding = false;
    }

    public void forwardRequests(DirectBuffer buffer, int offset, int length, MessageSink peers) {
        if (Messages.getTemplateId(buffer, offset) == AdmissionVerdictDecoder.TEMPLATE_ID) {
            isShedding = Messages.wrapDecoder(verdict, buffer, offset)
                            .overloadedGroups()
                            .count()
                    > 0;
        }
        if (Messages.getTemplateId(buffer, offset) != RequestBatchDecoder.TEMPLATE_ID) {
            return;
        }
        engines = peers;
        long requestId = Messages.wrapDecoder(batch, buffer, offset).firstRequestId();
        // A repeated cancel may have been rejected before its order existed.
        long firstNewRequestId = deduplicator.getNextRequestId(batch.clientId());
        int position = offset + Messages.getFixedLength(buffer, offset);
        for (; position < offset + length; position += Messages.getFixedLength(buffer, position), requestId++) {
            if (requestId < firstNewRequestId) {
                continue;
            }
            int templateId = Messages.getTemplateId(buffer, position);
            if (templateId == CancelOrderDecoder.TEMPLATE_ID) {
                forwardCancel(Messages.wrapDecoder(cancel, buffer, position));
            } else if (templateId == NewOrderDecoder.TEMPLATE_ID
                    && !isShedding
                    && requestId > 0
                    && missPredictor.predictMiss(Messages.wrapDecoder(newOrder, buffer, position))) {
                requestReservation(requestId, newOrder);
            }
        }
    }

    private void requestReservation(long requestId, NewOrderDecoder order) {
        reservationRequest
                .getEncoder()
                .requestId(requestId)
                .epoch(holder.getEpoch())
                .account(order.account())
                .contract(order.contract())
                .quantity((int) order.quantity())
                .side(order.side())
                .gateway(gateway);
        reservationRequest.sendTo(contracts.getEngineGroup(order.contract()));
    }

    /** An order that awaits a response of its engine keeps the order of its requests. */
    private void forwardCancel(CancelOrderDecoder request) {
        Order order = orders.findOrder(request.account(), request.orderId());
        if (order != null && !order.isBeingCancelled() && !order.isUndecided && order.firstPending == null) {
            forwardedCancel.getEncoder().orderKey(order.key).gateway(gateway);
            forwardedCancel.sendTo(contracts.getEngineGroup(order.contract));
        }
    }
}
