package io.tidemark.server.session;

import io.tidemark.gateway.GatewayListener;
import io.tidemark.gateway.fix.ConnectionListener;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.SpeculationListener;
import io.tidemark.server.events.EventRing;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Passes a gateway's events and results on to its clients, but withholds those of an uncommitted entry. */
final class GatewayOutput implements GatewayListener, SpeculationListener {
    private record Result(int member, long clientId, long requestId, Reason reason) {}

    private final GatewayService service;
    private final EventRing ring;
    private final List<Result> withheldResults = new ArrayList<>();

    GatewayOutput(GatewayService service, EventRing ring) {
        this.service = service;
        this.ring = ring;
    }

    @Override
    public void onAccountEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        ring.appendEvent(position, member, buffer, offset, length);
    }

    @Override
    public void onRequestResult(long clientId, long requestId, Reason reason) {
        int member = service.getGateway().getClientOwner(clientId);
        if (service.getReplica().isSpeculative()) {
            withheldResults.add(new Result(member, clientId, requestId, reason));
        } else {
            service.routeRequestResult(member, clientId, requestId, reason);
        }
    }

    @Override
    public ConnectionListener getFixConnection(long connectionId) {
        return service.getFixConnection(connectionId);
    }

    @Override
    public void onSpeculationStarted() {
        ring.withholdEvents(service.getGateway().getEventPosition());
    }

    @Override
    public void onSpeculationCommitted() {
        ring.releaseWithheldEvents();
        for (int i = 0; i < withheldResults.size(); i++) {
            Result result = withheldResults.get(i);
            service.routeRequestResult(result.member(), result.clientId(), result.requestId(), result.reason());
        }
        withheldResults.clear();
    }

    @Override
    public void onSpeculationDiscarded() {
        ring.discardWithheldEvents();
        withheldResults.clear();
    }
}
