package io.tidemark.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.message.InvalidFieldException;
import io.tidemark.fix.state.Delivery;
import io.tidemark.fix.state.FixAction;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.fix.store.FieldWriter;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Logon, heartbeats and logout. */
public final class SessionLifecycle {
    static final int CANCEL_ON_DISCONNECT_TAG = 8013;
    static final int DROP_COPY_TAG = 9406;

    /** A connection that is silent for this many heartbeat intervals counts as lost. */
    public static final int TIMEOUT_INTERVAL_COUNT = 3;

    private final GatewayLookup lookup;
    private final SessionTable sessions;
    private final SequenceResets resets;
    private final Resends resends;
    private final Outages outages;
    public final WarningNews warnings;
    private final FixSender sender;
    private final Queue<FixAction> actions;
    private final LongFunction<ConnectionListener> connections;

    /** No later than the first timer of any session. */
    private long nextDeadlineNs = StateMachine.NO_DEADLINE;

    public SessionLifecycle(
            GatewayLookup lookup,
            SessionTable sessions,
            SequenceResets resets,
            Resends resends,
            Outages outages,
            FixSender sender,
            Queue<FixAction> actions,
            LongFunction<ConnectionListener> connections) {
        this.lookup = lookup;
        this.sessions = sessions;
        this.resets = resets;
        this.resends = resends;
        this.outages = outages;
        warnings = new WarningNews(lookup, sessions, sender);
        this.sender = sender;
        this.actions = actions;
        this.connections = connections;
    }

    /** Answers a Logon. Returns its session, which has no connection if the Logon is refused, or null. */
    public @Nullable FixSession logOn(long connectionId, int userId, InboundMessage logon) {
        FixSession session;
        try {
            session = selectSession(
                    userId,
                    logon.getId(FIX44Tags.SenderCompID).toString(),
                    logon.getId(FIX44Tags.TargetCompID).toString());
        } catch (InvalidFieldException error) {
            connections.apply(connectionId).onRefusedWithLogout(1, String.valueOf(error.getMessage()));
            return null;
        }
        if (session.isConnected()) {
            refuseSecondLogon(connections.apply(connectionId), logon);
            return null;
        }
        try {
            acceptLogon(session, connectionId, logon);
        } catch (InvalidFieldException error) {
            refuseLogon(session, connectionId, String.valueOf(error.getMessage()));
        }
        return session;
    }

    /** A connected client may log on again only to reset the sequence numbers. */
    public void onRepeatedLogon(FixSession session, InboundMessage logon) {
        try {
            if (!logon.getFlag(FIX44Tags.ResetSeqNumFlag)) {
                throw InboundMessage.createValueError(
                        FIX44Tags.ResetSeqNumFlag, "must be Y in a Logon that is not the first of its connection");
            }
            MessageChecks.checkOrigin(session, logon, sender.getWallTimeMs());
            session.delivery.lastSentSeqNum = session.store.getNextSeqNum() - 1;
            acceptLogon(session, session.connectionId, logon);
        } catch (InvalidFieldException error) {
            logOut(session, String.valueOf(error.getMessage()));
        }
    }

    /** The client's response to the TestRequest arrives after the session has ended, and still confirms its reports. */
    public void confirmLogout(FixSession session) {
        Delivery delivery = session.delivery;
        if (delivery.hasUnconfirmedReports() && !delivery.mayHaveGap && !delivery.needsRenumbering) {
            delivery.logoutConnectionId = session.connectionId;
            sender.sendTestRequest(session);
        }
        sendLogout(session, "logout confirmed");
    }

    /**
     * QuickFIX C++ counts any Logout as the message that it expects next, whatever its number, and never requests that
     * message. So a client that may have a gap gets none.
     */
    public void logOut(FixSession session, String text) {
        if (session.delivery.mayHaveGap) {
            closeWithoutLogout(session, text);
        } else {
            sendLogout(session, text);
        }
    }

    public void closeWithoutLogout(FixSession session, String cause) {
        ConnectionListener connection = connections.apply(session.connectionId);
        connection.onDetached();
        connection.onRefused(cause);
        onDisconnected(session);
    }

    public void logOutForLowSeqNum(FixSession session, long seqNum) {
        logOut(session, describeLowSeqNum(session, seqNum));
    }

    public void onDisconnected(FixSession session) {
        detachConnection(session);
        actions.add(new FixAction.DisconnectClient(session.clientId));
    }

    /** The connections are gone, but no order is cancelled yet: the gateway allows each client time to return. */
    public void onLeaderChange() {
        sessions.getSessions().forEach(this::detachConnection);
    }

    public void recordReceipt(FixSession session) {
        session.lastReceiveTimeNs = sender.getLogTimeNs();
        session.lastReceiveTradingDay = sessions.archive.getTradingDay();
        session.hasSentTestRequest = false;
    }

