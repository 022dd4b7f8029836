package io.tidemark.server.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.MessageFields;
import io.tidemark.fix.session.ConnectionListener;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.fix.store.MessageStore;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.FixInputEncoder;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.admission.CommandGate;
import io.tidemark.server.session.admission.RateLimiter;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The leader's end of one FIX connection, without the socket. It authenticates the Logon, submits each message to the
 * log, and sends what the replicated acceptor has stored for the session.
 */
public final class FixConnection implements ConnectionListener {

    /** A FIX message takes a replica about as long as this many binary requests, and is charged as much. */
    private static final int REQUESTS_PER_MESSAGE = 4;

    /** The responses to the TestRequest before the Logout response, and to an earlier one. */
    private static final int MAX_FINAL_HEARTBEAT_COUNT = 2;

    private final long id;
    private final GatewayService service;
    private final Authenticator authenticator;
    private final MessageParser parser;
    private final Consumer<String> refusalLog;
    private final RateLimiter rateLimiter;
    private final FixInputEncoder encoder = new FixInputEncoder();
    private final UnsafeBuffer command = new UnsafeBuffer(
            new byte
                    [Messages.HEADER_LENGTH
                            + FixInputEncoder.BLOCK_LENGTH
                            + FixInputEncoder.fieldsHeaderLength()
                            + MessageFields.CAPACITY]);

    private @Nullable MessageFramer framer;
    private @Nullable Sender user;
    private @Nullable SessionOutput sessionOutput;
    private final ByteBuffer output;
    private final Runnable pollRequester;
    private boolean hasSubmittedLogon;
    private long checkedTokenVersion;
    private long remainderLength;
    private boolean isClosing;
    private int remainingHeartbeatCount;
    private String senderCompId = "";
    private long logonSeqNum;

    /** The gateway reads the user's current accounts from its own state. */
    private record Sender(User user, Principal principal, CommandGate gate, ReportScope scope) {
        @Override
        public String toString() {
            return user.getQualifiedName();
        }
    }

    /** The connection appends to {@code output}, from which its owner removes what the socket takes. It runs {@code pollRequester} when it has something to send or to submit. */
    public FixConnection(
            long id,
            GatewayService service,
            Authenticator authenticator,
            MessageParser parser,
            Consumer<String> refusalLog,
            ByteBuffer output,
            Runnable pollRequester) {
        this.pollRequester = pollRequester;
        this.id = id;
        this.service = service;
        this.authenticator = authenticator;
        this.parser = parser;
        this.refusalLog = refusalLog;
        this.output = output;
        rateLimiter = new RateLimiter(service.getTuning().getLong(Setting.MAX_REQUESTS_PER_SECOND));
    }

    boolean isAuthenticated() {
        return user != null;
    }

    @Nullable
    Principal findUser() {
        return user == null || isClosing ? null : user.principal();
    }

    /** Returns whether the socket is to close once the output is written. */
    public boolean isClosing() {
        return isClosing;
    }

