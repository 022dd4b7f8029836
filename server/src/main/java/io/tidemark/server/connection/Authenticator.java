package io.tidemark.server.connection;

import io.tidemark.protocol.admin.InheritedTokens;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.admin.TokenRegistry;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.Tokens;
import io.tidemark.server.config.edit.TokenEdits;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.client.Identity;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maps tokens to principals. A member's token hash that an operator has set through the log replaces the one in the
 * credentials file. Only hashes are compared, so timing reveals nothing about a token. Event-loop thread only.
 */
public final class Authenticator {
    public static final String UNCONFIRMED_MESSAGE =
            "this replica cannot check the token, because it may be behind its group or the ledger; try again, or use another";

    private final RoleService service;
    private final String apiMarkerHash;
    private NodeCredentials credentials;
    private TokenEdits edits;
    private TokenReplicator replicator;
    private Map<Integer, String> latestInheritedHashes = Map.of();
    private @Nullable TokenRegistry observedRegistry;
    private long observedChangeCount;
    private long version;

    public Authenticator(NodeCredentials credentials, TokenEdits edits, RoleService service) {
        this.credentials = credentials;
        this.edits = edits;
        this.service = service;
        apiMarkerHash = Tokens.hashToken(credentials.getApiMarker());
        replicator = new TokenReplicator(service, credentials, edits);
    }

    public void setCredentials(NodeCredentials credentials, TokenEdits edits) {
        this.credentials = credentials;
        this.edits = edits;
        replicator = new TokenReplicator(service, credentials, edits);
        version++;
    }

    public void revokeHashes(Set<String> hashes) {
        setCredentials(credentials, edits.addRemovedHashes(hashes));
    }

    /** {@code hashesByMember} comes from the revocation file. */
    public void setLatestInheritedHashes(Map<Integer, String> hashesByMember) {
        if (!hashesByMember.equals(latestInheritedHashes)) {
            latestInheritedHashes = hashesByMember;
            version++;
        }
    }

    /** Returns whether the revocation file lists other inherited hashes than the state, which shard 0 may still correct. */
    public boolean hasDisputedTokens() {
        return service.getView().getTokenRegistry().getInheritedTokens().hashesByMember().entrySet().stream()
                .anyMatch(token -> isDisputed(token.getKey(), token.getValue()) && !isRevoked(token.getValue()));
    }

    /** Only shard 0 has any, because it applies each command first. */
    public InheritedTokens getInheritedTokens() {
        return service.isAuthority() ? service.getView().getTokenRegistry().getInheritedTokens() : InheritedTokens.NONE;
    }

    /** Returns a positive number that changes whenever a token may have become invalid. Does not allocate. */
    public long getVersion() {
        TokenRegistry registry = service.getView().getTokenRegistry();
        if (registry != observedRegistry || registry.getChangeCount() != observedChangeCount) {
            observedRegistry = registry;
            observedChangeCount = registry.getChangeCount();
            version++;
        }
        return version;
    }

    public List<String> listRevokedHashes() {
        return service.getView().getTokenRegistry().listRevokedHashes();
    }

    /** Returns when to call again. */
    long replicateTokens(long nowNs) {
        return replicator.submitUpdates(getVersion(), nowNs);
    }

    /**
     * Completes with whether this replica can now decide on {@code tokens}, which it cannot while it may lack a completed
     * command. No command changes the token of an operator or a read-only user, who need a replica most when its group is down.
     */
    public CompletableFuture<Boolean> confirmState(List<String> tokens) {
        List<String> hashes = hashUserTokens(tokens);
        // An API session reads the directory here. Each of its calls needs a commit of the leader that checks its
        // token.
        boolean isApiSession = hashes.size() < tokens.size();
        if (hashes.stream().anyMatch(this::isRevoked)
                || hashes.stream()
                        .map(this::findPrincipal)
                        .allMatch(user -> user != null && (isApiSession || user.role() != UserRole.MEMBER))) {
            return CompletableFuture.completedFuture(true);
        }
        return service.getLeaderLink()
                .startCatchUp(() -> service.hasCompletedChanges()
                        || hashes.stream().allMatch(hash -> isRevoked(hash) || findPrincipal(hash) != null));
    }

    /** Returns the holder of {@code token}, or null if it is not valid. */
    public @Nullable Principal authenticateToken(String token) {
        return findPrincipal(Tokens.hashToken(token));
    }

    Identity authenticateLogon(List<String> tokens) throws ProtocolViolationException {
        List<String> hashes = hashUserTokens(tokens);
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
        return new Identity(List.copyOf(principals), hashes, members, primaryMember, hashes.size() < tokens.size());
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

    /** Omits the marker that follows the token of an API session. */
    private List<String> hashUserTokens(List<String> tokens) {
        List<String> hashes = tokens.stream().map(Tokens::hashToken).toList();
        return hashes.size() == 2 && hashes.get(1).equals(apiMarkerHash) ? hashes.subList(0, 1) : hashes;
    }

    private boolean isRevoked(String hash) {
        return hash.equals(TokenRegistry.EMPTY_TOKEN_HASH) || replicator.isRevoked(hash);
    }

    /**
     * Returns whether the state has inherited {@code hash}, and the latest recorded data another one. Either the state is from an older
     * backup, and shard 0 revokes the hash, or it is newer, and shard 0 records the hash.
     */
    private boolean isDisputed(int member, String hash) {
        InheritedTokens inherited = service.getView().getTokenRegistry().getInheritedTokens();
        return hash.equals(inherited.hashesByMember().get(member))
                && !hash.equals(latestInheritedHashes.getOrDefault(member, hash));
    }

    /** A token that a command has set cannot become another user's through the file. One that members share is nobody's. */
    private @Nullable Principal findPrincipal(String hash) {
        List<Integer> members = service.getView().getTokenRegistry().listMembers(hash);
        Principal user = switch (members.size()) {
            case 0 -> credentials.findUser(hash);
            case 1 ->
                new Principal(
                        service.getReferenceData().getMember(members.get(0)).name(), UserRole.MEMBER);
            default -> null;
        };
        return user != null && hasTokenHash(user, hash) ? user : null;
    }

    private boolean hasTokenHash(Principal principal, String hash) {
        if (isRevoked(hash)) {
            return false;
        }
        if (principal.role() == UserRole.MEMBER) {
            int member = service.getReferenceData().findMember(principal.name());
            if (member == ReferenceData.NOT_FOUND || isDisputed(member, hash)) {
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
