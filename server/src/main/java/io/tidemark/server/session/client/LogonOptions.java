package io.tidemark.server.session.client;

import static io.tidemark.server.session.client.FrameChecks.checkRange;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import org.agrona.DirectBuffer;

/** The validated fields of an {@code OpenSession}. */
public record LogonOptions(
        long clientId,
        long resumePosition,
        boolean isDropCopy,
        boolean cancelsOnDisconnect,
        boolean usesWindow,
        boolean receivesWarnings,
        int schemaVersion) {
    private static final MessageShape OPEN_SESSION = new MessageShape(
            new OpenSessionDecoder(),
            OpenSessionDecoder.usesWindowEncodingOffset(),
            OpenSessionDecoder.usesWindowSinceVersion());

    public static LogonOptions parse(DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        OPEN_SESSION.checkMessage(buffer, offset, length);
        OpenSessionDecoder message = Messages.wrapDecoder(new OpenSessionDecoder(), buffer, offset);
        FrameChecks.checkFrameEnd(message, offset + length);
        return new LogonOptions(
                checkRange("clientId", message.clientId(), 1, SessionProtocol.MAX_CLIENT_ID),
                checkRange("resumePosition", message.resumePosition(), SessionProtocol.LATEST_POSITION, Long.MAX_VALUE),
                checkRange("dropCopy", message.dropCopyRaw(), 0, 1) == 1,
                checkRange("cancelOnDisconnect", message.cancelOnDisconnectRaw(), 0, 1) == 1,
                message.usesWindowRaw() == Flag.TRUE.value(),
                message.warningsRaw() == Flag.TRUE.value(),
                message.actingVersion());
    }
}
