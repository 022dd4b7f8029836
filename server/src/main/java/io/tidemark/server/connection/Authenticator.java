package io.tidemark.server.connection;

import io.tidemark.margin.Member;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.TokenEdits;
import io.tidemark.server.config.Tokens;
import io.tidemark.server.session.Identity;
import io.tidemark.server.session.ProtocolViolationException;
import io.tidemark.server.session.RoleService;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Maps tokens to principals. A member's token hash that an operator has set through the log replaces the one in the
 * credentials file. Only hashes are compared, so timing reveals nothing about a token. Event-loop thread only.
 */
public final class Authenticator {
    private final RoleService service;
    private NodeCredentials credentials;
    private TokenReplicator replicator;

    public Authenticator(NodeCredentials credentials, TokenEdits edits, RoleService service) {
        this.credentials = credentials;
        this.service = service;
        replicator = new TokenReplicator(service, credentials, edits);
    }

    public void setCredentials(NodeCredentials credentials, TokenEdits edits) {
        this.credentials = credentials;
        replicator = new TokenReplicator(service, credentials, edits);
    }

    /** Returns whether it has submitted a command to the log. */
    boolean replicateTokens() {
        return replicator.submitUpdates();
    }

    /** Returns the holder of {@code token}, or null if it is not valid. */
    public @Nullable Principal authenticateToken(String token) {
        return findPrincipal(Tokens.hashToken(token));
    }

    Identity authenticateLogon(List<String> tokens) throws ProtocolViolationException {
        List<String> hashes = tokens.stream().map(Tokens::hashToken).toList();
        List<Principal> principals = new ArrayList<>();
        BitSet members = new BitSet();
        for (String hash : hashes) {
            Principal principal = findPrincipal(hash);
            if (principal == null) {
                throw new ProtocolViolationException(
                        ErrorCode.AUTHENTICATION_FAILED,
                        "token " + (principals.size() + 1) + " of " + hashes.size() + " is not valid for this cluster");
            }
            if (principal.role() == UserRole.MEMBER) {
                members.set(service.getReferenceData().requireMember(principal.name()));
            } else if (hashes.size() > 1) {
                throw new ProtocolViolationException(
                        ErrorCode.AUTHENTICATION_FAILED, "only members may share a connection, not " + principal);
            }
            principals.add(principal);
        }
        int primaryMember = members.isEmpty()
                ? Identity.NO_MEMBER
                : service.getReferenceData().requireMember(principals.get(0).name());
        return new Identity(List.copyOf(principals), hashes, members, primaryMember);
    }

    /** Returns false once one of the identity's tokens has been replaced or removed. */
    boolean isValid(Identity identity) {
        for (int i = 0; i < identity.principals().size(); i++) {
            if (!hasTokenHash(
                    identity.principals().get(i), identity.tokenHashes().get(i))) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Principal findPrincipal(String hash) {
        Principal configured = credentials.findUser(hash);
        if (configured != null && hasTokenHash(configured, hash)) {
            return configured;
        }
        for (Member member : service.getReferenceData().getMembers()) {
            if (hash.equals(service.getView().findTokenHash(member.name()))) {
                return new Principal(member.name(), UserRole.MEMBER);
            }
        }
        return null;
    }

    private boolean hasTokenHash(Principal principal, String hash) {
        if (principal.role() == UserRole.MEMBER) {
            if (service.getReferenceData().findMember(principal.name()) == ReferenceData.NOT_FOUND) {
                return false;
            }
            String replicatedHash = service.getView().findTokenHash(principal.name());
            if (replicatedHash != null) {
                return replicatedHash.equals(hash);
            }
        }
        return principal.equals(credentials.findUser(hash)) && replicator.isPermitted(hash);
    }
}
