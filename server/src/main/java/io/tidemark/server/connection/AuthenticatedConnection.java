package io.tidemark.server.connection;

import static io.tidemark.server.session.client.FrameChecks.wrapFrame;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AdminCallDecoder;
import io.tidemark.protocol.wire.DirectoryRequestDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.HandoverRequestDecoder;
import io.tidemark.protocol.wire.HeartbeatDecoder;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.TransferDecoder;
import io.tidemark.server.access.Authorization;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.admission.RateLimiter;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.ClientOutput;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.Identity;
import io.tidemark.server.session.client.LogonOptions;
import io.tidemark.server.session.client.ProtocolViolationException;
import io.tidemark.server.session.client.Session;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Serves the frames that follow a logon, and holds the connection's session while this node leads. */
final class AuthenticatedConnection implements Poller {
    private static final long HEARTBEAT_INTERVAL_NS =
            TimeUnit.MILLISECONDS.toNanos(SessionProtocol.LEADER_HEARTBEAT_INTERVAL_MS);

    /** A client that has not abandoned its connection is never silent for this long. */
    private static final long MAX_SILENCE_NS =
            2 * TimeUnit.MILLISECONDS.toNanos(SessionProtocol.CLIENT_HEARTBEAT_INTERVAL_MS);

    private static final int MAX_PENDING_CALLS = 16;

    // Every frame other than a request is charged to one budget, by the work that it causes.
    private static final int CONTROL_UNITS_PER_SECOND = 5_000;
    private static final int MEMBER_QUERY_UNITS = 25;
    private static final int OPEN_SESSION_UNITS = 50;
    private static final int DIRECTORY_UNITS = 250;

    private final ClientRegistry registry;
    private final RoleService service;
    private final StatusReporter statusReporter;
    private final ClientConnection parent;
    private final ClientOutput output;
    private final Identity identity;
    private final QueryBudget queryBudget;
    private final RateLimiter controlLimiter = new RateLimiter(CONTROL_UNITS_PER_SECOND);
    private final long logonTimeNs;
    private long lastFrameNs;
    private long silenceEndNs;
    private @Nullable Session session;
    private long sessionClientId;
    private long sessionTerm;
    private int pendingCallCount;
    private long observedFrameCount;
    private long nextHeartbeatNs;
    private boolean isStatusDue;
    private boolean isConfirmingLeadership;
    private volatile boolean isClosed;

    AuthenticatedConnection(
            ClientRegistry registry,
            RoleService service,
            StatusReporter statusReporter,
            ClientConnection parent,
            ClientOutput output,
            Identity identity,
            long logonTimeNs) {
        this.logonTimeNs = logonTimeNs;
        lastFrameNs = logonTimeNs;
        silenceEndNs = logonTimeNs;
        this.registry = registry;
        this.service = service;
        this.statusReporter = statusReporter;
        this.parent = parent;
        this.output = output;
        this.identity = identity;
        queryBudget = registry.getQueryBudget(identity);
    }

    /** Returns false if the frame must be offered again later. */
    boolean onFrame(int templateId, UnsafeBuffer buffer, int offset, int length, long nowNs)
            throws ProtocolViolationException {
        Authorization.checkFrame(identity.getPrimaryUser(), service.getRole(), templateId);
        silenceEndNs = nowNs - lastFrameNs > MAX_SILENCE_NS ? nowNs : silenceEndNs;
        lastFrameNs = nowNs;
        if (isConfirmingLeadership || (!output.canSend() && templateId != HeartbeatDecoder.TEMPLATE_ID)) {
            return false;
        }
        if (templateId == RequestBatchDecoder.TEMPLATE_ID || templateId == TransferDecoder.TEMPLATE_ID) {
            // Without a session the request has crossed the redirect, and the client will send it again.
            isStatusDue |= session == null;
            return session == null || session.onRequest(buffer, offset, length, nowNs);
        }
        boolean isMemberQuery = templateId == AdminCallDecoder.TEMPLATE_ID && identity.isMember();
        if (!controlLimiter.isAvailable(nowNs)
                || pendingCallCount == MAX_PENDING_CALLS
                || (isMemberQuery && !queryBudget.canStartQuery(nowNs))) {
            return false;
        }
        controlLimiter.charge(getControlUnits(templateId), nowNs);
        onControlFrame(templateId, buffer, offset, length);
        return true;
    }

    @Override
    public long poll(long nowNs) {
        if (isStatusDue && output.canSend()) {
            isStatusDue = false;
            if (session != null) {
                session.onHeartbeat();
            }
            statusReporter.sendStatus(output, identity);
        }
        long deadlineNs = Math.min(controlLimiter.getDeadlineNs(nowNs), queryBudget.getDeadlineNs(nowNs));
        if (session == null) {
            return deadlineNs;
        }
        deadlineNs = Math.min(deadlineNs, session.poll(nowNs));
        return Math.min(deadlineNs, scheduleHeartbeat(nowNs));
    }

    Identity getIdentity() {
        return identity;
    }

    long getQueuedEventBytes() {
        return session == null ? 0 : session.getQueuedByteCount();
    }

    boolean hasSession(long clientId) {
        return session != null && sessionClientId == clientId;
    }

    /** Returns whether this connection's frames may have been sent before its client opened {@code other} in its place. */
    boolean mayBeAbandonedFor(AuthenticatedConnection other) {
        return logonTimeNs < other.logonTimeNs && other.logonTimeNs < silenceEndNs;
    }

