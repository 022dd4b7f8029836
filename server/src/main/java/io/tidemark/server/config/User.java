package io.tidemark.server.config;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.UserRole;

/** The holder of a token. The name of a user with the member role is the member's identifier. */
public record User(UserRole role, String name) {
    /** Returns the form in which a user is recorded as the actor of a change, such as {@code operator:admin}. */
    @Override
    public String toString() {
        return Codes.getCode(role) + ":" + name;
    }
}
