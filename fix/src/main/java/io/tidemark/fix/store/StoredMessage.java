package io.tidemark.fix.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.Dictionary;
import java.nio.ByteBuffer;

/** A reader's reusable copy of one message of a {@link MessageStore}. */
public final class StoredMessage {
    private static final ByteBuffer POSS_RESEND = ByteBuffer.wrap("97=Y\1".getBytes(US_ASCII));
    private static final String REF_SEQ_NUM_PREFIX = "\1" + FIX44Tags.RefSeqNum + "=";

    final ByteBuffer body = ByteBuffer.allocate(MessageStore.MAX_BODY_LENGTH);
    char type;
    long sendingTimeMs;

    public char getType() {
        return type;
    }

    public long getSendingTimeMs() {
        return sendingTimeMs;
    }

    /** Returns the fields behind the standard header. */
    public ByteBuffer getBody() {
        return body;
    }

    /**
     * Puts {@code PossResend} first, where it continues the header, unless it is there. The {@code RefSeqNum} of a reject
     * becomes 0, because the client may have used that number again.
     */
    void markResend() {
        if (body.mismatch(POSS_RESEND) == POSS_RESEND.capacity()) {
            return;
        }
        int length = body.limit();
        System.arraycopy(body.array(), 0, body.array(), POSS_RESEND.capacity(), length);
        body.limit(POSS_RESEND.capacity() + length).put(0, POSS_RESEND.array());
        int index = Dictionary.isReject(type) ? Dictionary.findValueIndex(body, REF_SEQ_NUM_PREFIX) : -1;
        for (; index >= 0 && body.get(index) != '\1'; index++) {
            body.put(index, (byte) '0');
        }
    }
}
