package io.tidemark.server.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.store.FieldWriter;
import java.nio.ByteBuffer;

/** Writes whole FIX 4.4 messages: {@code BeginString}, {@code BodyLength}, header, body and {@code CheckSum}. */
public final class MessageFramer {
    private final FieldWriter header = new FieldWriter();
    private final FIXMessage envelope = new FIXMessage(2, 16);
    private final String senderCompId;
    private final String targetCompId;

    public MessageFramer(String senderCompId, String targetCompId) {
        this.senderCompId = senderCompId;
        this.targetCompId = targetCompId;
    }

    /** Returns false if a CompID is too long for a header. */
    boolean canWriteHeader() {
        return Math.max(senderCompId.length(), targetCompId.length()) <= FieldWriter.MAX_VALUE_LENGTH;
    }

    /** Starts the header of the next message. The caller may add optional header fields. */
    public FieldWriter beginHeader(char type, long seqNum, long sendingTimeMs) {
        return header.begin()
                .addChar(FIX44Tags.MsgType, type)
                .addText(FIX44Tags.SenderCompID, senderCompId)
                .addText(FIX44Tags.TargetCompID, targetCompId)
                .addInteger(FIX44Tags.MsgSeqNum, seqNum)
                .addTimestamp(FIX44Tags.SendingTime, sendingTimeMs);
    }

    /** A client rejects a duplicate that seems older than its original, as it would if this leader's clock lags. */
    void beginDuplicateHeader(char type, long seqNum, long originalTimeMs, long wallTimeMs) {
        beginHeader(type, seqNum, Math.max(originalTimeMs, wallTimeMs))
                .addChar(FIX44Tags.PossDupFlag, 'Y')
                .addTimestamp(FIX44Tags.OrigSendingTime, originalTimeMs);
    }

    /** {@code output} needs room for {@link FixLimits#MAX_MESSAGE_LENGTH} bytes. */
    public void writeMessage(ByteBuffer body, ByteBuffer output) {
        ByteBuffer headerBytes = header.encode();
        int start = output.position();
        envelope.reset();
        envelope.addField(FIX44Tags.BeginString).setString(FixLimits.BEGIN_STRING);
        envelope.addField(FIX44Tags.BodyLength).setInt((long) headerBytes.remaining() + body.remaining());
        envelope.put(output);
        output.put(headerBytes).put(body);

        int sum = 0;
        for (int index = start; index < output.position(); index++) {
            sum += output.get(index);
        }
        envelope.reset();
        envelope.addField(FIX44Tags.CheckSum).setCheckSum(sum);
        envelope.put(output);
    }
}
