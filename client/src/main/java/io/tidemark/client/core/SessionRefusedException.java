package io.tidemark.client.core;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** A node closed the connection with a {@code ProtocolError}, for example because a token is invalid. */
public final class SessionRefusedException extends IOException {
    private static final long serialVersionUID = 1;

    private final ErrorCode errorCode;
    private final String alternateSeeds;

    SessionRefusedException(ErrorCode errorCode, String text, String alternateSeeds) {
        super(Codes.getCode(errorCode) + ": " + text);
        this.errorCode = errorCode;
        this.alternateSeeds = alternateSeeds;
    }

    public ErrorCode getErrorCode() {
        return errorCode;
    }

    /** Returns the replicas of other groups, if the node has refused the logon because it cannot check the token. */
    List<Endpoint> listAlternateSeeds() {
        return alternateSeeds.isEmpty()
                ? List.of()
                : Stream.of(alternateSeeds.split(",")).map(Endpoint::parse).toList();
    }

    /**
     * A failed authentication at one replica is not permanent, since its credentials file may lack a new token. Nor is a code of a
     * later release.
     */
    public boolean isPermanent() {
        return switch (errorCode) {
            case IDLE_TIMEOUT, LIMIT_EXCEEDED, SESSION_REPLACED, AUTHENTICATION_FAILED, NULL_VAL -> false;
            default -> true;
        };
    }
}
