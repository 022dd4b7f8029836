package io.tidemark.server.session.client;

import static io.tidemark.server.session.client.ProtocolViolationException.createMalformed;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * The header that every message of one type must have. As SBE prescribes, a client may use an earlier or a later version of
 * the schema: its fixed fields end after its own {@code blockLength}.
 */
public final class MessageShape {
    private final MessageDecoderFlyweight decoder;
    private final long currentHeader;
    private final int firstBlockLength;
    private final int extensionVersion;

    /** For a message that has the same fields in every version of the schema. */
    public MessageShape(MessageDecoderFlyweight decoder) {
        this(decoder, decoder.sbeBlockLength(), /* extensionVersion= */ 1);
    }

    /** {@code firstBlockLength} is the message's {@code blockLength} before the schema's {@code extensionVersion}. */
    public MessageShape(MessageDecoderFlyweight decoder, int firstBlockLength, int extensionVersion) {
        this.extensionVersion = extensionVersion;
        this.decoder = decoder;
        this.firstBlockLength = firstBlockLength;
        currentHeader = Messages.encodeHeader(decoder);
    }

    /** Checks the header at {@code offset}, and that the fixed fields are among the {@code length} available bytes. */
    public void checkMessage(DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        if (buffer.getLong(offset, LITTLE_ENDIAN) != currentHeader) {
            checkOtherVersion(new MessageHeaderDecoder().wrap(buffer, offset));
        }
        if (length < Messages.getFixedLength(buffer, offset)) {
            throw createMalformed(FrameChecks.getMessageName(decoder) + " is truncated after " + length + " bytes");
        }
    }

    private void checkOtherVersion(MessageHeaderDecoder header) throws ProtocolViolationException {
        int blockLength = header.version() < extensionVersion ? firstBlockLength : decoder.sbeBlockLength();
        boolean isLater = header.version() > decoder.sbeSchemaVersion();
        boolean hasValidLength = isLater ? header.blockLength() >= blockLength : header.blockLength() == blockLength;
        if (header.version() == 0 || header.schemaId() != decoder.sbeSchemaId() || !hasValidLength) {
            throw createHeaderViolation(header);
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
