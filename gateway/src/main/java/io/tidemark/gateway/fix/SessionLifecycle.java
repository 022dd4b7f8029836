package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Logon, heartbeats and logout. */
final class SessionLifecycle {
    static final int CANCEL_ON_DISCONNECT_TAG = 8013;
    static final int DROP_COPY_TAG = 9406;

    private final SessionTable sessions;
    private final MessageSender sender;
    private final OrderEntry orderEntry;
    private final LongFunction<ConnectionListener> connections;

    /** No later than the first timer of any session. */
    private long nextDeadlineNs = StateMachine.NO_DEADLINE;

    SessionLifecycle(
            SessionTable sessions,
            MessageSender sender,
            OrderEntry orderEntry,
            LongFunction<ConnectionListener> connections) {
        this.sessions = sessions;
        this.sender = sender;
        this.orderEntry = orderEntry;
        this.connections = connections;
    }

    /** Answers a Logon. Returns the session, or null if the connection is to close. */
    @Nullable
    FixSession logOn(long connectionId, int member, InboundMessage logon) {
        try {
            return attachConnection(connectionId, member, logon);
        } catch (InvalidFieldException error) {
            connections.apply(connectionId).onRefused(String.valueOf(error.getMessage()));
            return null;
        }
    }

    void logOut(FixSession session, String text) {
        sender.send(session, FIX44MsgTypes.Logout, sender.beginBody().addText(FIX44Tags.Text, text));
        connections.apply(session.connectionId).onDetached();
        onDisconnected(session);
    }

    void logOutForLowSeqNum(FixSession session, long seqNum) {
        logOut(
                session,
                "MsgSeqNum too low, expecting " + session.inbound.getExpectedSeqNum() + " but received " + seqNum);
    }

    void onDisconnected(FixSession session) {
        detachConnection(session);
        orderEntry.onDisconnected(session.clientId);
    }

    /** The connections are gone, but no order is cancelled yet: the gateway allows each client time to return. */
    void onLeaderChange() {
        sessions.getSessions().forEach(this::detachConnection);
    }

    void recordReceipt(FixSession session) {
        session.lastReceiveTimeNs = sender.getLogTimeNs();
        session.hasSentTestRequest = false;
    }

    void runTimers() {
        if (sender.getLogTimeNs() >= nextDeadlineNs) {
            nextDeadlineNs = StateMachine.NO_DEADLINE;
            sessions.getSessions().stream().filter(FixSession::isConnected).forEach(this::runSessionTimers);
        }
    }

    long getNextDeadlineNs() {
        return nextDeadlineNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextDeadlineNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        nextDeadlineNs = input.readLong();
    }

    private @Nullable FixSession attachConnection(long connectionId, int member, InboundMessage logon)
            throws InvalidFieldException {
        boolean isReset = logon.getFlag(FIX44Tags.ResetSeqNumFlag);
        long seqNum = logon.getInteger(FIX44Tags.MsgSeqNum, 1, isReset ? 1 : FixLimits.MAX_SEQ_NUM);
        long heartbeatSeconds = logon.getInteger(FIX44Tags.HeartBtInt, 1, FixLimits.MAX_HEARTBEAT_INTERVAL_SECONDS);
        char encryptMethod = logon.getChoice(FIX44Tags.EncryptMethod, "0");
        boolean isDropCopy = logon.getFlag(DROP_COPY_TAG);
        boolean cancelsOnDisconnect = logon.getFlag(CANCEL_ON_DISCONNECT_TAG);
        FixSession session = selectSession(
                member,
                logon.getId(FIX44Tags.SenderCompID).toString(),
                logon.getId(FIX44Tags.TargetCompID).toString());
        if (isReset) {
            session.inbound.advanceTo(1);
            session.store.reset();
        }
        sessions.setConnection(session, connectionId);
        connections.apply(connectionId).onAttached(session.store, session.store.getNextSeqNum());
        if (seqNum < session.inbound.getExpectedSeqNum()) {
            logOutForLowSeqNum(session, seqNum);
            return null;
        }
        session.isDropCopy = isDropCopy;
        session.heartbeatIntervalNs = TimeUnit.SECONDS.toNanos(heartbeatSeconds);
        recordReceipt(session);
        FieldWriter reply = sender.beginBody()
                .addChar(FIX44Tags.EncryptMethod, encryptMethod)
                .addInteger(FIX44Tags.HeartBtInt, heartbeatSeconds);
        sender.send(session, FIX44MsgTypes.Logon, isReset ? reply.addChar(FIX44Tags.ResetSeqNumFlag, 'Y') : reply);
        runSessionTimers(session);
        if (cancelsOnDisconnect) {
            orderEntry.onConnected(session.clientId);
        } else {
            // Ends the grace period of a connection that had the option and was lost in a failover.
            orderEntry.onDisconnected(session.clientId);
        }
        return session;
    }

    private void detachConnection(FixSession session) {
        sessions.setConnection(session, FixSession.NO_CONNECTION);
        session.inbound.clearGap();
    }

    private FixSession selectSession(int member, String senderCompId, String targetCompId)
            throws InvalidFieldException {
        FixSession session = sessions.findOrCreate(member, senderCompId, targetCompId);
        if (session == null) {
            throw InboundMessage.createValueError(
                    FIX44Tags.SenderCompID,
                    "names a new session, but the member or the gateway is at its session limit");
        }
        if (session.isConnected()) {
            throw InboundMessage.createValueError(FIX44Tags.SenderCompID, "names a session that is already logged on");
        }
        return session;
    }

    private void runSessionTimers(FixSession session) {
        long nowNs = sender.getLogTimeNs();
        if (nowNs >= getSilenceDeadlineNs(session)) {
            if (session.hasSentTestRequest) {
                logOut(session, "no answer to a TestRequest");
                return;
            }
            sender.send(
                    session,
                    FIX44MsgTypes.TestRequest,
                    sender.beginBody().addInteger(FIX44Tags.TestReqID, session.store.getNextSeqNum()));
            session.hasSentTestRequest = true;
        }
        if (nowNs >= session.lastSendTimeNs + session.heartbeatIntervalNs) {
            sender.send(session, FIX44MsgTypes.Heartbeat, sender.beginBody());
        }
        long heartbeatDeadlineNs = session.lastSendTimeNs + session.heartbeatIntervalNs;
        nextDeadlineNs = Math.min(nextDeadlineNs, Math.min(heartbeatDeadlineNs, getSilenceDeadlineNs(session)));
    }

    /** A silent client gets a TestRequest after 1.5 heartbeat intervals, and a Logout after 3. */
    private static long getSilenceDeadlineNs(FixSession session) {
        return session.lastReceiveTimeNs + 3 * session.heartbeatIntervalNs / (session.hasSentTestRequest ? 1 : 2);
    }
}
