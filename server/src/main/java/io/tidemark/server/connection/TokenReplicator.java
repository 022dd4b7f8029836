package io.tidemark.server.connection;

import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.admin.TokenRegistry;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.edit.TokenEdits;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.RoleService;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Keeps a group's {@link TokenRegistry} up to date with this replica's credentials file, so that a replica with an outdated
 * file accepts no revoked token (journal/token-revocation.md). Event-loop thread only.
 */
final class TokenReplicator {
    /** A leader can lose what it has submitted or been sent. */
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Leaves room in the connection to the leader for the log's own messages. */
    private static final int MAX_FORWARDED_COUNT = 1_000;

    private final RoleService service;
    private final NodeCredentials credentials;
    private final TokenEdits edits;

    // When the registry last lacked nothing.
    private long completeVersion = -1;
    private boolean wasLeader;

    private long retryTimeNs = Long.MIN_VALUE;

    TokenReplicator(RoleService service, NodeCredentials credentials, TokenEdits edits) {
        this.service = service;
        this.credentials = credentials;
        this.edits = edits;
    }

    /** Returns whether this replica or its group has revoked the token. */
    boolean isRevoked(String tokenHash) {
        return edits.removedHashes().contains(tokenHash) || getRegistry().isRevoked(tokenHash);
    }

    /** Returns whether the group permits a token of the file. An unknown one that no edit has added predates the registry. */
    boolean isPermitted(String tokenHash) {
        return getRegistry().isKnown(tokenHash)
                || !getRegistry().isComplete()
                || edits.addedHashes().contains(tokenHash);
    }

    /** Submits what the registry lacks at {@code version}, and returns when to call again. */
    long submitUpdates(long version, long nowNs) {
        boolean isLeader = service.getReplica().isLeader();
        if ((version == completeVersion && isLeader == wasLeader)
                || service.getReplica().getLeaderReplica() == ReplicatedLog.NO_LEADER) {
            return Poller.NO_DEADLINE;
        }
        if (nowNs < retryTimeNs) {
            return retryTimeNs;
        }
        List<byte[]> commands = listMissingCommands(isLeader);
        if (commands.isEmpty()) {
            completeVersion = version;
            wasLeader = isLeader;
            return Poller.NO_DEADLINE;
        }
        for (byte[] command : commands) {
            if (!service.getLeaderLink().submitTokenStatus(command)) {
                break;
            }
        }
        retryTimeNs = nowNs + RETRY_INTERVAL_NS;
        return nowNs;
    }

    /** Every replica reports its edits, but only the first leader its whole list. */
    private List<byte[]> listMissingCommands(boolean isLeader) {
        TokenRegistry registry = getRegistry();
        Stream<String> revokedHashes = Stream.concat(
                        edits.removedHashes().stream(),
                        credentials.getTokenHashes().stream().filter(this::isReplaced))
                .filter(hash -> !registry.isRevoked(hash));
        Stream<String> addedHashes = Stream.concat(
                        credentials.getTokenHashes().stream(), Stream.of(TokenRegistry.END_OF_LIST))
                .filter(hash -> !registry.isKnown(hash)
                        && (isLeader ? isPermitted(hash) : edits.addedHashes().contains(hash)));
        return Stream.concat(
                        revokedHashes.map(hash -> TokenRegistry.encodeCommand(hash, /* isRevoked= */ true)),
                        addedHashes.map(hash -> TokenRegistry.encodeCommand(hash, /* isRevoked= */ false)))
                .limit(isLeader ? Long.MAX_VALUE : MAX_FORWARDED_COUNT)
                .toList();
    }

    /**
     * Returns whether a command has replaced this token of the file. Only shard 0 can tell, and only of a hash that it knows:
     * any other may be that of a command which this replica has not applied yet.
     */
    private boolean isReplaced(String tokenHash) {
        Principal user = credentials.findUser(tokenHash);
        if (!service.isAuthority()
                || user == null
                || user.role() != UserRole.MEMBER
                || !getRegistry().isKnown(tokenHash)) {
            return false;
        }
        String currentHash = service.getView().findTokenHash(user.name());
        return currentHash != null && !currentHash.equals(tokenHash);
    }

    private TokenRegistry getRegistry() {
        return service.getView().getTokenRegistry();
    }
}
