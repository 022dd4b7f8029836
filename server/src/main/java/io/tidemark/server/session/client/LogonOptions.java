package io.tidemark.server.session.client;

import static io.tidemark.server.session.client.FrameChecks.checkRange;

import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.OpenSessionDecoder;

/** The validated fields of an {@code OpenSession}. */
public record LogonOptions(
        long clientId, long resumePosition, boolean isDropCopy, boolean cancelsOnDisconnect, int schemaVersion) {
    public static LogonOptions parse(OpenSessionDecoder message) throws ProtocolViolationException {
        return new LogonOptions(
                checkRange("clientId", message.clientId(), 1, SessionProtocol.MAX_CLIENT_ID),
                checkRange("resumePosition", message.resumePosition(), SessionProtocol.LATEST_POSITION, Long.MAX_VALUE),
                checkRange("dropCopy", message.dropCopyRaw(), 0, 1) == 1,
                checkRange("cancelOnDisconnect", message.cancelOnDisconnectRaw(), 0, 1) == 1,
                message.actingVersion());
    }
}
