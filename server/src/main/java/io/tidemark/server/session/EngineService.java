package io.tidemark.server.session;

import io.tidemark.engine.Engine;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.LoggedActorEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.SetMarkDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.Replica;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.MessageShape;
import io.tidemark.server.session.client.ProtocolViolationException;
import io.tidemark.server.session.client.Session;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** An engine, whose sessions carry operators' marks. */
final class EngineService extends RoleService {

    /** Version 1 ends before {@code allowOutsideLimits}. */
    private static final MessageShape SET_MARK = new MessageShape(
            new SetMarkDecoder(),
            SetMarkDecoder.allowOutsideLimitsEncodingOffset(),
            SetMarkDecoder.allowOutsideLimitsSinceVersion());

    private final Replica<Engine> replica;

    EngineService(ServiceContext context) {
        super(context);
        replica = context.openReplica(outbox -> new Engine(
                context.getIndexInRole(),
                context.layout(),
                context.exchange(),
                context.opening(),
                context.policy(),
                outbox,
                this::routeRequestResult));
    }

    @Override
    public Replica<Engine> getReplica() {
        return replica;
    }

    @Override
    public ReferenceData getReferenceData() {
        return replica.getStateMachine().getReferenceData();
    }

    @Override
    public GroupView getView() {
        return replica.getStateMachine();
    }

    @Override
    public Session openSession(Client client) {
        MarkSession session = new MarkSession(client);

        client.output()
                .sendSessionOpened(
                        session.getNextRequestId(), 0, replica.getStateMachine().getClientEvictionCount());
        return session;
    }

    @Override
    @Nullable
    Reason findResult(long clientId, long requestId) {
        return replica.getStateMachine().findResult(clientId, requestId);
    }

    private CommandGate openGate(Principal sender) {
        byte[] actor = Messages.encode(new LoggedActorEncoder(), command -> command.actor(sender.name()));
        return (buffer, offset, length, requestCount, flags, nowNs) ->
                replica.submit(new UnsafeBuffer(actor), 0, actor.length) && replica.submit(buffer, offset, length);
    }

    private Reason checkMark(UnsafeBuffer buffer, int offset, int length) throws ProtocolViolationException {
        int templateId = FrameChecks.readTemplateId(buffer, offset, length);
        if (templateId != SetMarkDecoder.TEMPLATE_ID) {
            throw ProtocolViolationException.createUnexpected(
                    "templateId " + templateId + " is not a request to an engine");
        }
        SET_MARK.checkMessage(buffer, offset, length);
        return Reason.NONE;
    }

    private final class MarkSession implements Session {
        private final long clientId;
        private final BatchIntake intake;

        MarkSession(Client client) {
            clientId = client.options().clientId();
            intake = new BatchIntake(
                    EngineService.this,
                    client,
                    openGate(client.identity().getPrimaryPrincipal()),
                    this::getNextRequestId,
                    EngineService.this::checkMark);
        }

        @Override
        public boolean onRequest(UnsafeBuffer buffer, int offset, int length, long nowNs)
                throws ProtocolViolationException {
            return intake.offerBatch(buffer, offset, length, nowNs);
        }

        @Override
        public long poll(long nowNs) {
            return intake.poll(nowNs);
        }

        @Override
        public void close(boolean isDisconnect) {
            intake.close();
        }

        private long getNextRequestId() {
            return replica.getStateMachine().getNextRequestId(clientId);
        }
    }
}
