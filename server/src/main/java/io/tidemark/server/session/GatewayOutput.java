package io.tidemark.server.session;

import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.server.events.EventRing;
import org.agrona.DirectBuffer;

/** Passes a gateway's events and results on to its clients. */
final class GatewayOutput implements GatewayListener {

    private final GatewayService service;
    private final EventRing ring;

    GatewayOutput(GatewayService service, EventRing ring) {
        this.service = service;
        this.ring = ring;
    }

    @Override
    public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        ring.appendEvent(position, member, buffer, offset, length);
        if ((ring.getEndPosition() & (ring.getCapacity() / 2 - 1)) == 0) {
            service.getEventStream().saveUnsentEvents();
        }
    }

    @Override
    public void onMoveNotice(long position, int member, DirectBuffer buffer, int offset, int length) {
        onAccountEvent(position, member, buffer, offset, length);
    }

    @Override
    public void onRequestResult(long clientId, long requestId, Reason reason) {
        service.routeRequestResult(clientId, requestId, reason);
    }

    @Override
    public ConnectionListener getFixConnection(long connectionId) {
        return service.getFixConnection(connectionId);
    }
}
