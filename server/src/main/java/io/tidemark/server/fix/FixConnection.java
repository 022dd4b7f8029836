package io.tidemark.server.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.gateway.fix.ConnectionListener;
import io.tidemark.gateway.fix.FieldWriter;
import io.tidemark.gateway.fix.FixLimits;
import io.tidemark.gateway.fix.MessageStore;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.FixInputEncoder;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.Setting;
import io.tidemark.server.session.AdmissionControl;
import io.tidemark.server.session.Authenticator;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.RateLimiter;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of one FIX connection, without the socket. It authenticates the Logon, submits each message to the
 * log, and sends what the replicated acceptor has stored for the session.
 */
public final class FixConnection implements ConnectionListener {
    private static final long TOKEN_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A FIX message takes a replica about as long as this many binary requests, and is charged as much. */
    private static final int REQUESTS_PER_MESSAGE = 8;

    private final long id;
    private final GatewayService service;
    private final Authenticator authenticator;
    private final MessageParser parser;
    private final RateLimiter rateLimiter;
    private final FixInputEncoder encoder = new FixInputEncoder();
    private final UnsafeBuffer command = new UnsafeBuffer(
            new byte
                    [Messages.HEADER_LENGTH
                            + FixInputEncoder.BLOCK_LENGTH
                            + FixInputEncoder.fieldsHeaderLength()
                            + FixLimits.MAX_MESSAGE_LENGTH]);

    private MessageFramer framer = new MessageFramer("TIDEMARK", "UNKNOWN");
    private @Nullable User user;
    private @Nullable SessionOutput sessionOutput;
    private final ByteBuffer output;
    private boolean hasSubmittedLogon;
    private int unappliedCount;
    private long nextTokenCheckNs;
    private boolean isClosing;

    private record User(int member, Principal principal, String token, AdmissionControl.Window window) {
        @Override
        public String toString() {
            return principal.name();
        }
    }

    /** The connection appends to {@code output}, from which its owner removes what the socket takes. */
    public FixConnection(
            long id, GatewayService service, Authenticator authenticator, MessageParser parser, ByteBuffer output) {
        this.id = id;
        this.service = service;
        this.authenticator = authenticator;
        this.parser = parser;
        this.output = output;
        rateLimiter = new RateLimiter(service.getTuning().getLong(Setting.MAX_REQUESTS_PER_SECOND));
    }

    boolean isAuthenticated() {
        return user != null;
    }

    /** Returns whether the socket is to close once the output is written. */
    public boolean isClosing() {
        return isClosing;
    }

    /** Returns whether the output must wait, because an uncommitted entry may have added the closing messages. */
    public boolean isOutputWithheld() {
        return isClosing && service.getReplica().isSpeculative();
    }

    /** Consumes the complete messages of {@code input}. Returns false if one has to wait, which is back pressure. */
    public boolean readMessages(ByteBuffer input, long nowNs) {
        try {
            while (!isClosing) {
                int start = input.position();
                FIXMessage message = parser.parseMessage(input);
                if (message == null) {
                    return true;
                }
                user = user != null ? user : authenticateLogon(message);
                if (!trySubmitMessage(user, nowNs)) {
                    input.position(start);
                    return false;
                }
            }
        } catch (ProtocolException error) {
            onRefused(String.valueOf(error.getMessage()));
        }
        input.position(input.limit());
        return true;
    }

    /** Fills the output, and returns whether more messages wait for room. */
    public boolean writeMessages(long nowNs) {
        if (user != null && !isClosing && nowNs >= nextTokenCheckNs) {
            nextTokenCheckNs = nowNs + TOKEN_CHECK_INTERVAL_NS;
            if (!user.principal().equals(authenticator.authenticateToken(user.token()))) {
                onRefused("the token has been revoked");
            }
        }
        if (sessionOutput == null || service.getReplica().isSpeculative()) {
            return false;
        }
        if (sessionOutput.hasFallenBehind()) {
            close();
            return false;
        }
        sessionOutput.writeMessages(output, service.getWallTimeMs());
        return sessionOutput.hasMessage();
    }

