package io.tidemark.server.session;

import io.tidemark.protocol.wire.ErrorCode;

/** A frame for which the connection is closed. The client receives the code and the message. */
final class ProtocolViolationException extends Exception {
    private static final long serialVersionUID = 1;

    private final ErrorCode errorCode;

    ProtocolViolationException(ErrorCode errorCode, String message) {
        super(message, null, false, false);
        this.errorCode = errorCode;
    }

    static ProtocolViolationException createMalformed(String message) {
        return new ProtocolViolationException(ErrorCode.MALFORMED_FRAME, message);
    }

    static ProtocolViolationException createUnexpected(String message) {
        return new ProtocolViolationException(ErrorCode.UNEXPECTED_MESSAGE, message);
    }

    static ProtocolViolationException createForeignClientId() {
        return new ProtocolViolationException(ErrorCode.NOT_AUTHORIZED, "clientId belongs to another user");
    }

    ErrorCode getErrorCode() {
        return errorCode;
    }
}
