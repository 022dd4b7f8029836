package io.tidemark.server.connection;

import io.tidemark.protocol.admin.TokenRegistry;
import io.tidemark.replication.Replica;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.TokenEdits;
import io.tidemark.server.session.RoleService;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Keeps a group's {@link TokenRegistry} up to date with its leader's credentials file, so that a replica with an outdated
 * file accepts no revoked token (journal/token-revocation.md). Event-loop thread only.
 */
final class TokenReplicator {
    private record Update(String tokenHash, boolean isRevoked) {}

    private final RoleService service;
    private final List<Update> updates = new ArrayList<>();
    private final Set<String> addedHashes;

    /** A leader can lose what it has submitted, so each term starts again. */
    private long term;

    private int submittedCount;

    TokenReplicator(RoleService service, NodeCredentials credentials, TokenEdits edits) {
        this.service = service;
        addedHashes = edits.addedHashes();
        edits.removedHashes().forEach(hash -> updates.add(new Update(hash, true)));
        credentials.getTokenHashes().forEach(hash -> updates.add(new Update(hash, false)));
        updates.add(new Update(TokenRegistry.END_OF_LIST, false));
    }

    /** Returns whether the group permits a token of the file. An unknown one that no edit has added predates the registry. */
    boolean isPermitted(String tokenHash) {
        TokenRegistry registry = service.getView().getTokenRegistry();
        return registry.isKnown(tokenHash)
                ? !registry.isRevoked(tokenHash)
                : !registry.isComplete() || addedHashes.contains(tokenHash);
    }

    /** Submits what the registry lacks, and returns whether there was anything. */
    boolean submitUpdates() {
        Replica<?> replica = service.getReplica();
        if (!replica.isLeader()) {
            return false;
        }
        if (term != replica.getTerm()) {
            term = replica.getTerm();
            submittedCount = 0;
        }
        boolean hasSubmitted = false;
        for (; submittedCount < updates.size(); submittedCount++) {
            Update update = updates.get(submittedCount);
            if (isMissing(update)) {
                byte[] command = TokenRegistry.encodeCommand(update.tokenHash(), update.isRevoked());
                if (!replica.submit(new UnsafeBuffer(command), 0, command.length)) {
                    break;
                }
                hasSubmitted = true;
            }
        }
        return hasSubmitted;
    }

    private boolean isMissing(Update update) {
        TokenRegistry registry = service.getView().getTokenRegistry();
        return update.isRevoked()
                ? !registry.isRevoked(update.tokenHash())
                : !registry.isKnown(update.tokenHash()) && isPermitted(update.tokenHash());
    }
}
