package io.tidemark.server.session.client;

import static io.tidemark.server.session.client.ProtocolViolationException.createMalformed;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.Messages;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Checks untrusted bytes before a generated decoder reads them, because the decoders check nothing themselves. */
public final class FrameChecks {
    private FrameChecks() {}

    /** Returns the template id of the message at {@code offset}, of which {@code length} bytes are available. */
    public static int readTemplateId(DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        if (length < Messages.HEADER_LENGTH) {
            throw createMalformed(
                    "a message header needs " + Messages.HEADER_LENGTH + " bytes, but " + length + " remain");
        }
        return Messages.getTemplateId(buffer, offset);
    }

    /** Wraps a message whose template id has been read, after checking its header and that its fixed fields are there. */
    public static <D extends MessageDecoderFlyweight> D wrapMessage(
            D decoder, DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        new MessageShape(decoder).checkMessage(buffer, offset, length);
        return Messages.wrapDecoder(decoder, buffer, offset);
    }

    /** Wraps a message of fixed length that must fill its frame. */
    public static <D extends MessageDecoderFlyweight> D wrapFrame(
            D decoder, DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        checkFrameEnd(wrapMessage(decoder, buffer, offset, length), offset + length);
        return decoder;
    }

    /**
     * Checks that {@code decoder} has consumed the frame, which ends at the offset {@code frameEnd}. A later version of the
     * schema may have appended groups or variable-length fields.
     */
    public static void checkFrameEnd(MessageDecoderFlyweight decoder, int frameEnd) throws ProtocolViolationException {
        boolean isLaterVersion = Messages.getVersion(decoder.buffer(), decoder.offset() - Messages.HEADER_LENGTH)
                > decoder.sbeSchemaVersion();
        if (decoder.limit() != frameEnd && !isLaterVersion) {
            throw createMalformed(
                    getMessageName(decoder) + " is followed by " + (frameEnd - decoder.limit()) + " bytes");
        }
    }

    /** Checks that the next variable-length field of {@code decoder} lies within the frame. */
    public static void checkVariableField(String field, MessageDecoderFlyweight decoder, int frameEnd)
            throws ProtocolViolationException {
        int availableLength = frameEnd - decoder.limit() - Integer.BYTES;
        if (availableLength < 0
                || Integer.toUnsignedLong(decoder.buffer().getInt(decoder.limit(), LITTLE_ENDIAN)) > availableLength) {
            throw createMalformed(field + " of " + getMessageName(decoder) + " extends beyond its frame");
        }
    }

    public static long checkRange(String field, long value, long minValue, long maxValue)
            throws ProtocolViolationException {
        if (value < minValue || value > maxValue) {
            throw createMalformed(field + " is " + value + "; expected " + minValue + " to " + maxValue);
        }
        return value;
    }

    static String getMessageName(MessageDecoderFlyweight decoder) {
        return decoder.getClass().getSimpleName().replace("Decoder", "");
    }
}
