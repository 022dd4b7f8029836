package io.tidemark.server.session.client;

import io.tidemark.protocol.wire.ErrorCode;

/** A frame for which the connection is closed. The client receives the code and the message. */
public final class ProtocolViolationException extends Exception {
    private static final long serialVersionUID = 1;

    private final ErrorCode errorCode;

    public ProtocolViolationException(ErrorCode errorCode, String message) {
        super(message, null, false, false);
        this.errorCode = errorCode;
    }

    public static ProtocolViolationException createMalformed(String message) {
        return new ProtocolViolationException(ErrorCode.MALFORMED_FRAME, message);
    }

    public static ProtocolViolationException createUnexpected(String message) {
        return new ProtocolViolationException(ErrorCode.UNEXPECTED_MESSAGE, message);
    }

    public static ProtocolViolationException createForeignClientId() {
        return new ProtocolViolationException(ErrorCode.NOT_AUTHORIZED, "clientId belongs to another user");
    }

    public ErrorCode getErrorCode() {
        return errorCode;
    }
}
