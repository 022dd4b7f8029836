package io.tidemark.server.access;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.replication.Replica;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.session.RoleService;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.LoggerFactory;

/**
 * On shard 0's leader, submits what the {@link UserStore} lacks of this node's files: the users of a new cluster or of a higher revision,
 * and the revocations that a restore has undone. Event-loop thread only.
 */
final class UserImporter {
    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final RoleService service;
    private final NodeCredentials credentials;
    private final RevocationFile revocations;

    /** The files change only between starts of the node, so the store can lack something only once. */
    private boolean isComplete;

    private long retryTimeNs = Long.MIN_VALUE;

    UserImporter(RoleService service, NodeCredentials credentials, RevocationFile revocations) {
        this.service = service;
        this.credentials = credentials;
        this.revocations = revocations;
    }

    /** Returns when to call again. */
    long poll(long nowNs) {
        Replica<?> replica = service.getReplica();
        if (isComplete || !service.isAuthority() || !replica.isLeader() || replica.isReplaying()) {
            return Poller.NO_DEADLINE;
        }
        if (nowNs < retryTimeNs) {
            return retryTimeNs;
        }
        retryTimeNs = nowNs + RETRY_INTERVAL_NS;
        submitImport(replica);
        return nowNs;
    }

    /** A repeated import changes nothing. */
    private void submitImport(Replica<?> replica) {
        UserStore users = service.getView().getUsers();
        boolean isNewFile = credentials.getRevision() > users.getFileRevision();
        List<Command.FileUser> fileUsers = credentials.listUsers().stream()
                .filter(user -> !revocations.containsHash(user.tokenHash()) && !users.isKnown(user.tokenHash()))
                .toList();
        List<String> revivedHashes = users.listUsers(user -> revocations.containsHash(user.tokenHash())).stream()
                .map(User::tokenHash)
                .toList();
        isComplete = !isNewFile && revivedHashes.isEmpty();
        if (isComplete && !fileUsers.isEmpty()) {
            LoggerFactory.getLogger(UserImporter.class)
                    .warn(
                            "ignoring the new token of {} in {}, whose revision {} has been imported; use 'desk add-user', or raise the revision",
                            fileUsers.get(0).name(),
                            ClusterFiles.NODE_CREDENTIALS_FILE,
                            credentials.getRevision());
        }
        if (!isComplete) {
            var request = new LedgerRequest.Submit(
                    "import-" + replica.getAppliedIndex(),
                    new Command.ImportUsers(
                            credentials.getRevision(), isNewFile ? fileUsers : List.of(), revivedHashes));
            AdminCodec.splitLoggedCommand(AdminCodec.encodeLoggedCommand(ClusterFiles.NODE_CREDENTIALS_FILE, request))
                    .forEach(part -> replica.submit(new UnsafeBuffer(part), 0, part.length));
        }
    }
}
