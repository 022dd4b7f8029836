package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;

/** Encodes the responses that refuse a message as a whole. */
final class Rejects {
    private final FixSender sender;

    Rejects(FixSender sender) {
        this.sender = sender;
    }

    void sendReject(FixSession session, InboundMessage message, InvalidFieldException error) {
        FieldWriter reject = beginReject(message)
                .addInteger(FIX44Tags.RefTagID, error.tag)
                .addInteger(FIX44Tags.SessionRejectReason, error.sessionRejectReason)
                .addText(FIX44Tags.Text, String.valueOf(error.getMessage()));
        sender.send(session, FIX44MsgTypes.Reject, reject);
    }

    void sendBusinessReject(FixSession session, InboundMessage message, int reason, String text) {
        FieldWriter reject = beginReject(message);
        copyId(message, FIX44Tags.ClOrdID, reject, FIX44Tags.BusinessRejectRefID);
        reject.addInteger(FIX44Tags.BusinessRejectReason, reason).addText(FIX44Tags.Text, text);
        sender.send(session, FIX44MsgTypes.BusinessMessageReject, reject);
    }

    private FieldWriter beginReject(InboundMessage message) {
        FieldWriter reject = sender.beginResponse(message);
        copyId(message, FIX44Tags.MsgSeqNum, reject, FIX44Tags.RefSeqNum);
        copyId(message, FIX44Tags.MsgType, reject, FIX44Tags.RefMsgType);
        return reject;
    }

    private static void copyId(InboundMessage message, int tag, FieldWriter reject, int rejectTag) {
        CharSequence value = message.fields.findValue(tag);
        if (value != null && InboundMessage.isId(value)) {
            reject.addText(rejectTag, value);
        }
    }
}