    /** A session ends with its term, because any suffix of its requests may have been lost. */
    void onStatusChange() {
        isStatusDue = true;
        output.requestPoll();
        if (!service.getReplica().isLeader() || service.getReplica().getTerm() != sessionTerm) {
            closeSession(false);
        }
    }

    void onSessionReplaced() {
        closeSession(false);
        parent.closeWithError(ErrorCode.SESSION_REPLACED, "another connection has opened a session with this clientId");
    }

    void onAccessLost(ProtocolViolationException cause) {
        parent.closeWithError(cause.getErrorCode(), String.valueOf(cause.getMessage()));
    }

    /** The connection counts toward the limits until its calls have ended, which bounds the worker's queue. */
    void close() {
        isClosed = true;
        closeSession(true);
        if (pendingCallCount == 0) {
            registry.removeConnection(this);
        }
    }

    private int getControlUnits(int templateId) {
        return switch (templateId) {
            case OpenSessionDecoder.TEMPLATE_ID -> OPEN_SESSION_UNITS;
            case DirectoryRequestDecoder.TEMPLATE_ID -> DIRECTORY_UNITS;
            case AdminCallDecoder.TEMPLATE_ID -> identity.isMember() ? MEMBER_QUERY_UNITS : 1;
            default -> 1;
        };
    }

    private void onControlFrame(int templateId, DirectBuffer buffer, int offset, int length)
            throws ProtocolViolationException {
        switch (templateId) {
            case HeartbeatDecoder.TEMPLATE_ID -> {
                wrapFrame(new HeartbeatDecoder(), buffer, offset, length);
                isStatusDue = true;
            }
            case OpenSessionDecoder.TEMPLATE_ID -> onOpenSession(LogonOptions.parse(buffer, offset, length));
            case DirectoryRequestDecoder.TEMPLATE_ID -> {
                var request = wrapFrame(new DirectoryRequestDecoder(), buffer, offset, length);
                pendingCallCount++;
                registry.encodeDirectory(
                        identity, request.omitAccountsRaw() == Flag.TRUE.value(), () -> isClosed, this::finishCall);
            }
            case AdminCallDecoder.TEMPLATE_ID -> onAdminCall(buffer, offset, length);
            case HandoverRequestDecoder.TEMPLATE_ID -> {
                wrapFrame(new HandoverRequestDecoder(), buffer, offset, length);
                service.getReplica().startHandover();
                isStatusDue = true;
            }
            default ->
                throw Invariant.createViolation("a permitted frame has a handler, unlike templateId " + templateId);
        }
    }

    private void onAdminCall(DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        AdminCallDecoder call = FrameChecks.wrapMessage(new AdminCallDecoder(), buffer, offset, length);
        FrameChecks.checkVariableField("the request", call, offset + length);
        byte[] json = new byte[call.requestLength()];
        call.getRequest(json, 0, json.length);
        FrameChecks.checkFrameEnd(call, offset + length);
        pendingCallCount++;
        parent.addPendingCallBytes(length);
        queryBudget.startQuery();
        Runnable slotRelease = () -> {
            queryBudget.finishQuery();
            parent.addPendingCallBytes(-length);
            releaseCallSlot();
        };
        registry.startAdminCall(identity, call.correlationId(), json, slotRelease, this::sendReply);
    }

    private void finishCall(byte[] reply) {
        releaseCallSlot();
        sendReply(reply);
    }

    private void releaseCallSlot() {
        pendingCallCount--;
        if (isClosed) {
            close();
        }
    }

    private void sendReply(byte[] reply) {
        if (!isClosed) {
            output.sendReply(reply);
        }
    }

    private void onOpenSession(LogonOptions options) {
        if (isAheadOfNode(options)) {
            // The barrier tells whether the client is wrong, or this node has been deposed without knowing.
            isConfirmingLeadership = service.getReplica().addReadBarrier(isCurrent -> openSession(options, isCurrent));
            isStatusDue |= !isConfirmingLeadership;
        } else {
            openSession(options, service.getReplica().isLeader());
        }
    }

    private void openSession(LogonOptions options, boolean isLeader) {
        isConfirmingLeadership = false;
        output.requestPoll();
        if (isClosed || !isLeader) {
            isStatusDue = true;
            return;
        }
        try {
            if (isAheadOfNode(options)) {
                throw ProtocolViolationException.createMalformed("resumePosition " + options.resumePosition()
                        + " is beyond the gateway's event position " + service.getEventPosition());
            }
            closeSession(options.clientId() != sessionClientId);
            registry.replaceSession(options.clientId(), this);
            session = service.openSession(new Client(identity, options, output));
            sessionClientId = options.clientId();
            sessionTerm = service.getReplica().getTerm();
        } catch (ProtocolViolationException e) {
            parent.closeWithError(e.getErrorCode(), String.valueOf(e.getMessage()));
        }
    }

    private boolean isAheadOfNode(LogonOptions options) {
        return service.getRole() == Role.GATEWAY && options.resumePosition() > service.getEventPosition();
    }

    private void closeSession(boolean isDisconnect) {
        if (session != null) {
            session.close(isDisconnect);
            session = null;
        }
    }

    private long scheduleHeartbeat(long nowNs) {
        boolean hasSent = output.getSentFrameCount() != observedFrameCount;
        observedFrameCount = output.getSentFrameCount();
        if (hasSent || !output.canSend()) {
            nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
        }
        isStatusDue |= nowNs >= nextHeartbeatNs;
        return nextHeartbeatNs;
    }
}