    /** Consumes the complete messages of {@code input}. Returns false if one has to wait, which is back pressure. */
    public boolean readMessages(ByteBuffer input, long nowNs) {
        closeIfRevoked();
        try {
            while (!isClosing || remainingHeartbeatCount > 0) {
                int discardedCount = (int) Math.min(remainderLength, input.remaining());
                remainderLength -= discardedCount;
                int start = input.position(input.position() + discardedCount).position();
                MessageParser.Result result = parser.parseMessage(input);
                if (result == MessageParser.Result.INCOMPLETE) {
                    return true;
                }
                if (result == MessageParser.Result.MESSAGE && isClosing) {
                    submitFinalHeartbeat();
                    remainderLength = parser.getRemainderLength();
                } else if (result == MessageParser.Result.MESSAGE) {
                    if (user == null) {
                        user = authenticateLogon(parser.getFields());
                        checkUsername(user, parser.getFields());
                    }
                    if (!isClosing && !trySubmitMessage(user, nowNs)) {
                        input.position(start);
                        return false;
                    }
                    remainderLength = parser.getRemainderLength();
                } else if (user == null) {
                    throw new ProtocolException("the first message is garbled, or is not FIX");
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
        closeIfRevoked();
        if (sessionOutput == null) {
            return false;
        }
        if (sessionOutput.hasMessage()) {
            sessionOutput.writeMessages(output, service.getWallTimeMs());
        }
        if (sessionOutput.hasFallenBehind()) {
            onRefused("messages were evicted before the client had read them");
            return false;
        }
        return sessionOutput.hasMessage();
    }

    /** Submits the messages that wait for the window, and returns when to call again. */
    long poll(long nowNs) {
        closeIfRevoked();
        long gateDeadlineNs = user == null ? Poller.NO_DEADLINE : user.gate().poll(nowNs);
        if (gateDeadlineNs != Poller.NO_DEADLINE) {
            pollRequester.run();
        }
        return Math.min(rateLimiter.getDeadlineNs(nowNs), gateDeadlineNs);
    }

    long getQueuedByteCount() {
        return user == null ? 0 : user.gate().getQueuedByteCount();
    }

    /** Ends the session, unless the acceptor has. The output stays to be written. */
    public void close() {
        if (user != null && !isClosing) {
            user.gate().close();
            if (hasSubmittedLogon) {
                service.removeFixConnection(id);
            }
        }
        isClosing = true;
        sessionOutput = null;
        pollRequester.run();
    }

    @Override
    public void onAttached(MessageStore store, long firstSeqNum) {
        sessionOutput = new SessionOutput(
                store, requireNonNull(framer), requireNonNull(user).scope(), firstSeqNum);
        pollRequester.run();
    }

    @Override
    public void onMessageStored() {
        pollRequester.run();
    }

    @Override
    public void onResendRequested(long firstSeqNum, long firstResentSeqNum, long lastSeqNum) {
        requireNonNull(sessionOutput).addResend(firstSeqNum, firstResentSeqNum, lastSeqNum);
        pollRequester.run();
    }

    @Override
    public void onInputApplied() {
        requireNonNull(user).gate().onApplied(REQUESTS_PER_MESSAGE, service.getNowNs());
    }

    @Override
    public void onRefused(String cause) {
        refusalLog.accept(
                "SenderCompID " + Decimals.quote(senderCompId) + (user == null ? "" : " of " + user) + ": " + cause);
        close();
    }

    @Override
    public void onRefusedWithLogout(long seqNum, String cause) {
        MessageFramer logonFramer = requireNonNull(framer);
        if (logonFramer.canWriteHeader()) {
            logonFramer.beginHeader(FIX44MsgTypes.Logout, seqNum, service.getWallTimeMs());
            logonFramer.writeMessage(
                    new FieldWriter().addText(FIX44Tags.Text, cause).encode(), output);
        }
        onRefused(cause);
    }

    @Override
    public void onRefusedWithReject(String cause) {
        MessageFramer logonFramer = requireNonNull(framer);
        if (logonFramer.canWriteHeader() && sessionOutput == null) {
            long wallTimeMs = service.getWallTimeMs();
            logonFramer.beginDuplicateHeader(FIX44MsgTypes.Reject, 1, wallTimeMs, wallTimeMs);
            logonFramer.writeMessage(
                    new FieldWriter()
                            .addInteger(FIX44Tags.RefSeqNum, logonSeqNum)
                            .addChar(FIX44Tags.RefMsgType, FIX44MsgTypes.Logon)
                            .addText(FIX44Tags.Text, cause)
                            .encode(),
                    output);
        }
        onRefused(cause);
    }

    @Override
    public void onDetached() {
        remainingHeartbeatCount = MAX_FINAL_HEARTBEAT_COUNT;
        closeIfRevoked();
        if (sessionOutput != null) {
            sessionOutput.writeMessages(output, service.getWallTimeMs());
        }
        close();
    }

    /**
     * Logs a response to a TestRequest that arrives after the session has ended. If the log has no room for it, a later
     * sequence reset sends some reports again as {@code PossResend}.
     */
    private void submitFinalHeartbeat() {
        MessageFields fields = parser.getFields();
        if (fields.hasValue(FIX44Tags.MsgType, String.valueOf(FIX44MsgTypes.Heartbeat))
                && fields.findValue(FIX44Tags.TestReqID) != null) {
            remainingHeartbeatCount--;
            fields.maskSecrets();
            service.getReplica().submit(command, 0, encodeInput(requireNonNull(user), fields.getLength()));
        }
    }

    /** The acceptor responds to a Logon only once it is committed, so a deposed leader needs no other proof of its state. */
    private void closeIfRevoked() {
        if (user != null && checkedTokenVersion != authenticator.getVersion()) {
            checkedTokenVersion = authenticator.getVersion();
            try {
                user.scope().setUser(authenticator.refreshUser(user.user()));
            } catch (ProtocolViolationException cause) {
                remainingHeartbeatCount = 0;
                onRefused(String.valueOf(cause.getMessage()));
            }
        }
    }

    private Sender authenticateLogon(MessageFields logon) throws ProtocolException {
        senderCompId = getText(logon, FIX44Tags.SenderCompID);
        framer = new MessageFramer(getText(logon, FIX44Tags.TargetCompID), senderCompId);
        if (!logon.hasValue(FIX44Tags.BeginString, FixLimits.BEGIN_STRING)
                || !logon.hasValue(FIX44Tags.MsgType, String.valueOf(FIX44MsgTypes.Logon))) {
            throw new ProtocolException("the first message must be a Logon of " + FixLimits.BEGIN_STRING);
        }
        String token = getText(logon, FIX44Tags.Password);
        User holder = authenticator.authenticateToken(token);
        if (holder == null || holder.member() == null) {
            throw new ProtocolException("tag " + FIX44Tags.Password + " must be the token of a member or of its user");
        }
        int seqNumIndex = logon.findIndex(FIX44Tags.MsgSeqNum, 0);
        logonSeqNum = seqNumIndex < 0 ? 0 : Math.max(0, logon.parseNumber(seqNumIndex));
        Principal principal = Principal.createFor(holder);
        return new Sender(
                holder,
                principal,
                service.openGate(principal, /* listener= */ null),
                new ReportScope(holder, service::getReferenceData, parser.getFields()));
    }

    private void checkUsername(Sender sender, MessageFields logon) {
        if (logon.findValue(FIX44Tags.Username) != null
                && Stream.of(
                                sender.user().name(),
                                sender.user().getQualifiedName(),
                                requireNonNull(sender.user().member()))
                        .noneMatch(name -> logon.hasValue(FIX44Tags.Username, name))) {
            onRefusedWithReject(
                    "tag " + FIX44Tags.Username + " must be the member or the user to which the token belongs");
        }
    }

    /** A deferred command may be the disconnect of the same session, which its next Logon must not overtake. */
    private boolean trySubmitMessage(Sender sender, long nowNs) {
        if (service.hasDeferredCommands()
                || !rateLimiter.isAvailable(nowNs)
                || !sender.gate().requestAdmission(nowNs)) {
            return false;
        }
        parser.getFields().maskSecrets();
        int length = encodeInput(sender, parser.getFields().getLength());
        if (!sender.gate()
                .offerCommand(command, 0, length, REQUESTS_PER_MESSAGE, getFlags(parser.getFields()), nowNs)) {
            return false;
        }
        if (!hasSubmittedLogon) {
            hasSubmittedLogon = true;
            service.addFixConnection(id, this);
        }
        rateLimiter.charge(REQUESTS_PER_MESSAGE, nowNs);
        return true;
    }

    private static int getFlags(MessageFields message) {
        CharSequence type = message.findValue(FIX44Tags.MsgType);
        int resendFlag = message.hasValue(FIX44Tags.PossDupFlag, "Y") ? CommandGate.ADDS_NO_LOAD : 0;
        return resendFlag
                | switch (type == null || type.length() != 1 ? FIX44MsgTypes.Reject : type.charAt(0)) {
                    case FIX44MsgTypes.NewOrderSingle -> CommandGate.ADDS_RISK;
                    case FIX44MsgTypes.OrderCancelReplaceRequest -> CommandGate.ADDS_RISK | CommandGate.REMOVES_RISK;
                    case FIX44MsgTypes.OrderCancelRequest, FIX44MsgTypes.OrderMassCancelRequest ->
                        CommandGate.REMOVES_RISK;
                    case FIX44MsgTypes.OrderStatusRequest -> 0;
                    default -> CommandGate.ADDS_NO_LOAD;
                };
    }

    /** Fills {@link #command}, and returns its length. */
    private int encodeInput(Sender sender, int fieldsLength) {
        Messages.wrapEncoder(encoder, command, 0)
                .connectionId(id)
                .member(sender.user().id())
                .isLogon(Messages.toFlag(!hasSubmittedLogon))
                .putFields(parser.getFields().getBuffer(), 0, fieldsLength);
        return Messages.HEADER_LENGTH + encoder.encodedLength();
    }

    private static String getText(MessageFields message, int tag) throws ProtocolException {
        CharSequence value = message.findValue(tag);
        if (value == null || value.isEmpty()) {
            throw new ProtocolException("tag " + tag + " is missing");
        }
        return value.toString();
    }
}
