package io.tidemark.protocol.user;

import io.tidemark.protocol.wire.UserRole;

/** A user's role. {@link Permission} lists what each may do. */
public enum AccessRole {
    OPERATOR,
    READ_ONLY,
    /** A member's own token. */
    MEMBER,
    TRADER,
    RISK,
    VIEWER,
    /** Sends {@code FeedMarks}, and reads only what every user may. */
    PRICE_FEED;

    /** Returns whether a user of this role belongs to a member, and not to the exchange. */
    public boolean hasMember() {
        return getWireRole() == UserRole.MEMBER;
    }

    /** Returns the role in {@code LogonAccepted}, which is the same for all users of a member. */
    public UserRole getWireRole() {
        return switch (this) {
            case OPERATOR -> UserRole.OPERATOR;
            case READ_ONLY, PRICE_FEED -> UserRole.READ_ONLY;
            case MEMBER, TRADER, RISK, VIEWER -> UserRole.MEMBER;
        };
    }
}
