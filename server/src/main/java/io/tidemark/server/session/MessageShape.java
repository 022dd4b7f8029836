package io.tidemark.server.session;

import static io.tidemark.server.session.ProtocolViolationException.createMalformed;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The header and the fixed length that every message of one type must have. */
final class MessageShape {
    private final MessageDecoderFlyweight decoder;
    private final long header;
    private final int fixedLength;

    MessageShape(MessageDecoderFlyweight decoder) {
        this.decoder = decoder;
        header = Messages.encodeHeader(decoder);
        fixedLength = Messages.HEADER_LENGTH + decoder.sbeBlockLength();
    }

    /** Checks the header at {@code offset}, and that the fixed fields are among the {@code length} available bytes. */
    void checkMessage(DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        if (buffer.getLong(offset, LITTLE_ENDIAN) != header) {
            throw createHeaderViolation(new MessageHeaderDecoder().wrap(buffer, offset));
        }
        if (length < fixedLength) {
            throw createMalformed(FrameChecks.getMessageName(decoder) + " is truncated after " + length + " bytes");
        }
    }

    private ProtocolViolationException createHeaderViolation(MessageHeaderDecoder actual) {
        return createMalformed("%s has blockLength %d, schemaId %d and version %d; expected %d, %d and %d"
                .formatted(
                        FrameChecks.getMessageName(decoder),
                        actual.blockLength(),
                        actual.schemaId(),
                        actual.version(),
                        decoder.sbeBlockLength(),
                        decoder.sbeSchemaId(),
                        decoder.sbeSchemaVersion()));
    }
}
