package io.tidemark.server.session.client;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.UserRole;
import java.util.BitSet;
import java.util.List;

/**
 * Who has logged on a connection: one or several members, or one user of another role. Never modified.
 *
 * @param tokenHashes in the order of {@code principals}
 * @param members the indexes of the members
 * @param primaryMember the member of the first token, which owns the connection's client ids, or {@link #NO_MEMBER} for another role
 * @param isApiSession whether a node's HTTP API has opened the connection on the user's behalf
 */
public record Identity(
        List<Principal> principals, List<String> tokenHashes, BitSet members, int primaryMember, boolean isApiSession) {
    public static final int NO_MEMBER = -1;

    /** Returns the principal of the first token, to which the connection's limits are charged. */
    public Principal getPrimaryPrincipal() {
        return principals.get(0);
    }

    public UserRole getRole() {
        return getPrimaryPrincipal().role();
    }

    public boolean isMember() {
        return !members.isEmpty();
    }

    public boolean canRead(int member) {
        return members.isEmpty() || members.get(member);
    }

    public boolean canTrade(int member) {
        return members.get(member);
    }

    public void requireRole(UserRole role, String operation) throws ProtocolViolationException {
        if (getRole() != role) {
            throw new ProtocolViolationException(
                    ErrorCode.NOT_AUTHORIZED, operation + " requires the role " + Codes.getCode(role));
        }
    }
}
