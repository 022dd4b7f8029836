package io.tidemark.protocol.admin;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.UserRole;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated party.
 *
 * @param name the member's name for {@link UserRole#MEMBER}, otherwise the user name that the change log records
 */
public record Principal(String name, UserRole role) {
    /** Returns whether it may read the data of {@code member}, or of all members if that is null. */
    public boolean canRead(@Nullable String member) {
        return role != UserRole.MEMBER || name.equals(member);
    }

    /** Returns text such as {@code operator admin}, for messages. */
    @Override
    public String toString() {
        return Codes.getCode(role) + " " + name;
    }
}
