package io.tidemark.client.core;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.ErrorCode;
import java.io.IOException;

/** A node closed the connection with a {@code ProtocolError}, for example because a token is invalid. */
public final class SessionRefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final ErrorCode errorCode;

    SessionRefusedException(ErrorCode errorCode, String text) {
        super(Codes.getCode(errorCode) + ": " + text);
        this.errorCode = errorCode;
    }

    public ErrorCode getErrorCode() {
        return errorCode;
    }

    /** A failed authentication at one replica is not permanent, since its credentials file may lack a new token. */
    boolean isPermanent() {
        return switch (errorCode) {
            case IDLE_TIMEOUT, LIMIT_EXCEEDED, SESSION_REPLACED, AUTHENTICATION_FAILED -> false;
            default -> true;
        };
    }
}
