package io.tidemark.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MessageHeaderDecoder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.agrona.sbe.MessageFlyweight;

/** Reads and writes the SBE header that precedes every message. Only {@link #encode} allocates. */
public final class Messages {
    public static final int HEADER_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH;

    /** The price of a market order, and the value of a price field that does not apply. */
    public static final long NO_PRICE = Long.MIN_VALUE;

    private Messages() {}

    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return getUnsignedShort(buffer, offset + MessageHeaderDecoder.templateIdEncodingOffset());
    }

    /** Returns the length, header included, of a message that has no groups and no variable-length data. */
    public static int getFixedLength(DirectBuffer buffer, int offset) {
        return HEADER_LENGTH + getUnsignedShort(buffer, offset);
    }

    /** Points {@code decoder} at the message whose header starts at {@code offset}. */
    public static <D extends MessageDecoderFlyweight> D wrapDecoder(D decoder, DirectBuffer buffer, int offset) {
        decoder.wrap(buffer, offset + HEADER_LENGTH, getUnsignedShort(buffer, offset), getVersion(buffer, offset));
        return decoder;
    }

    /** Writes a header at {@code offset} and points {@code encoder} behind it. The caller sets every field. */
    public static <E extends MessageEncoderFlyweight> E wrapEncoder(E encoder, MutableDirectBuffer buffer, int offset) {
        buffer.putLong(offset, encodeHeader(encoder), LITTLE_ENDIAN);
        encoder.wrap(buffer, offset + HEADER_LENGTH);
        return encoder;
    }

    /** Returns a whole message whose fields {@code writeFields} sets. It allocates, so it is for rare messages. */
    public static <E extends MessageEncoderFlyweight> byte[] encode(E encoder, Consumer<E> writeFields) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        writeFields.accept(wrapEncoder(encoder, buffer, 0));
        return Arrays.copyOf(buffer.byteArray(), HEADER_LENGTH + encoder.encodedLength());
    }

    /** Returns the header of {@code message}'s type as a little-endian int64. */
    public static long encodeHeader(MessageFlyweight message) {
        return message.sbeBlockLength()
                | (long) message.sbeTemplateId() << 16
                | (long) message.sbeSchemaId() << 32
                | (long) message.sbeSchemaVersion() << 48;
    }

    public static Flag toFlag(boolean value) {
        return value ? Flag.TRUE : Flag.FALSE;
    }

    /** Returns the schema version in the header at {@code offset}. */
    public static int getVersion(DirectBuffer buffer, int offset) {
        return getUnsignedShort(buffer, offset + MessageHeaderDecoder.versionEncodingOffset());
    }

    private static int getUnsignedShort(DirectBuffer buffer, int offset) {
        return Short.toUnsignedInt(buffer.getShort(offset, LITTLE_ENDIAN));
    }
}
