package io.tidemark.server.access;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.reference.ReferenceData;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.client.Identity;
import io.tidemark.server.session.client.ProtocolViolationException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maps tokens to the users in this replica's {@link UserStore}. Only hashes are compared, so timing reveals nothing about a token.
 * Event-loop thread only.
 */
public final class Authenticator {
    public static final String UNCONFIRMED_MESSAGE =
            "this replica cannot check the token, because it may be behind its group or the ledger; try again, or use another";

    private final RoleService service;
    private final NodeCredentials credentials;
    private final RevocationFile revocations;
    private final UserImporter importer;
    private final String apiMarkerHash;
    private @Nullable UserStore observedStore;
    private long observedChangeCount;
    private long recordedRevocationCount;
    private long version;

    public Authenticator(NodeCredentials credentials, RevocationFile revocations, RoleService service) {
        this.credentials = credentials;
        this.revocations = revocations;
        this.service = service;
        apiMarkerHash = Tokens.hashToken(credentials.getApiMarker());
        importer = new UserImporter(service, credentials, revocations);
    }

    public TradeReceipts createTradeReceipts() {
        return new TradeReceipts(credentials.getReceiptKey());
    }

    /** Returns a positive number that changes whenever a user may have changed. Allocates only then. */
    public long getVersion() {
        UserStore store = getStore();
        if (store != observedStore || store.getChangeCount() != observedChangeCount) {
            revocations.addHashes(store.listRevokedHashes(store == observedStore ? recordedRevocationCount : 0));
            recordedRevocationCount = store.getRevocationCount();
            observedStore = store;
            observedChangeCount = store.getChangeCount();
            version++;
        }
        return version;
    }

    /** Returns when to call again. */
    public long importUsers(long nowNs) {
        return importer.poll(nowNs);
    }

    /**
     * Completes with whether this replica can now decide on {@code tokens}, which it cannot while it may lack a completed
     * command. A known operator or read-only user does not wait, because it needs a replica most when its group is down.
     */
    public CompletableFuture<Boolean> confirmState(List<String> tokens) {
        List<String> hashes = hashUserTokens(tokens);
        // An API session reads the directory here. Each of its calls needs a commit of the leader that checks its
        // token.
        boolean isApiSession = hashes.size() < tokens.size();
        if (hashes.stream().anyMatch(this::isRevoked)
                || hashes.stream()
                        .map(this::findUser)
                        .allMatch(user -> user != null && (isApiSession || user.member() == null))) {
            return CompletableFuture.completedFuture(true);
        }
        return service.getLeaderLink()
                .startCatchUp(() -> service.hasCompletedChanges()
                        || hashes.stream().allMatch(hash -> isRevoked(hash) || findUser(hash) != null));
    }

    /** Returns the holder of {@code token}, or null if it is not valid. */
    public @Nullable User authenticateToken(String token) {
        return findUser(Tokens.hashToken(token));
    }

    public Identity authenticateLogon(List<String> tokens) throws ProtocolViolationException {
        List<String> hashes = hashUserTokens(tokens);
        List<User> users = new ArrayList<>();
        for (String hash : hashes) {
            User user = findUser(hash);
            if (user == null) {
                throw new ProtocolViolationException(
                        ErrorCode.AUTHENTICATION_FAILED,
                        "token " + (users.size() + 1) + " of " + hashes.size() + " is not valid for this cluster");
            }
            if (user.role() != AccessRole.MEMBER && hashes.size() > 1) {
                throw new ProtocolViolationException(
                        ErrorCode.AUTHENTICATION_FAILED, "only members may share a connection, not " + user);
            }
            users.add(user);
        }
        return new Identity(users, /* isApiSession= */ hashes.size() < tokens.size());
    }

    /** Gives {@code identity} its user's current accounts, or throws if a token has been revoked or the role has changed. */
    public void refreshIdentity(Identity identity) throws ProtocolViolationException {
        for (User user : identity.getUsers()) {
            User current = refreshUser(user);
            if (current.role().hasMember() && identity.getUsers().size() == 1) {
                identity.setUser(current);
            }
        }
    }

    /** Returns the current state of {@code user}, or throws if its token has been revoked or its role has changed. */
    public User refreshUser(User user) throws ProtocolViolationException {
        User current = findUser(user.tokenHash());
        if (current == null) {
            throw new ProtocolViolationException(
                    ErrorCode.AUTHENTICATION_FAILED, "a token of this connection has been revoked");
        }
        if (current.role() != user.role()) {
            throw new ProtocolViolationException(
                    ErrorCode.NOT_AUTHORIZED,
                    "the user's role has changed to " + Codes.getCode(current.role()) + "; log on again");
        }
        return current;
    }

    /** Omits the marker that follows the token of an API session. */
    private List<String> hashUserTokens(List<String> tokens) {
        List<String> hashes = tokens.stream().map(Tokens::hashToken).toList();
        return hashes.size() == 2 && hashes.get(1).equals(apiMarkerHash) ? hashes.subList(0, 1) : hashes;
    }

    private boolean isRevoked(String hash) {
        return getStore().isRevoked(hash) || revocations.containsHash(hash);
    }

    /** A user can arrive before the addition of its member. */
    private @Nullable User findUser(String hash) {
        if (isRevoked(hash)) {
            return null;
        }
        User user = getStore().findByTokenHash(hash);
        if (user == null) {
            return getStore().isImported() ? null : findFileUser(hash);
        }
        return user.member() == null
                        || user.getMemberIndex() < service.getReferenceData().getMemberCount()
                ? user
                : null;
    }

    /** Gives the result of the first import, so that a new or upgraded cluster needs no shard 0 for a logon. */
    private @Nullable User findFileUser(String hash) {
        Command.FileUser entry = credentials.findUser(hash);
        if (entry == null) {
            return null;
        }
        if (entry.role() != AccessRole.MEMBER) {
            return new User(
                    UserIds.NO_MEMBER, /* member= */ null, entry.name(), entry.role(), /* accounts= */ null, hash);
        }
        int member = service.getReferenceData().findMember(entry.name());
        return member == ReferenceData.NOT_FOUND || getStore().findById(member) != null
                ? null
                : User.createForMember(member, entry.name(), hash);
    }

    private UserStore getStore() {
        return service.getView().getUsers();
    }
}
