package io.tidemark.server;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.user.User;
import io.tidemark.replication.EntryStage;
import io.tidemark.replication.Replica;
import io.tidemark.replication.io.FileDisk;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.wal.WalWriter;
import io.tidemark.server.access.Authenticator;
import io.tidemark.server.access.ScopedRequests;
import io.tidemark.server.api.ApiRouter;
import io.tidemark.server.api.StaticFiles;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.connection.ClientRegistry;
import io.tidemark.server.export.ExportRoutes;
import io.tidemark.server.fix.FixListener;
import io.tidemark.server.http.HttpException;
import io.tidemark.server.http.HttpListener;
import io.tidemark.server.http.Router;
import io.tidemark.server.loop.Agent;
import io.tidemark.server.loop.AgentListener;
import io.tidemark.server.loop.LatencyHistogram;
import io.tidemark.server.loop.Poller;
import io.tidemark.server.loop.TcpListener;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.monitoring.LoopCaller;
import io.tidemark.server.monitoring.MonitoringRoutes;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.admission.Capacity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.agrona.concurrent.SystemEpochMicroClock;
import org.jspecify.annotations.Nullable;

/** One replica of one group with its listeners, wired to the event loop and the log that its process provides. */
final class HostedReplica implements LeaderBalancer.Group, Poller {

    private final NodeSettings settings;
    private final ReplicaDefinition config;
    private final ProcessContext process;
    private final ReplicaLoop loop;
    private final Resources resources;
    private final Agent agent;
    private final WalWriter walWriter;
    private final RoleService service;
    private final Authenticator authenticator;
    private @Nullable FixListener fixListener;

    /** Opens the data directory, which the caller has locked, on any thread. Adds what it opens to {@code resources}. */
    HostedReplica(
            NodeSettings settings,
            ProcessContext process,
            ReplicaLoop loop,
            Resources resources,
            Consumer<Throwable> failureHandler)
            throws IOException {
        this.resources = resources;
        this.settings = settings;
        this.process = process;
        this.loop = loop;
        config = settings.node();
        agent = new Agent(loop.getEventLoop(), failureHandler);
        walWriter = process.sharedLog().createWriter(config.id(), loop.getSyncListener());
        service = openService(loop.getRouter().createNetwork(config.id()));
        service.setRestoreCondition(process.restoreRequirement()::isActive);
        service.setGrowthLimit(process.memory().getGrowthLimit());
        authenticator = new Authenticator(process.credentials(), process.revocationFile(), service);
    }