    /** Returns whether the deadline had passed. */
    public boolean runTimers() {
        if (sender.getLogTimeNs() < nextDeadlineNs) {
            return false;
        }
        nextDeadlineNs = StateMachine.NO_DEADLINE;
        sessions.getSessions().stream().filter(FixSession::isConnected).forEach(this::runSessionTimers);
        return true;
    }

    public void limitDeadline(long deadlineNs) {
        nextDeadlineNs = Math.min(nextDeadlineNs, deadlineNs);
    }

    public long getNextDeadlineNs() {
        return nextDeadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextDeadlineNs);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextDeadlineNs = input.readLong();
    }

    /** Reads all fields before it changes anything. */
    private void acceptLogon(FixSession session, long connectionId, InboundMessage logon) throws InvalidFieldException {
        MessageChecks.checkLength(logon);
        boolean isReset = logon.getFlag(FIX44Tags.ResetSeqNumFlag);
        long seqNum = logon.getInteger(FIX44Tags.MsgSeqNum, 1, isReset ? 1 : FixLimits.MAX_SEQ_NUM);
        long heartbeatSeconds = logon.getInteger(FIX44Tags.HeartBtInt, 1, FixLimits.MAX_HEARTBEAT_INTERVAL_SECONDS);
        char encryptMethod = logon.getChoice(FIX44Tags.EncryptMethod, "0");
        boolean isDropCopy = logon.getFlag(DROP_COPY_TAG);
        if (!isDropCopy && !lookup.getUsers().canTrade(session.userId)) {
            throw InboundMessage.createValueError(DROP_COPY_TAG, "must be Y, because this user's role may not trade");
        }
        boolean cancelsOnDisconnect = logon.getFlag(CANCEL_ON_DISCONNECT_TAG);
        boolean receivesWarnings = logon.getFlag(WarningNews.WARNINGS_TAG);
        long clientExpectedSeqNum = getNextExpectedSeqNum(logon);
        long sendingTimeUs = MessageChecks.checkSendingTime(logon, sender.getWallTimeMs());
        Delivery delivery = session.delivery;
        if (seqNum < session.inbound.getExpectedSeqNum() && !isReset) {
            refuseLogon(
                    session,
                    connectionId,
                    describeLowSeqNum(session, seqNum) + ". Only a Logon with ResetSeqNumFlag=Y restarts the sequence");
            return;
        }
        boolean movesReports = isReset || delivery.needsRenumbering;
        if (movesReports && !resets.isResetAllowed(session)) {
            throw InboundMessage.createValueError(FIX44Tags.MsgSeqNum, "restarts at 1 too soon after the last reset");
        }
        session.recordSendingTime(sendingTimeUs);
        long responseSeqNum = isReset ? 1 : Math.max(session.store.getNextSeqNum(), delivery.minLogonSeqNum);
        if (clientExpectedSeqNum > responseSeqNum) {
            session.recordSequenceMismatch(clientExpectedSeqNum);
            throw InboundMessage.createValueError(
                    FIX44Tags.NextExpectedMsgSeqNum, "exceeds the gateway's next number " + responseSeqNum);
        }
        session.isDropCopy = isDropCopy;
        session.receivesWarnings = receivesWarnings;
        session.heartbeatIntervalNs = TimeUnit.SECONDS.toNanos(heartbeatSeconds);
        recordReceipt(session);
        attachConnection(session, connectionId, responseSeqNum);
        delivery.onLogon(sender.getLogTimeNs(), session.store.getNextSeqNum());
        outages.onLogon(session, sendingTimeUs);
        if (isReset) {
            resets.resetInboundSequence(session, sendingTimeUs);
        } else if (session.inbound.getExpectedSeqNum() == 1
                && delivery.confirmedSeqNum == 0
                && !delivery.needsRenumbering) {
            resets.recordSequenceStart(session);
        }
        // Until the client accepts the response, it may be continuing a sequence that the gateway does not have.
        delivery.needsRenumbering |= session.inbound.getExpectedSeqNum() == 1 && seqNum > 1;
        FieldWriter response = sender.beginResponse(logon)
                .addChar(FIX44Tags.EncryptMethod, encryptMethod)
                .addInteger(FIX44Tags.HeartBtInt, heartbeatSeconds);
        if (isReset) {
            response.addChar(FIX44Tags.ResetSeqNumFlag, 'Y');
        }
        if (movesReports) {
            resets.moveReports(session, responseSeqNum, response);
        } else {
            sender.send(session, FIX44MsgTypes.Logon, response);
        }
        if (clientExpectedSeqNum > 0 && clientExpectedSeqNum < responseSeqNum) {
            resends.serveResendRequest(session, clientExpectedSeqNum, responseSeqNum);
        }
        if (receivesWarnings) {
            warnings.sendCurrentWarnings(session);
        }
        runSessionTimers(session);
        if (cancelsOnDisconnect) {
            actions.add(new FixAction.ConnectClient(session.clientId, session.orders.getLiveOrderCount() > 0));
        } else {
            // Ends the grace period of a connection that had the option and was lost in a failover.
            actions.add(new FixAction.DisconnectClient(session.clientId));
        }
    }

    /** Returns 0 if {@code logon} has no {@code NextExpectedMsgSeqNum}, or restarts the sequences. */
    private static long getNextExpectedSeqNum(InboundMessage logon) throws InvalidFieldException {
        return logon.hasField(FIX44Tags.NextExpectedMsgSeqNum) && !logon.getFlag(FIX44Tags.ResetSeqNumFlag)
                ? logon.getInteger(FIX44Tags.NextExpectedMsgSeqNum, 1, FixLimits.MAX_EXPECTED_SEQ_NUM)
                : 0;
    }

    /**
     * The Logout consumes a number. As in {@link #logOut}, the client may count it in place of an unconfirmed report, so the next
     * Logon moves those reports behind itself.
     */
    private void refuseLogon(FixSession session, long connectionId, String cause) {
        long seqNum = session.store.getNextSeqNum();
        sender.send(session, FIX44MsgTypes.Logout, sender.beginBody().addText(FIX44Tags.Text, cause));
        if (session.delivery.hasUnconfirmedReports()) {
            session.delivery.needsRenumbering = true;
        } else {
            session.delivery.lastSentSeqNum = seqNum;
        }
        connections.apply(connectionId).onRefusedWithLogout(seqNum, cause);
    }

    /** A Logon above number 1 may come from the session's own client after a lost connection, which must count no Logout. */
    private static void refuseSecondLogon(ConnectionListener connection, InboundMessage logon) {
        String cause = "tag " + FIX44Tags.SenderCompID + " names a session that is already logged on";
        if (logon.hasValue(FIX44Tags.MsgSeqNum, "1")) {
            connection.onRefusedWithLogout(1, cause);
        } else {
            connection.onRefusedWithReject(cause);
        }
    }

    private void sendLogout(FixSession session, String text) {
        sender.send(session, FIX44MsgTypes.Logout, sender.beginBody().addText(FIX44Tags.Text, text));
        connections.apply(session.connectionId).onDetached();
        onDisconnected(session);
    }

    private static String describeLowSeqNum(FixSession session, long seqNum) {
        return "MsgSeqNum too low, expecting " + session.inbound.getExpectedSeqNum() + " but received " + seqNum;
    }

    private void attachConnection(FixSession session, long connectionId, long firstSeqNum) {
        sessions.setConnection(session, connectionId);
        connections.apply(connectionId).onAttached(session.store, firstSeqNum);
    }

    private void detachConnection(FixSession session) {
        if (session.isConnected()) {
            session.delivery.lastSentSeqNum = session.store.getNextSeqNum() - 1;
        }
        sessions.setConnection(session, FixSession.NO_CONNECTION);
        session.inbound.clearGap();
    }

    private FixSession selectSession(int userId, String senderCompId, String targetCompId)
            throws InvalidFieldException {
        FixSession session = sessions.findOrCreate(userId, senderCompId, targetCompId, lookup.getUsers());
        if (session == null) {
            throw InboundMessage.createValueError(
                    FIX44Tags.SenderCompID,
                    "names a new session, but the user, the member or the gateway is at its session limit");
        }
        return session;
    }

    private void runSessionTimers(FixSession session) {
        long nowNs = sender.getLogTimeNs();
        if (nowNs >= getSilenceDeadlineNs(session)) {
            if (session.hasSentTestRequest) {
                logOut(session, "no response to a TestRequest");
                return;
            }
            sender.sendTestRequest(session);
            session.hasSentTestRequest = true;
        }
        Delivery delivery = session.delivery;
        if (delivery.lastReportSeqNum > delivery.testRequestSeqNum
                && nowNs >= delivery.testRequestTimeNs + session.heartbeatIntervalNs) {
            sender.sendTestRequest(session);
        }
        if (nowNs >= session.lastSendTimeNs + session.heartbeatIntervalNs) {
            sender.send(session, FIX44MsgTypes.Heartbeat, sender.beginBody());
        }
        long heartbeatDeadlineNs = session.lastSendTimeNs + session.heartbeatIntervalNs;
        nextDeadlineNs = Math.min(nextDeadlineNs, Math.min(heartbeatDeadlineNs, getSilenceDeadlineNs(session)));
    }

    /** A silent client gets a TestRequest after 1.5 heartbeat intervals, and a Logout after 3. */
    private static long getSilenceDeadlineNs(FixSession session) {
        return session.lastReceiveTimeNs
                + TIMEOUT_INTERVAL_COUNT * session.heartbeatIntervalNs / (session.hasSentTestRequest ? 1 : 2);
    }
}
