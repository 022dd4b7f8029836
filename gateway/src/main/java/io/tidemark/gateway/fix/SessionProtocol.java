package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.BusinessRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.util.function.LongFunction;
import org.agrona.concurrent.UnsafeBuffer;

/** Puts a session's messages in sequence, applies each once, and answers the administrative ones. */
final class SessionProtocol {
    private final SessionLifecycle lifecycle;
    private final MessageSender sender;
    private final OrderRequests orderRequests;
    private final LongFunction<ConnectionListener> connections;

    SessionProtocol(
            SessionLifecycle lifecycle,
            MessageSender sender,
            OrderRequests orderRequests,
            LongFunction<ConnectionListener> connections) {
        this.lifecycle = lifecycle;
        this.sender = sender;
        this.orderRequests = orderRequests;
        this.connections = connections;
    }

    /** Applies a message as it arrives, an accepted Logon included, and then those that waited for it. */
    void onMessage(FixSession session, InboundMessage message) {
        lifecycle.recordReceipt(session);
        try {
            sequenceMessage(session, message);
        } catch (InvalidFieldException invalidHeader) {
            lifecycle.logOut(session, String.valueOf(invalidHeader.getMessage()));
        }
        InboundSequence inbound = session.inbound;
        for (byte[] fields = inbound.pollExpectedMessage(); fields != null; fields = inbound.pollExpectedMessage()) {
            message.parse(new UnsafeBuffer(fields));
            applyInSequence(session, message);
        }
        if (inbound.detectNewGap()) {
            sender.send(
                    session,
                    FIX44MsgTypes.ResendRequest,
                    sender.beginBody()
                            .addInteger(FIX44Tags.BeginSeqNo, inbound.getExpectedSeqNum())
                            .addInteger(FIX44Tags.EndSeqNo, 0));
        }
    }

    private void sequenceMessage(FixSession session, InboundMessage message) throws InvalidFieldException {
        checkCompId(message, FIX44Tags.SenderCompID, session.senderCompId);
        checkCompId(message, FIX44Tags.TargetCompID, session.targetCompId);
        long seqNum = message.getInteger(FIX44Tags.MsgSeqNum, 0, FixLimits.MAX_SEQ_NUM);
        long expectedSeqNum = session.inbound.getExpectedSeqNum();
        if (message.getType() == FIX44MsgTypes.SequenceReset && !message.hasValue(FIX44Tags.GapFillFlag, "Y")) {
            applyMessage(session, message, seqNum);
        } else if (seqNum < expectedSeqNum) {
            if (!message.hasValue(FIX44Tags.PossDupFlag, "Y")) {
                lifecycle.logOutForLowSeqNum(session, seqNum);
            }
        } else {
            if (seqNum == expectedSeqNum) {
                applyInSequence(session, message);
            } else {
                session.inbound.addWaitingMessage(seqNum, message.copyFields());
            }
            if (isAppliedOnArrival(message)) {
                applyMessage(session, message, seqNum);
            }
        }
    }

    /** A resend request must not wait behind a gap, or two sides that both have one would wait for each other. */
    private static boolean isAppliedOnArrival(InboundMessage message) {
        return message.getType() == FIX44MsgTypes.ResendRequest || message.getType() == FIX44MsgTypes.Logout;
    }

    private void applyInSequence(FixSession session, InboundMessage message) {
        long seqNum = session.inbound.getExpectedSeqNum();
        session.inbound.advanceTo(seqNum + 1);
        if (!isAppliedOnArrival(message)) {
            applyMessage(session, message, seqNum);
        }
    }