    /** Like {@link #startListeners}, on the running loop. An error stops this replica. */
    void startListenersOrFail() {
        agent.runTask(() -> {
            try {
                startListeners();
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        });
    }

    /** Does what commits wait for. {@link #poll} follows in the same iteration. */
    void startPoll(long nowNs) {
        if (walWriter.hasUnreadSync()) {
            agent.beginInput();
        }
        agent.startPoll(nowNs);
    }

    @Override
    public long poll(long nowNs) {
        return agent.poll(nowNs);
    }

    /** Starts to pass the leadership on, if this replica has it. Event-loop thread only. */
    void startHandover() {
        agent.runTask(service.getReplica()::startHandover);
    }

    @Override
    public long getAppliedByteCount() {
        return service.getReplica().getCounters().appliedByteCount();
    }

    @Override
    public int getLeaderReplica() {
        return agent.hasFailed()
                ? ReplicatedLog.NO_LEADER
                : service.getReplica().getLeaderReplica();
    }

    /** A FIX engine takes seconds to reconnect. */
    @Override
    public boolean canHandOver() {
        return fixListener == null || !fixListener.hasConnections();
    }

    @Override
    public void setDeclinesLeadership(boolean declinesLeadership) {
        service.getReplica().setDeclinesLeadership(declinesLeadership);
    }

    boolean isNetworkSlow() {
        return service.getReplica().isNetworkSlow();
    }

    boolean isLeader() {
        return !agent.hasFailed() && service.getReplica().isLeader();
    }

    boolean followsAnotherLeader() {
        int leader = service.getReplica().getLeaderReplica();
        return leader != ReplicatedLog.NO_LEADER && leader != ReplicaIds.getReplica(config.id());
    }

    private RoleService openService(Network network) throws IOException {
        FileDisk disk = openDisk(config.dataDirectory());
        var environment = new NodeEnvironment(
                agent,
                new SystemEpochMicroClock(),
                network,
                disk,
                new SplittableRandom(),
                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                walWriter);
        if (settings.topology().layout().getRole(config.getGroup()) == Role.LEDGER) {
            Files.createDirectories(config.getArchiveDirectory());
            disk.syncDirectory();
        }
        return RoleService.open(
                settings.createServiceContext(
                        process.exchange(), process.opening(), process.previousReleases(), environment),
                Worker.create("event-archive", agent),
                process.replayerCache(),
                openDisk(config.getArchiveDirectory()));
    }

    private Capacity computeCapacity() {
        return process.memory()
                .computeCapacity(
                        config.getGroup(),
                        service.getReferenceData().computeSize(),
                        service instanceof GatewayService gateway && gateway.hasFixSessions());
    }

    private FileDisk openDisk(Path directory) {
        return resources.add(new FileDisk(
                directory,
                agent::wakeUp,
                process.backgroundSyncLock(),
                Worker.createThreadFactory("task"),
                process.applyExecutor()));
    }

    /** Binds the listeners. The pollers run in this order so that a commit reaches its clients in the same iteration. */
    void startListeners() throws IOException {
        loop.getRouter().addReplica(config.id(), new AgentListener(agent, service.getReplica()));
        Worker worker = Worker.create("codec", agent);
        var clients = new ClientRegistry(
                settings.topology(),
                process.addresses(),
                config.id(),
                service,
                authenticator,
                worker,
                process.directoryExecutor(),
                agent);
        var nodeListener = resources.add(
                new NodeListener(agent, process.tlsContext(), loop.getConnections(), clients, process.inputBudget()));
        Replica<?> replica = service.getReplica();
        agent.setUrgentPoller(nowNs -> replica.replicateEntries());
        agent.addPoller(nowNs -> replica.applyEntries());
        if (service.getRole() != Role.LEDGER) {
            agent.addPoller(new OrderCapacityPublisher(service, this::computeCapacity));
        }
        agent.suspendWhile(replica::isApplying);
        agent.addPoller(clients);
        agent.addPoller(nodeListener);
        if (config.fixAddress() != null && service instanceof GatewayService gateway) {
            fixListener = resources.add(new FixListener(
                    agent,
                    config.getBindAddress(config.fixAddress()),
                    process.tlsContext(),
                    gateway,
                    authenticator,
                    process.inputBudget()));
            agent.addPoller(fixListener);
        }
        TcpListener.listen(agent, config.getBindAddress(config.address()), nodeListener);
        resources.add(new HttpListener(
                config.getBindAddress(config.httpAddress()),
                process.tlsContext(),
                createRouter(clients),
                process.httpQuotas()));
    }

    private Router createRouter(ClientRegistry clients) {
        LoopCaller caller = new LoopCaller(agent);
        Router router = new Router(
                token -> caller.awaitOnLoop(() -> authenticateBearer(token)),
                token -> caller.readOnLoop(() -> Optional.ofNullable(authenticator.authenticateToken(token)))
                        .or(() -> caller.awaitOnLoop(() -> authenticateBearer(token))));
        new MonitoringRoutes(
                        agent,
                        service,
                        createStageHistograms(),
                        loop.getConnections(),
                        clients,
                        config.getArchiveDirectory(),
                        process.certificateExpiry())
                .addRoutes(router, settings.areMetricsPublic());
        ApiRouter.addRoutes(
                router,
                process.apiContext(),
                config.address(),
                user -> caller.readOnLoop(new ScopedRequests(service, user)::describeUser));
        new ExportRoutes(caller, service, settings.topology().clusterId(), config).addRoutes(router);
        StaticFiles.addRoutes(router);
        return router;
    }

    private CompletableFuture<Optional<User>> authenticateBearer(String token) {
        return authenticator.confirmState(List.of(token)).thenApply(isConfirmed -> {
            if (!isConfirmed) {
                throw new HttpException(HTTP_UNAVAILABLE, Authenticator.UNCONFIRMED_MESSAGE);
            }
            return Optional.ofNullable(authenticator.authenticateToken(token));
        });
    }

    private Map<String, LatencyHistogram> createStageHistograms() {
        var entryStages = new EnumMap<EntryStage, LatencyHistogram>(EntryStage.class);
        Map<String, LatencyHistogram> stages = new TreeMap<>(Map.of(
                "loop",
                loop.getEventLoop().getIterationTimes(),
                "sync",
                process.sharedLog().getSyncTimes()));
        for (EntryStage stage : EntryStage.values()) {
            stages.put(Codes.getCode(stage), entryStages.computeIfAbsent(stage, unused -> new LatencyHistogram()));
        }
        service.getReplica()
                .setStageRecorder((stage, durationNs) ->
                        requireNonNull(entryStages.get(stage)).recordLatency(durationNs));
        return stages;
    }
}