    /** Returns when the rate limit admits the next message. */
    long getDeadlineNs(long nowNs) {
        return rateLimiter.getDeadlineNs(nowNs);
    }

    /** Ends the session, unless the acceptor has. The output stays to be written. */
    public void close() {
        if (user != null && hasSubmittedLogon && !isClosing) {
            user.window().addRequests(-(long) unappliedCount * REQUESTS_PER_MESSAGE);
            service.removeFixConnection(id);
        }
        isClosing = true;
        sessionOutput = null;
    }

    @Override
    public void onAttached(MessageStore store, long firstSeqNum) {
        sessionOutput = new SessionOutput(store, framer, firstSeqNum);
    }

    @Override
    public void onResendRequested(long firstSeqNum, long lastSeqNum) {
        requireNonNull(sessionOutput).addResend(firstSeqNum, lastSeqNum);
    }

    @Override
    public void onInputApplied() {
        unappliedCount--;
        requireNonNull(user).window().addRequests(-REQUESTS_PER_MESSAGE);
    }

    /** The Logout has the number 0, because only the log may assign a number of the session. */
    @Override
    public void onRefused(String text) {
        if (output.remaining() >= FixLimits.MAX_MESSAGE_LENGTH) {
            framer.beginHeader(FIX44MsgTypes.Logout, 0, service.getWallTimeMs());
            framer.writeMessage(new FieldWriter().addText(FIX44Tags.Text, text).encode(), output);
        }
        close();
    }

    @Override
    public void onDetached() {
        requireNonNull(sessionOutput).writeMessages(output, service.getWallTimeMs());
        close();
    }

    private User authenticateLogon(FIXMessage logon) throws ProtocolException {
        framer = new MessageFramer(getText(logon, FIX44Tags.TargetCompID), getText(logon, FIX44Tags.SenderCompID));
        if (!getText(logon, FIX44Tags.MsgType).equals(String.valueOf(FIX44MsgTypes.Logon))) {
            throw new ProtocolException("the first message must be a Logon");
        }
        String token = getText(logon, FIX44Tags.Password);
        Principal principal = authenticator.authenticateToken(token);
        if (principal == null || principal.role() != UserRole.MEMBER) {
            throw new ProtocolException("tag " + FIX44Tags.Password + " must be the token of a member");
        }
        if (logon.indexOf(FIX44Tags.Username) >= 0
                && !getText(logon, FIX44Tags.Username).equals(principal.name())) {
            throw new ProtocolException("tag " + FIX44Tags.Username + " must be the member to which the token belongs");
        }
        int member = service.getReferenceData().requireMember(principal.name());
        return new User(member, principal, token, service.getAdmissionControl().getWindow(principal));
    }

    /** A deferred command may be the disconnect of the same session, which its next Logon must not overtake. */
    private boolean trySubmitMessage(User sender, long nowNs) {
        if (service.hasDeferredCommands()
                || !rateLimiter.isAvailable(nowNs)
                || !sender.window().requestAdmission(nowNs)) {
            return false;
        }
        DirectBuffer fields = parser.encodeWithoutPasswords();
        Messages.wrapEncoder(encoder, command, 0)
                .connectionId(id)
                .member(sender.member())
                .isLogon(Messages.toFlag(!hasSubmittedLogon))
                .putFields(fields, 0, fields.capacity());
        if (!service.getReplica().submit(command, 0, Messages.HEADER_LENGTH + encoder.encodedLength())) {
            return false;
        }
        if (!hasSubmittedLogon) {
            hasSubmittedLogon = true;
            service.addFixConnection(id, this);
        }
        unappliedCount++;
        sender.window().addRequests(REQUESTS_PER_MESSAGE);
        rateLimiter.charge(REQUESTS_PER_MESSAGE, nowNs);
        return true;
    }

    private static String getText(FIXMessage message, int tag) throws ProtocolException {
        FIXValue value = message.valueOf(tag);
        if (value == null || value.isEmpty()) {
            throw new ProtocolException("tag " + tag + " is missing");
        }
        return value.toString();
    }
}
