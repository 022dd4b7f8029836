package io.tidemark.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * An authenticated party.
 *
 * @param name the member's name for {@link AccessRole#MEMBER}, otherwise the user name that the change log records
 */
public record Principal(String name, AccessRole role) {
    /** Returns whether it may read the data of {@code member}, or of all members if that is null. */
    public boolean canRead(@Nullable String member) {
        return role != AccessRole.MEMBER || name.equals(member);
    }
}
