package io.tidemark.server.session;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.GrowthLimit;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.replication.LogReplayer;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaExtension;
import io.tidemark.replication.io.Disk;
import io.tidemark.server.archive.Archiver;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.events.ReplayerCache;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.session.client.Client;
import io.tidemark.server.session.client.ProtocolViolationException;
import io.tidemark.server.session.client.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A node's replica of a gateway, an engine or a ledger shard, as its clients see it. Event-loop thread only. */
public abstract sealed class RoleService permits GatewayService, EngineService, LedgerService {
    private final int group;
    private final Role role;
    private final GroupLayout layout;
    private final boolean isAuthority;
    private final Tuning tuning;
    private final List<BatchIntake> intakes = new ArrayList<>();
    private final ReplicaExtensions extensions = new ReplicaExtensions();
    private @Nullable LeaderLink leaderLink;
    private volatile GrowthLimit growthLimit = GrowthLimit.UNLIMITED;
    private BooleanSupplier restoreCondition = () -> false;

    RoleService(ServiceContext context) {
        group = context.getGroup();
        role = context.layout().getRole(group);
        layout = context.layout();
        isAuthority = group == context.layout().getShardGroup(LedgerRequest.AUTHORITY_SHARD);
        tuning = context.tuning();
    }

    /** Opens the replica. A gateway regenerates old events on {@code archiveWorker}, and a shard keeps its archive on {@code archiveDisk}. */
    public static RoleService open(
            ServiceContext context,
            Worker archiveWorker,
            ReplayerCache<LogReplayer<Gateway>> replayers,
            Disk archiveDisk) {
        RoleService service = switch (context.layout().getRole(context.getGroup())) {
            case GATEWAY -> new GatewayService(context, archiveWorker, replayers);
            case ENGINE -> new EngineService(context);
            case LEDGER -> new LedgerService(context, archiveDisk);
        };
        service.leaderLink = new LeaderLink(service.getReplica(), context);
        service.addExtension(service.leaderLink);
        service.getReplica().setExtension(service.extensions);
        return service;
    }

    public abstract Replica<?> getReplica();

    public abstract ReferenceData getReferenceData();

    public abstract GroupView getView();

    /** Returns whether the replica has caught up with a leader and its group can accept requests. */
    public boolean isReady() {
        Replica<?> replica = getReplica();
        return !requiresRestore()
                && !replica.isReplaying()
                && !replica.isLagging()
                && !replica.isHistoryIncomplete()
                && replica.canGroupCommit()
                && replica.getAppliedIndex() > 0;
    }

    public final void setGrowthLimit(GrowthLimit limit) {
        growthLimit = limit;
    }

    /** Any thread may call. */
    public final GrowthLimit getGrowthLimit() {
        return growthLimit;
    }

    public final void setRestoreCondition(BooleanSupplier condition) {
        restoreCondition = condition;
    }

    /** Returns whether some group of the cluster has lost committed entries. */
    public final boolean requiresRestore() {
        return restoreCondition.getAsBoolean();
    }

    /** Returns false while a command, such as the addition of a member, may have completed without this group. */
    public boolean hasCompletedChanges() {
        return true;
    }

    /** Returns whether this is the shard that validates commands. */
    public final boolean isAuthority() {
        return isAuthority;
    }

    public final int getGroup() {
        return group;
    }

    public final GroupLayout getLayout() {
        return layout;
    }

    public final Role getRole() {
        return role;
    }

    public final Tuning getTuning() {
        return tuning;
    }

    public final LeaderLink getLeaderLink() {
        return requireNonNull(leaderLink);
    }

    final void addExtension(ReplicaExtension extension) {
        extensions.addExtension(extension);
    }

    /** Returns the recent result of an applied request that has no account event, or null. */
    @Nullable
    Reason findResult(long clientId, long requestId) {
        return null;
    }

    final void addIntake(BatchIntake intake) {
        intakes.add(intake);
    }

    final void removeIntake(BatchIntake intake) {
        intakes.remove(intake);
    }

    /** Sends the result of a committed request to its client, if that has a session here. */
    final void routeRequestResult(long clientId, long requestId, Reason reason) {

        for (int i = 0; i < intakes.size(); i++) {
            intakes.get(i).offerResult(clientId, requestId, reason);
        }
    }

    /** Returns the figures of a shard's archive, and nothing for another role. */
    public Optional<Archiver.Status> getArchiveStatus() {
        return Optional.empty();
    }

    /** Returns whether {@link #startQuery} reads files for {@code request}. */
    public boolean isArchiveQuery(AdminRequest<?> request) {
        return false;
    }

    /** Starts to read the result of {@code request}, which completes on the event loop. The archive omits what fails {@code accountFilter}. */
    public CompletableFuture<?> startQuery(AdminRequest<?> request, IntPredicate accountFilter) {
        return CompletableFuture.completedFuture(readResult(request));
    }

    /** Answers {@code request} from the current state. */
    Object readResult(AdminRequest<?> request) {
        return request.readResult(getView());
    }

    /** Returns the position behind the last committed account event, which is 0 except at a gateway. */
    public long getEventPosition() {
        return 0;
    }

    /** Requests a poll of each session that has new events. */
    public void notifySessions() {}

    /** Submits the node's own commands that are waiting for the log, and returns whether it submitted any. */
    public boolean submitDeferredCommands() {
        return false;
    }

    /** Refuses a {@code clientId} that the group knows as another user's. Only a gateway takes members' requests. */
    public void checkClientId(long clientId, int userId) throws ProtocolViolationException {}

    /** Starts a session on the leader, and sends {@code SessionOpened}. */
    public abstract Session openSession(Client client);
}
