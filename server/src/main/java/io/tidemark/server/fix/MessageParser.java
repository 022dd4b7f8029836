package io.tidemark.server.fix;

import static io.tidemark.fix.message.MessageFields.SEPARATOR;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.message.MessageFields;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds the messages in a connection's input. It keeps no state between them, so connections can share it. */
public final class MessageParser {
    public enum Result {
        /** More input is needed, and none is consumed. */
        INCOMPLETE,

        /** Bytes are consumed that FIX requires to be ignored. The gap in the sequence numbers causes their resend. */
        GARBLED,

        MESSAGE
    }

    private static final byte[] MESSAGE_START = "8=FIX".getBytes(US_ASCII);
    private static final byte[] CHECKSUM_START = "10=".getBytes(US_ASCII);
    private static final int CHECKSUM_FIELD_LENGTH = "10=000|".length();
    private static final int BODY_LENGTH_INDEX = 1;
    private static final int MSG_TYPE_INDEX = 2;

    private final MessageFields fields = new MessageFields();
    private final UnsafeBuffer bytes = new UnsafeBuffer();
    private long remainderLength;

    /** Returns the latest message from {@code BeginString} up to {@code CheckSum}, or its start if it is unusable. */
    public MessageFields getFields() {
        return fields;
    }

    /** Returns how many more bytes belong to the latest message, which is too long. The caller discards them. */
    long getRemainderLength() {
        return remainderLength;
    }

    /**
     * A resend cannot repair a message that is too long, or one that its sender has encoded wrongly. The start of such a
     * message is returned, so that the acceptor rejects it and consumes its sequence number.
     */
    public Result parseMessage(ByteBuffer input) {
        bytes.wrap(input);
        remainderLength = 0;
        int start = input.position();
        int limit = input.limit();
        if (!mayStartWith(MESSAGE_START, start, limit)) {
            return skipToNextMessage(input, start + 1);
        }
        int bodyStart = findBodyStart(start, Math.min(limit, start + FixLimits.MAX_PREFIX_LENGTH));
        if (bodyStart < 0) {
            return limit - start < FixLimits.MAX_PREFIX_LENGTH
                    ? Result.INCOMPLETE
                    : skipToNextMessage(input, start + 1);
        }
        int bodyLength = parseBodyLength(start, bodyStart);
        if (bodyLength < 0) {
            return skipToNextMessage(input, start + 1);
        }
        int bodyEnd = bodyStart + Math.min(bodyLength, FixLimits.MAX_MESSAGE_LENGTH);
        if (bodyEnd + CHECKSUM_FIELD_LENGTH > limit) {
            return Result.INCOMPLETE;
        }
        boolean isTooLong = bodyLength > FixLimits.MAX_MESSAGE_LENGTH;
        if (!isTooLong && !hasValidChecksum(start, bodyEnd)) {
            return skipToNextMessage(input, bodyEnd);
        }
        boolean isWellFormed = fields.parse(bytes, start, bodyEnd - start);
        input.position(isTooLong ? bodyEnd : bodyEnd + CHECKSUM_FIELD_LENGTH);
        if (fields.findIndex(FIX44Tags.MsgType, 0) != MSG_TYPE_INDEX
                || !(isWellFormed || isTooLong || fields.hasValue(FIX44Tags.PossDupFlag, "Y"))) {
            return Result.GARBLED;
        }
        if (isTooLong) {
            remainderLength = (long) bodyLength - FixLimits.MAX_MESSAGE_LENGTH + CHECKSUM_FIELD_LENGTH;
        }
        return Result.MESSAGE;
    }

    /** Returns the index behind the second separator, or -1. */
    private int findBodyStart(int start, int end) {
        int separatorCount = 0;
        for (int index = start; index < end; index++) {
            if (bytes.getByte(index) == SEPARATOR && ++separatorCount == 2) {
                return index + 1;
            }
        }
        return -1;
    }

    private int parseBodyLength(int start, int bodyStart) {
        if (!fields.parse(bytes, start, bodyStart - start)
                || fields.getTag(BODY_LENGTH_INDEX) != FIX44Tags.BodyLength) {
            return -1;
        }
        return fields.parseNumber(BODY_LENGTH_INDEX);
    }

    private boolean hasValidChecksum(int start, int bodyEnd) {
        int sum = 0;
        for (int index = start; index < bodyEnd; index++) {
            sum += bytes.getByte(index);
        }
        int valueEnd = bodyEnd + CHECKSUM_FIELD_LENGTH - 1;
        return mayStartWith(CHECKSUM_START, bodyEnd, valueEnd)
                && MessageFields.parseDigits(bytes, bodyEnd + CHECKSUM_START.length, valueEnd) == (sum & 0xFF)
                && bytes.getByte(valueEnd) == SEPARATOR;
    }

    private Result skipToNextMessage(ByteBuffer input, int firstIndex) {
        int index = firstIndex;
        while (!mayStartWith(MESSAGE_START, index, input.limit())) {
            index++;
        }
        input.position(index);
        return Result.GARBLED;
    }

    /** Compares the bytes that have arrived, which end at {@code end}. */
    private boolean mayStartWith(byte[] prefix, int start, int end) {
        for (int index = 0; index < prefix.length && start + index < end; index++) {
            if (bytes.getByte(start + index) != prefix[index]) {
                return false;
            }
        }
        return true;
    }
}
