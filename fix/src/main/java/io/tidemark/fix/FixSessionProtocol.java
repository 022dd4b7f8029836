package io.tidemark.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.Dictionary;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.message.InvalidFieldException;
import io.tidemark.fix.orders.OrderRequests;
import io.tidemark.fix.session.FixSender;
import io.tidemark.fix.session.MessageChecks;
import io.tidemark.fix.session.Rejects;
import io.tidemark.fix.session.Resends;
import io.tidemark.fix.session.SessionLifecycle;
import io.tidemark.fix.session.SessionTable;
import io.tidemark.fix.state.Delivery;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.InboundSequence;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;

/** Puts a session's messages in sequence, applies each once, and answers the administrative ones. */
final class FixSessionProtocol {
    /** The text of the Logout with which an engine refuses a low number, as in the FIX session test cases. */
    private static final Pattern LOW_SEQ_NUM_TEXT =
            Pattern.compile("(?i)seq.{0,24}too low(?:\\D{0,24}expect\\D{0,24}(\\d{1,8})(?!\\d))?");

    private final SessionTable sessions;
    private final SessionLifecycle lifecycle;
    private final FixSender sender;
    private final Rejects rejects;
    private final OrderRequests orderRequests;
    private final Resends resends;

    FixSessionProtocol(
            SessionTable sessions,
            SessionLifecycle lifecycle,
            FixSender sender,
            Rejects rejects,
            OrderRequests orderRequests,
            Resends resends) {
        this.sessions = sessions;
        this.rejects = rejects;
        this.lifecycle = lifecycle;
        this.sender = sender;
        this.orderRequests = orderRequests;
        this.resends = resends;
    }

    /** Applies a message as it arrives, an accepted Logon included. */
    void onMessage(FixSession session, InboundMessage message) {
        lifecycle.recordReceipt(session);
        try {
            sequenceMessage(session, message);
        } catch (InvalidFieldException invalidHeader) {
            lifecycle.logOut(session, String.valueOf(invalidHeader.getMessage()));
        }
    }

    /** Applies a Heartbeat that follows the Logout exchange. Without it, the client's next Logon has a gap of one number. */
    void onHeartbeatAfterLogout(FixSession session, InboundMessage heartbeat) {
        long expectedSeqNum = session.inbound.getExpectedSeqNum();
        if (heartbeat.hasValue(FIX44Tags.MsgSeqNum, Long.toString(expectedSeqNum))) {
            session.inbound.advanceTo(expectedSeqNum + 1);
        }
        confirmDelivery(session, heartbeat);
    }

    /** Applies the expected message if it waited behind a gap. Otherwise requests the resend of a new gap, and returns false. */
    boolean tryApplyWaitingMessage(FixSession session, InboundMessage message) {
        InboundSequence inbound = session.inbound;
        byte[] fields = inbound.pollExpectedMessage();
        if (fields != null) {
            message.parse(new UnsafeBuffer(fields));
            applyInSequence(session, message);
            return true;
        }
        if (inbound.detectNewGap(
                sender.getLogTimeNs(), SessionLifecycle.TIMEOUT_INTERVAL_COUNT * session.heartbeatIntervalNs)) {
            sender.send(
                    session,
                    FIX44MsgTypes.ResendRequest,
                    sender.beginBody()
                            .addInteger(FIX44Tags.BeginSeqNo, inbound.getExpectedSeqNum())
                            .addInteger(FIX44Tags.EndSeqNo, 0));
        }
        return false;
    }

