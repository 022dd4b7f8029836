package io.tidemark.gateway;

import io.tidemark.protocol.FixedMessage;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.RequestDeduplicator;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.ForwardedCancelEncoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import org.agrona.DirectBuffer;

/**
 * Sends a client's cancel to the engine while the gateway commits it. That is safe because a removal takes no credit and may
 * be repeated. The logged cancel follows in the channel, so nothing depends on the forwarded one. Changes no state.
 */
final class CancelForwarder {
    private final int gateway;
    private final RequestDeduplicator deduplicator;
    private final Contracts contracts;
    private final OrderTable orders;
    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final FixedMessage<ForwardedCancelEncoder> forwardedCancel;
    private MessageSink engines = (group, buffer, offset, length) -> {};

    CancelForwarder(int gateway, RequestDeduplicator deduplicator, Contracts contracts, OrderTable orders) {
        this.gateway = gateway;
        this.deduplicator = deduplicator;
        this.contracts = contracts;
        this.orders = orders;
        forwardedCancel = new FixedMessage<>(
                new ForwardedCancelEncoder(),
                (group, buffer, offset, length) -> engines.send(group, buffer, offset, length));
    }

    void forwardCancels(DirectBuffer buffer, int offset, int length, MessageSink peers) {
        if (Messages.getTemplateId(buffer, offset) != RequestBatchDecoder.TEMPLATE_ID) {
            return;
        }
        engines = peers;
        long requestId = Messages.wrapDecoder(batch, buffer, offset).firstRequestId();
        // A repeated cancel may have been rejected before its order existed.
        long firstNewRequestId = deduplicator.getNextRequestId(batch.clientId());
        int position = offset + Messages.getFixedLength(buffer, offset);
        for (; position < offset + length; position += Messages.getFixedLength(buffer, position), requestId++) {
            if (requestId >= firstNewRequestId
                    && Messages.getTemplateId(buffer, position) == CancelOrderDecoder.TEMPLATE_ID) {
                forwardCancel(Messages.wrapDecoder(cancel, buffer, position));
            }
        }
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
