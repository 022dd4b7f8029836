package io.tidemark.protocol.admin;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.UserRole;

/**
 * The party to which a connection's budgets and limits are charged. All users of a member share one, so that more users get no larger
 * share of a node. Its risk users share a second one, so that its traders cannot delay a kill switch. It grants no access.
 */
public record Principal(String name, UserRole role) {
    public static Principal createFor(User user) {
        String name = user.member() == null ? user.name() : user.member();
        return new Principal(
                user.role() == AccessRole.RISK ? name + "/risk" : name,
                user.role().getWireRole());
    }

    /** Returns text such as {@code operator admin}, for messages. */
    @Override
    public String toString() {
        return Codes.getCode(role) + " " + name;
    }
}