    private void sequenceMessage(FixSession session, InboundMessage message) throws InvalidFieldException {
        if (message.hasField(FIX44Tags.BeginString)
                && !message.hasValue(FIX44Tags.BeginString, FixLimits.BEGIN_STRING)) {
            throw InboundMessage.createValueError(FIX44Tags.BeginString, "must be " + FixLimits.BEGIN_STRING);
        }
        long seqNum = message.getInteger(FIX44Tags.MsgSeqNum, 0, FixLimits.MAX_SEQ_NUM);
        long expectedSeqNum = session.inbound.getExpectedSeqNum();
        boolean isReset =
                message.getType() == FIX44MsgTypes.SequenceReset && !message.hasValue(FIX44Tags.GapFillFlag, "Y");
        try {
            session.recordSendingTime(MessageChecks.checkOrigin(session, message, sender.getWallTimeMs()));
        } catch (InvalidFieldException error) {
            rejectHeader(session, message, error, seqNum == expectedSeqNum && !isReset);
            return;
        }
        if (isReset) {
            applyMessage(session, message);
        } else if (seqNum < expectedSeqNum) {
            onLowSeqNum(session, message, seqNum);
        } else {
            if (seqNum == expectedSeqNum) {
                applyInSequence(session, message);
            } else {
                session.inbound.addWaitingMessage(seqNum, message.copyFields());
                sessions.enforceOutOfOrderLimit();
            }
            if (isAppliedOnArrival(message)) {
                applyMessage(session, message);
            }
        }
        if (message.getType() != FIX44MsgTypes.Logon && session.isConnected()) {
            // An engine that refuses the gateway's Logon sends only a Logout.
            session.delivery.isAwaitingFirstMessage = false;
            session.delivery.needsRenumbering = false;
        }
    }

    private static void detectRefusedLogon(FixSession session, InboundMessage logout) {
        CharSequence text = logout.fields.findValue(FIX44Tags.Text);
        Matcher matcher = LOW_SEQ_NUM_TEXT.matcher(text == null ? "" : text.toString());
        if (matcher.find()) {
            session.recordSequenceMismatch(matcher.group(1) == null ? 0 : Long.parseLong(matcher.group(1)));
        } else if (session.delivery.isAwaitingFirstMessage && session.inbound.hasGap()) {
            session.recordSequenceMismatch(0);
        }
    }

    private void rejectHeader(
            FixSession session, InboundMessage message, InvalidFieldException error, boolean consumesSeqNum) {
        if (consumesSeqNum) {
            session.inbound.advanceTo(session.inbound.getExpectedSeqNum() + 1);
        }
        rejects.sendReject(session, message, error);
        if (error.sessionRejectReason == SessionRejectReasonValues.CompIDProblem
                || error.sessionRejectReason == SessionRejectReasonValues.SendingTimeAccuracyProblem) {
            lifecycle.logOut(session, String.valueOf(error.getMessage()));
        }
    }

    private void onLowSeqNum(FixSession session, InboundMessage message, long seqNum) {
        if (!message.hasValue(FIX44Tags.PossDupFlag, "Y")) {
            if (message.getType() == FIX44MsgTypes.ResendRequest) {
                // The client has a gap, and would count the Logout as the first message of it.
                applyMessage(session, message);
            }
            lifecycle.logOutForLowSeqNum(session, seqNum);
        } else if (message.getType() != FIX44MsgTypes.SequenceReset) {
            try {
                message.getEpochSecond(FIX44Tags.OrigSendingTime);
            } catch (InvalidFieldException error) {
                rejects.sendReject(session, message, error);
            }
        }
    }

    /** A resend request must not wait behind a gap, or two sides that both have one would wait for each other. */
    private static boolean isAppliedOnArrival(InboundMessage message) {
        return message.getType() == FIX44MsgTypes.ResendRequest || message.getType() == FIX44MsgTypes.Logout;
    }

    private void applyInSequence(FixSession session, InboundMessage message) {
        session.inbound.advanceTo(session.inbound.getExpectedSeqNum() + 1);
        if (!isAppliedOnArrival(message)) {
            applyMessage(session, message);
        }
    }

    private void applyMessage(FixSession session, InboundMessage message) {
        char type = message.getType();
        if (type == FIX44MsgTypes.Logon
                || type == FIX44MsgTypes.Reject
                || type == FIX44MsgTypes.BusinessMessageReject) {
            return;
        }
        if (type == FIX44MsgTypes.Logout) {
            detectRefusedLogon(session, message);
            lifecycle.confirmLogout(session);
            return;
        }
        try {
            MessageChecks.checkStructure(message);
            switch (type) {
                case FIX44MsgTypes.Heartbeat -> confirmDelivery(session, message);
                case FIX44MsgTypes.TestRequest ->
                    sender.send(
                            session,
                            FIX44MsgTypes.Heartbeat,
                            sender.beginBody().addText(FIX44Tags.TestReqID, message.getId(FIX44Tags.TestReqID)));
                case FIX44MsgTypes.ResendRequest -> requestResend(session, message);
                case FIX44MsgTypes.SequenceReset ->
                    session.inbound.advanceTo(message.getInteger(
                            FIX44Tags.NewSeqNo, session.inbound.getExpectedSeqNum(), FixLimits.MAX_SEQ_NUM));
                default -> applyApplicationMessage(session, message);
            }
        } catch (InvalidFieldException error) {
            rejects.sendReject(session, message, error);
        }
    }

