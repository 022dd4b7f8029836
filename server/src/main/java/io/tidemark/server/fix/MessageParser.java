package io.tidemark.server.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageParser;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.tidemark.gateway.fix.FixLimits;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Takes whole messages from a connection's input. It checks {@code BodyLength} and the tags itself, because the
 * library reads any byte in them as a digit, and a negative length would move its parser backwards.
 */
public final class MessageParser {
    private static final byte SEPARATOR = 1;
    private static final byte[] PREFIX =
            ("8=" + MessageFramer.BEGIN_STRING + (char) SEPARATOR + "9=").getBytes(ISO_8859_1);
    private static final int MAX_LENGTH_DIGIT_COUNT = 9;
    private static final int CHECKSUM_FIELD_LENGTH = 7;
    private static final int MAX_TAG = 99_999;

    private final FIXMessageParser parser;

    /** Leaves room for malformed tags, which can grow when they are encoded again. */
    private final ByteBuffer encodedFields = ByteBuffer.allocate(2 * FixLimits.MAX_MESSAGE_LENGTH);

    private final UnsafeBuffer encodedFieldsView = new UnsafeBuffer();
    private FIXMessage message = new FIXMessage(0, 1);

    // Of the message at the input's position.
    private int bodyStart;
    private int bodyLength;

    public MessageParser() {
        FIXConfig config = FIXConfig.newBuilder()
                .setMaxFieldCount(FixLimits.MAX_FIELD_COUNT)
                .setFieldCapacity(FixLimits.MAX_VALUE_LENGTH + 1)
                .build();
        parser = new FIXMessageParser(config, parsedMessage -> message = parsedMessage);
    }

    /**
     * Consumes and returns the next message, which is valid until the next call, or returns null if none is complete.
     * As FIX requires, a message with a wrong checksum is skipped: the gap in the sequence numbers causes its resend.
     */
    public @Nullable FIXMessage parseMessage(ByteBuffer input) throws ProtocolException {
        while (locateBody(input)) {
            int end = bodyStart + bodyLength + CHECKSUM_FIELD_LENGTH;
            int limit = input.limit();
            try {
                if (parseFrame(input.limit(end))) {
                    checkTags(input.position(bodyStart).limit(bodyStart + bodyLength));
                    return message;
                }
            } finally {
                input.limit(limit).position(end);
            }
        }
        return null;
    }

    /** Returns the fields of the latest message for the log, which must hold no secret. */
    DirectBuffer encodeWithoutPasswords() {
        for (int index = 0; index < message.getFieldCount(); index++) {
            int tag = message.tagAt(index);
            if (tag == FIX44Tags.Password || tag == FIX44Tags.NewPassword || tag == FIX44Tags.RawData) {
                message.valueAt(index).setString("");
                message.put(encodedFields.clear());
                encodedFields.flip();
            }
        }
        encodedFieldsView.wrap(encodedFields, 0, encodedFields.limit());
        return encodedFieldsView;
    }

    /** Returns whether the whole message has arrived. */
    private boolean locateBody(ByteBuffer input) throws ProtocolException {
        bodyLength = 0;
        for (int index = 0; index < input.remaining(); index++) {
            byte value = input.get(input.position() + index);
            if (index > PREFIX.length && value == SEPARATOR) {
                bodyStart = input.position() + index + 1;
                return bodyStart + bodyLength + CHECKSUM_FIELD_LENGTH <= input.limit();
            }
            boolean isExpected = index < PREFIX.length
                    ? value == PREFIX[index]
                    : value >= '0' && value <= '9' && index < PREFIX.length + MAX_LENGTH_DIGIT_COUNT;
            if (!isExpected) {
                throw new ProtocolException("a message must start with BeginString FIX.4.4 and a numeric BodyLength");
            }
            bodyLength = index < PREFIX.length ? 0 : 10 * bodyLength + value - '0';
            if (bodyLength > FixLimits.MAX_MESSAGE_LENGTH) {
                throw new ProtocolException("BodyLength exceeds the limit of " + FixLimits.MAX_MESSAGE_LENGTH);
            }
        }
        return false;
    }

    private boolean parseFrame(ByteBuffer frame) throws ProtocolException {
        try {
            return parser.parse(frame);
        } catch (IOException overflow) {
            throw new ProtocolException("a message may have %d fields of %d bytes each"
                    .formatted(FixLimits.MAX_FIELD_COUNT, FixLimits.MAX_VALUE_LENGTH));
        }
    }

    private void checkTags(ByteBuffer body) throws ProtocolException {
        boolean isValid = true;
        for (int index = 0; index < message.getFieldCount(); index++) {
            isValid &= message.tagAt(index) >= 1 && message.tagAt(index) <= MAX_TAG;
        }
        if (isValid) {
            message.put(encodedFields.clear());
            isValid = encodedFields.flip().equals(body);
        }
        if (!isValid) {
            throw new ProtocolException("a tag must be a number from 1 to " + MAX_TAG);
        }
    }
}