    private void applyMessage(FixSession session, InboundMessage message, long seqNum) {
        try {
            switch (message.getType()) {
                case FIX44MsgTypes.Logon,
                        FIX44MsgTypes.Heartbeat,
                        FIX44MsgTypes.Reject,
                        FIX44MsgTypes.BusinessMessageReject -> {}
                case FIX44MsgTypes.TestRequest ->
                    sender.send(
                            session,
                            FIX44MsgTypes.Heartbeat,
                            sender.beginBody().addText(FIX44Tags.TestReqID, message.getId(FIX44Tags.TestReqID)));
                case FIX44MsgTypes.ResendRequest -> requestResend(session, message);
                case FIX44MsgTypes.SequenceReset ->
                    session.inbound.advanceTo(message.getInteger(
                            FIX44Tags.NewSeqNo, session.inbound.getExpectedSeqNum(), FixLimits.MAX_SEQ_NUM));
                case FIX44MsgTypes.Logout -> lifecycle.logOut(session, "logout confirmed");
                default -> applyApplicationMessage(session, message, seqNum);
            }
        } catch (InvalidFieldException error) {
            FieldWriter reject = sender.beginBody()
                    .addInteger(FIX44Tags.RefSeqNum, seqNum)
                    .addInteger(FIX44Tags.RefTagID, error.tag)
                    .addInteger(FIX44Tags.SessionRejectReason, error.sessionRejectReason)
                    .addText(FIX44Tags.Text, String.valueOf(error.getMessage()));
            sender.send(session, FIX44MsgTypes.Reject, reject);
        }
    }

    private void applyApplicationMessage(FixSession session, InboundMessage message, long seqNum)
            throws InvalidFieldException {
        if (session.isDropCopy) {
            rejectType(
                    session,
                    message,
                    seqNum,
                    BusinessRejectReasonValues.NotAuthorized,
                    "a drop-copy session may send no request");
            return;
        }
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
                        seqNum,
                        BusinessRejectReasonValues.UnsupportedMessageType,
                        "the supported application messages are D, F, G, H and q");
        }
    }

    private void rejectType(FixSession session, InboundMessage message, long seqNum, int reason, String text)
            throws InvalidFieldException {
        FieldWriter reject = sender.beginBody()
                .addInteger(FIX44Tags.RefSeqNum, seqNum)
                .addText(FIX44Tags.RefMsgType, message.getId(FIX44Tags.MsgType))
                .addInteger(FIX44Tags.BusinessRejectReason, reason)
                .addText(FIX44Tags.Text, text);
        sender.send(session, FIX44MsgTypes.BusinessMessageReject, reject);
    }

    /** The connection skips evicted messages with a gap fill. A client cannot see that, so a News message says it. */
    private void requestResend(FixSession session, InboundMessage request) throws InvalidFieldException {
        long lastSentSeqNum = session.store.getNextSeqNum() - 1;
        long firstSeqNum = request.getInteger(FIX44Tags.BeginSeqNo, 1, lastSentSeqNum);
        long lastSeqNum = request.hasValue(FIX44Tags.EndSeqNo, "0")
                ? lastSentSeqNum
                : Math.min(lastSentSeqNum, request.getInteger(FIX44Tags.EndSeqNo, firstSeqNum, FixLimits.MAX_SEQ_NUM));
        connections.apply(session.connectionId).onResendRequested(firstSeqNum, lastSeqNum);
        if (firstSeqNum < session.store.getFirstSeqNum()) {
            long lastEvictedSeqNum = Math.min(lastSeqNum, session.store.getFirstSeqNum() - 1);
            FieldWriter notice = sender.beginBody()
                    .addText(FIX44Tags.Headline, "resend_gap")
                    .addInteger(FIX44Tags.NoLinesOfText, 1)
                    .addText(
                            FIX44Tags.Text,
                            "messages " + firstSeqNum + " to " + lastEvictedSeqNum + " are no longer retained");
            sender.send(session, FIX44MsgTypes.News, notice);
        }
    }

    private static void checkCompId(InboundMessage message, int tag, String expected) throws InvalidFieldException {
        if (!message.hasValue(tag, expected)) {
            throw InboundMessage.createValueError(tag, "must be " + expected + ", as in the Logon");
        }
    }
}