    private void confirmDelivery(FixSession session, InboundMessage heartbeat) {
        Delivery delivery = session.delivery;
        int index = heartbeat.fields.findIndex(FIX44Tags.TestReqID, 0);
        int seqNum = index < 0 ? 0 : heartbeat.fields.parseNumber(index);
        if (seqNum <= delivery.confirmedSeqNum || seqNum > delivery.testRequestSeqNum) {
            return;
        }
        if (delivery.firstUnsentSeqNum == 0) {
            delivery.confirmMessages(seqNum);
        } else {
            onUnsentMessageSkipped(session);
        }
    }

    private void onUnsentMessageSkipped(FixSession session) {
        session.recordSequenceMismatch(0);
        if (session.isConnected()) {
            lifecycle.closeWithoutLogout(
                    session,
                    "the client has skipped message " + session.delivery.firstUnsentSeqNum + ", which was never sent");
        }
    }

    private void applyApplicationMessage(FixSession session, InboundMessage message) throws InvalidFieldException {
        if (session.isDropCopy) {
            rejectType(
                    session,
                    message,
                    BusinessRejectReasonValues.NotAuthorized,
                    "a drop-copy session may send no request");
            return;
        }
        if (precedesResendCutoff(session, message)) {
            rejectType(
                    session,
                    message,
                    BusinessRejectReasonValues.Other,
                    "OrigSendingTime precedes an outage of the gateway or a mismatch of the sequence numbers, so the request may have been applied before");
            return;
        }
        session.lastRequestTimeUs = session.maxSendingTimeUs;
        switch (message.getType()) {
            case FIX44MsgTypes.NewOrderSingle -> orderRequests.onNewOrder(session, message);
            case FIX44MsgTypes.OrderCancelRequest, FIX44MsgTypes.OrderCancelReplaceRequest ->
                orderRequests.onCancelOrReplace(session, message);
            case FIX44MsgTypes.OrderMassCancelRequest -> orderRequests.onMassCancel(session, message);
            case FIX44MsgTypes.OrderStatusRequest -> orderRequests.onStatusRequest(session, message);
            default ->
                rejectType(
                        session,
                        message,
                        BusinessRejectReasonValues.UnsupportedMessageType,
                        "the supported application messages are D, F, G, H and q");
        }
    }

    private static boolean precedesResendCutoff(FixSession session, InboundMessage request)
            throws InvalidFieldException {
        return session.resendCutoffTimeUs != FixSession.NO_TIME
                && (request.hasField(FIX44Tags.OrigSendingTime) || request.hasValue(FIX44Tags.PossDupFlag, "Y"))
                && request.getEpochTimeUs(FIX44Tags.OrigSendingTime) <= session.resendCutoffTimeUs;
    }

    private void rejectType(FixSession session, InboundMessage message, int reason, String text)
            throws InvalidFieldException {
        if (!Dictionary.isMessageType(message.getId(FIX44Tags.MsgType))) {
            throw new InvalidFieldException(
                    FIX44Tags.MsgType, SessionRejectReasonValues.InvalidMsgType, "is not a message type of FIX 4.4");
        }
        rejects.sendBusinessReject(session, message, reason, text);
    }

    private void requestResend(FixSession session, InboundMessage request) throws InvalidFieldException {
        long lastSentSeqNum = session.store.getNextSeqNum() - 1;
        long firstSeqNum = request.getInteger(FIX44Tags.BeginSeqNo, 1, lastSentSeqNum);
        long lastSeqNum = request.hasValue(FIX44Tags.EndSeqNo, "0")
                ? lastSentSeqNum
                : Math.min(lastSentSeqNum, request.getInteger(FIX44Tags.EndSeqNo, firstSeqNum, FixLimits.MAX_SEQ_NUM));
        Delivery delivery = session.delivery;
        if (delivery.isNewConnection && delivery.firstUnsentSeqNum != 0 && firstSeqNum > delivery.firstUnsentSeqNum) {
            onUnsentMessageSkipped(session);
        } else {
            resends.serveResendRequest(session, firstSeqNum, lastSeqNum);
        }
    }
}
