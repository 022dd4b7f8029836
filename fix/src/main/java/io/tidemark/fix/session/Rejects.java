package io.tidemark.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.InboundMessage;
import io.tidemark.fix.message.InvalidFieldException;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.store.FieldWriter;

/** Encodes the responses that refuse a message as a whole. */
public final class Rejects {
    private final FixSender sender;

    public Rejects(FixSender sender) {
        this.sender = sender;
    }

    public void sendReject(FixSession session, InboundMessage message, InvalidFieldException error) {
        FieldWriter reject = beginReject(message)
                .addInteger(FIX44Tags.RefTagID, error.tag)
                .addInteger(FIX44Tags.SessionRejectReason, error.sessionRejectReason)
                .addText(FIX44Tags.Text, String.valueOf(error.getMessage()));
        sender.send(session, FIX44MsgTypes.Reject, reject);
    }

    public void sendBusinessReject(FixSession session, InboundMessage message, int reason, String text) {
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
