package io.tidemark.server.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.net.FrameHandler;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.LogonDecoder;
import io.tidemark.protocol.wire.ProtocolErrorEncoder;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.client.ClientOutput;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The life cycle of one client's connection: logon, back pressure, the idle timeout and protocol errors. */
public final class ClientConnection implements FrameHandler, Poller {
    /** Leaves room for the envelope of the longest {@code AdminCall}. */
    private static final int MAX_OPERATOR_FRAME_LENGTH = AdminCodec.MAX_REQUEST_LENGTH + 1_000;

    private static final int MAX_DESK_FRAME_LENGTH = 1_001_000;

    /** How long the socket stays open after a {@code ProtocolError}, so that a reset does not overtake it. */
    private static final long LINGER_NS = MILLISECONDS.toNanos(200);

    private final ClientRegistry registry;
    private final ClientOutput output;
    private final String remoteAddress;
    private final NanoClock clock;
    private final long idleTimeoutNs;
    private @Nullable AuthenticatedConnection authenticated;
    private @Nullable CompletableFuture<Boolean> confirmation;
    private long lastActiveNs;
    private long closeTimeNs = NO_DEADLINE;
    private long progressCount;
    private long pendingCallBytes;
    private boolean isBlocked;

    ClientConnection(
            ClientRegistry registry, FrameSink sink, Runnable pollRequester, String remoteAddress, NanoClock clock) {
        this.registry = registry;
        this.output = new ClientOutput(sink, pollRequester);
        this.remoteAddress = remoteAddress;
        this.clock = clock;
        idleTimeoutNs = MILLISECONDS.toNanos(registry.getIdleTimeoutMs());
    }

    @Override
    public boolean onFrame(UnsafeBuffer buffer, int offset, int length) {
        registry.closeRevokedConnections();
        if (isClosing()) {
            return true;
        }
        long nowNs = clock.nanoTime();
        try {
            isBlocked = !handleFrame(buffer, offset, length, nowNs);
        } catch (ProtocolViolationException e) {
            closeWithError(e.getErrorCode(), String.valueOf(e.getMessage()));
        }
        // A client that waits for the node is active. One that has stopped reading its responses is not.
        if (!isBlocked || output.canSend()) {
            lastActiveNs = nowNs;
        }
        progressCount += isBlocked ? 0 : 1;
        output.requestPoll();
        return !isBlocked;
    }

    @Override
    public long poll(long nowNs) {
        output.sendQueuedReplies();
        if (authenticated != null && nowNs - lastActiveNs >= idleTimeoutNs) {
            closeWithError(
                    ErrorCode.IDLE_TIMEOUT, "the client was inactive for " + registry.getIdleTimeoutMs() + " ms");
        }
        return authenticated == null ? closeTimeNs : Math.min(lastActiveNs + idleTimeoutNs, authenticated.poll(nowNs));
    }

    /** Returns whether the last frame was refused, and must be offered again after each poll. */
    public boolean isBlocked() {
        return isBlocked;
    }

    /** Returns how often a frame has been handled. */
    public long getProgressCount() {
        return progressCount;
    }

    public boolean isLoggedOn() {
        return authenticated != null;
    }

    public int getMaxFrameLength() {
        return authenticated == null
                ? SessionProtocol.MAX_REQUEST_FRAME_LENGTH
                : switch (authenticated.getIdentity().getPrimaryUser().role()) {
                    case OPERATOR -> MAX_OPERATOR_FRAME_LENGTH;
                    case READ_ONLY, RISK, PRICE_FEED -> MAX_DESK_FRAME_LENGTH;
                    case MEMBER, TRADER, VIEWER -> SessionProtocol.MAX_REQUEST_FRAME_LENGTH;
                };
    }

    /** Returns the user to whom the connection is charged, or null unless it is logged on. */
    public @Nullable Principal findUser() {
        return authenticated == null ? null : authenticated.getIdentity().getPrimaryPrincipal();
    }

    /** Returns the heap that unanswered calls, queued replies and regenerated events take. */
    public long getRetainedBytes() {
        return InputBudget.BYTES_PER_REQUEST_BYTE * pendingCallBytes
                + output.getQueuedByteCount()
                + (authenticated == null ? 0 : authenticated.getQueuedEventBytes());
    }

    /** A call continues after its connection has closed. */
    public boolean hasPendingCalls() {
        return pendingCallBytes > 0;
    }

    void addPendingCallBytes(long byteCount) {
        pendingCallBytes += byteCount;
        output.requestPoll();
    }

    public boolean isClosing() {
        return closeTimeNs != NO_DEADLINE;
    }

    /** Returns whether the owner must now close the socket. */
    public boolean isCloseDue(long nowNs) {
        return nowNs >= closeTimeNs;
    }

    /** Sends a {@code ProtocolError}, and ignores all further frames. Only the first call has an effect. */
    public void closeWithError(ErrorCode errorCode, String message) {
        closeWithError(errorCode, message, /* alternateSeeds= */ "");
    }

    private void closeWithError(ErrorCode errorCode, String message, String alternateSeeds) {
        if (!isClosing()) {
            onDisconnected();
            registry.recordProtocolError(remoteAddress, message);
            output.sendReply(Messages.encode(
                    new ProtocolErrorEncoder(),
                    error -> error.errorCode(errorCode).text(message).alternateSeeds(alternateSeeds)));
        }
    }

    public void onDisconnected() {
        closeTimeNs = Math.min(closeTimeNs, clock.nanoTime() + LINGER_NS);
        isBlocked = false;
        if (authenticated != null) {
            authenticated.close();
            authenticated = null;
        }
    }

    private boolean handleFrame(UnsafeBuffer buffer, int offset, int length, long nowNs)
            throws ProtocolViolationException {
        int templateId = FrameChecks.readTemplateId(buffer, offset, length);
        if (authenticated != null) {
            return authenticated.onFrame(templateId, buffer, offset, length, nowNs);
        }
        if (templateId != LogonDecoder.TEMPLATE_ID) {
            throw ProtocolViolationException.createUnexpected(
                    "the first frame must be a Logon, but its templateId is " + templateId);
        }
        if (confirmation == null) {
            confirmation = registry.confirmState(LogonParser.parseTokens(buffer, offset, length));
        }
        if (!confirmation.isDone()) {
            return false;
        }
        if (!confirmation.join()) {
            // Released clients know no other code after which they connect again later.
            closeWithError(
                    ErrorCode.LIMIT_EXCEEDED,
                    Authenticator.UNCONFIRMED_MESSAGE,
                    registry.formatAlternateSeeds(LogonParser.parseTokens(buffer, offset, length)));
            return true;
        }
        authenticated = registry.logOn(this, output, LogonParser.parseTokens(buffer, offset, length));
        return true;
    }
}
