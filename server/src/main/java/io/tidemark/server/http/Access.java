package io.tidemark.server.http;

import io.tidemark.protocol.wire.UserRole;

/** Who may use a route. */
public enum Access {
    /** Needs no token. */
    PUBLIC,
    /** Any valid token. The handler restricts a member to its own data. */
    AUTHENTICATED,
    /** Like {@link #AUTHENTICATED}, for a call whose recipients check the token again. It works while this replica's group is down. */
    FORWARDED,
    /** A read-only user or an operator. */
    READ_ONLY,
    OPERATOR;

    boolean allowsRole(UserRole role) {
        return switch (this) {
            case PUBLIC, AUTHENTICATED, FORWARDED -> true;
            case READ_ONLY -> role != UserRole.MEMBER;
            case OPERATOR -> role == UserRole.OPERATOR;
        };
    }
}
