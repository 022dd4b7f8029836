package io.tidemark.server.connection;

import static io.tidemark.server.session.client.ProtocolViolationException.createMalformed;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.LogonDecoder;
import io.tidemark.server.session.client.FrameChecks;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Reads the one frame that an unauthenticated client may send. */
final class LogonParser {
    private static final int MAX_TOKEN_LENGTH = 256;

    private LogonParser() {}

    static List<String> parseTokens(DirectBuffer buffer, int offset, int length) throws ProtocolViolationException {
        if (length < Messages.HEADER_LENGTH + LogonDecoder.BLOCK_LENGTH + LogonDecoder.TokensDecoder.HEADER_SIZE) {
            throw createMalformed("Logon is truncated after " + length + " bytes");
        }
        // The version is read before the header is checked, because another version's header may differ.
        LogonDecoder logon = Messages.wrapDecoder(new LogonDecoder(), buffer, offset);
        if (logon.protocolVersion() != SessionProtocol.VERSION) {
            throw new ProtocolViolationException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "protocolVersion is " + logon.protocolVersion() + "; this node supports "
                            + SessionProtocol.VERSION);
        }
        LogonDecoder.TokensDecoder group = FrameChecks.wrapMessage(
                        logon, buffer, offset, length - LogonDecoder.TokensDecoder.HEADER_SIZE)
                .tokens();
        if (logon.actingVersion() <= LogonDecoder.SCHEMA_VERSION) {
            FrameChecks.checkRange("the blockLength of tokens", group.actingBlockLength(), 0, 0);
        }
        FrameChecks.checkRange("the number of tokens", group.count(), 1, SessionProtocol.MAX_TOKEN_COUNT);
        List<String> tokens = new ArrayList<>();
        for (LogonDecoder.TokensDecoder entry : group) {
            FrameChecks.checkVariableField("a token", logon, offset + length);
            FrameChecks.checkRange("the length of a token", entry.tokenLength(), 0, MAX_TOKEN_LENGTH);
            tokens.add(entry.token());
        }
        FrameChecks.checkFrameEnd(logon, offset + length);
        return tokens;
    }
}
