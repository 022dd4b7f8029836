package io.tidemark.server;

import static java.util.Objects.requireNonNull;

import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.access.RevocationFile;
import io.tidemark.server.api.call.ApiContext;
import io.tidemark.server.api.call.UserSessions;
import io.tidemark.server.budget.MemoryBudget;
import io.tidemark.server.config.Certificates;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.address.AddressProbe;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.directory.DataDirectoryLock;
import io.tidemark.server.directory.LogOwnerFile;
import io.tidemark.server.directory.RestoreRequirement;
import io.tidemark.server.events.ReplayerCache;
import io.tidemark.server.http.HttpQuotas;
import io.tidemark.server.loop.CorePinning;
import io.tidemark.server.loop.FairExecutor;
import io.tidemark.server.loop.InputBudget;
import io.tidemark.server.loop.Worker;
import io.tidemark.server.peer.MessageRouter;
import io.tidemark.server.peer.PeerIdentity;
import io.tidemark.server.peer.SharedConnections;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntUnaryOperator;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;
import org.agrona.LangUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One process: its event loops with their replicas, and what they share. This class owns all their resources. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private final Resources resources = new Resources();
    private final List<ReplicaLoop> loops = new ArrayList<>();
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
    private final Topology topology;
    private final ProcessConfig config;
    private final @Nullable SSLContext tlsContext;
    private @Nullable SharedLog sharedLog;
    private List<ReplicaLoop> pinnedLoops = List.of();
    private List<Integer> cores = List.of();

    /**
     * Loads the opening data, locks and opens the data directories, and binds the listeners.
     *
     * @param lostReplicas gives, for a group, the value of {@link NodeSettings#lostReplica}
     */
    public Node(Topology topology, ProcessConfig config, IntUnaryOperator lostReplicas) throws IOException {
        this.topology = topology;
        this.config = config;
        List<ReplicaDefinition> replicas = topology.listReplicas(config);
        tlsContext = topology.createNodeTlsContext(replicas.get(0));
        try {
            var digests = new OpeningDigests(topology);
            for (ReplicaDefinition replica : replicas) {
                resources.add(digests.lockDataDirectory(replica));
                LogOwnerFile.checkOwner(replica.dataDirectory(), replica.name(), config.name());
                AdminJson.warmUp(topology.layout().getRole(replica.getGroup()));
            }
            if (tlsContext != null) {
                TlsWarmUp.runHandshake(tlsContext);
            }
            openLoops(createContext(replicas), digests.computeDigest(NodeSettings.STATE_MACHINE_VERSION), lostReplicas);
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /**
     * Copies the entries that a shared process has left in its write-ahead log to its replicas' directories, which are then
     * complete by themselves. Blocks, and fails if the process is running.
     */
    public static void releaseReplicas(Topology topology, ProcessConfig process) throws IOException {
        if (Files.isDirectory(process.dataDirectory())) {
            try (var locks = new Resources()) {
                lockProcessDirectory(topology, process, locks);
                var digests = new OpeningDigests(topology);
                for (ReplicaDefinition replica : topology.listReplicas(process)) {
                    locks.add(digests.lockDataDirectory(replica));
                    LogOwnerFile.checkOwner(replica.dataDirectory(), replica.name(), process.name());
                }
                SharedLog.releaseReplicas(process, topology.listReplicas(process));
            }
        }
    }

    /** Returns whether the last process that ran {@code replica} ended without a clean stop, or still runs. */
    public static boolean hasUnreleasedLog(ReplicaDefinition replica) {
        return Files.exists(replica.dataDirectory().resolve(LogOwnerFile.FILE_NAME));
    }

    /** Pins the loops and the write-ahead log, if the host has enough cores. Call it before {@link #run}. */
    public void pinThreads() {
        if (!topology.tuning().getText(Setting.THREAD_PINNING).equals("auto") || !config.isShared()) {
            return;
        }
        int processCount =
                topology.countProcessesOnHost(topology.listReplicas(config).get(0));
        // An accept waits for its gateway, after a miss of lots for its engine, and only rarely for a shard.
        pinnedLoops = CorePinning.hasEnoughCores(loops.size() * processCount)
                ? loops
                : loops.stream().filter(loop -> loop.getRole() != Role.LEDGER).toList();
        CorePinning.claimCores(pinnedLoops.size(), processCount).ifPresent(claimed -> {
            cores = claimed.loopCores();
            LOG.info(
                    "{} pins its loops to the cores {}, and its log to core {}",
                    config.name(),
                    cores,
                    claimed.logCore());
            requireNonNull(sharedLog).pinThread(claimed.logCore());
        });
    }

    /** Runs the event loops until a requested stop is complete. After any exception the process must end. */
    public void run() throws IOException {
        for (ReplicaDefinition replica : topology.listReplicas(config)) {
            LOG.info(
                    "{} listens on {}, TLS {}",
                    replica.name(),
                    replica.listEndpoints(),
                    tlsContext == null ? "off" : "on");
        }
        var runningCount = new AtomicInteger(loops.size());
        for (ReplicaLoop loop : loops) {
            var thread = new Thread(
                    () -> runLoop(loop, runningCount),
                    "loop-" + topology.nodes().get(loop.getAddress()).name());
            thread.setDaemon(true);
            thread.start();
        }
        awaitResult(termination);
        LOG.info("{} has stopped", config.name());
    }

    /** Makes {@link #run} return, after the leaders have handed their groups over. Any thread may call. */
    public void requestStop() {
        loops.forEach(ReplicaLoop::requestStop);
    }

    /** Makes {@link #run} return without a handover. Any thread may call. */
    public void requestAbort() {
        loops.stream().map(ReplicaLoop::getEventLoop).forEach(loop -> loop.execute(loop::stop));
    }

    @Override
    public void close() {
        resources.close();
    }

    /** A process of one replica uses that replica's directory, and its lock. */
    private static void lockProcessDirectory(Topology topology, ProcessConfig process, Resources locks)
            throws IOException {
        if (process.isShared()) {
            String owner = "process %s of cluster %016x".formatted(process.name(), topology.clusterId());
            locks.add(new DataDirectoryLock(process.dataDirectory(), owner, List.of()));
        }
    }

    private void warnIfNoReplayerFits(MemoryBudget memory, List<ReplicaDefinition> replicas) {
        if (memory.getReplayerCount() == 0
                && replicas.stream()
                        .anyMatch(replica -> topology.layout().getRole(replica.getGroup()) == Role.GATEWAY)) {
            LOG.warn(
                    "{} has no heap for a copy of a gateway, so a client that resumes behind the event ring gets a gap",
                    config.name());
        }
    }

    private ProcessContext createContext(List<ReplicaDefinition> replicas) throws IOException {
        lockProcessDirectory(topology, config, resources);
        sharedLog = resources.add(new SharedLog(config, replicas, termination::completeExceptionally));
        Exchange exchange = Exchange.readBinaryFile(topology.exchangeFile());
        OpeningAllocation opening = NodeSettings.createOpeningAllocation(topology, exchange);
        var memory = new MemoryBudget(
                topology,
                config,
                exchange,
                MemoryBudget.readOldGenerationLimit(),
                MemoryBudget.readYoungGenerationLimit());
        warnIfNoReplayerFits(memory, replicas);
        InputBudget inputBudget = memory.createInputBudget();
        NodeCredentials credentials = NodeCredentials.read(topology.nodeCredentialsFile());
        var addresses = new CurrentAddresses(topology);
        resources.add(new AddressRefresher(addresses, new AddressProbe(tlsContext)));
        return new ProcessContext(
                addresses,
                exchange,
                opening,
                topology.createPreviousReleases(),
                memory,
                new ReplayerCache<>(
                        memory.getReplayerCount(), ReplayerCache.DEFAULT_MIN_TURN, memory.createReplayerHeapCheck()),
                inputBudget,
                new HttpQuotas(inputBudget),
                new ApiContext(resources.add(
                        new UserSessions(topology, addresses, credentials.getApiMarker(), tlsContext, inputBudget))),
                new FairExecutor(Worker.createExecutor("directory", 2)),
                credentials,
                new RevocationFile(topology.nodeCredentialsFile(), Worker.createExecutor("revocations", 1)),
                tlsContext,
                Optional.ofNullable(topology.tlsDirectory())
                        .map(directory -> Certificates.readExpiry(
                                directory, replicas.get(0).address().host())),
                sharedLog,
                resources.add(new RestoreRequirement(
                        replicas.stream().map(ReplicaDefinition::dataDirectory).toList())),
                new SharedConnections(),
                new ReentrantLock(/* fair= */ true),
                // More threads would take the cores of the unpinned loops (journal/thread-placement.md).
                Worker.createExecutor("task-apply", (config.loops().size() + 1) / 2),
                resources);
    }

    /** Each loop's replicas read their logs on a thread of their own. */
    private void openLoops(ProcessContext process, long openingDigest, IntUnaryOperator lostReplicas) {
        var secret = new SecretKeySpec(process.credentials().getPeerSecret(), "HmacSHA256");
        var routersByReplica = new MessageRouter[topology.nodes().size()];
        List<CompletableFuture<ReplicaLoop>> openedLoops = new ArrayList<>();
        for (List<Integer> replicaIds : config.loops()) {
            List<NodeSettings> settings = replicaIds.stream()
                    .map(topology.nodes()::get)
                    .map(replica -> new NodeSettings(topology, replica, lostReplicas.applyAsInt(replica.getGroup())))
                    .toList();
            var identity = new PeerIdentity(
                    replicaIds.get(0),
                    process.addresses().getIncarnations(),
                    topology.clusterId(),
                    openingDigest,
                    secret);
            openedLoops.add(CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            return new ReplicaLoop(settings, process, identity, routersByReplica);
                        } catch (IOException error) {
                            throw new UncheckedIOException(error);
                        }
                    },
                    task -> new Thread(task, "open-" + settings.get(0).node().name()).start()));
        }
        awaitResult(CompletableFuture.allOf(openedLoops.toArray(CompletableFuture<?>[]::new)));
        openedLoops.forEach(loop -> loops.add(loop.join()));
    }

    private void runLoop(ReplicaLoop loop, AtomicInteger runningCount) {
        try {
            if (!cores.isEmpty() && pinnedLoops.contains(loop)) {
                loop.pinThread(cores.get(pinnedLoops.indexOf(loop)));
            }
            loop.getEventLoop().run();
            if (runningCount.decrementAndGet() == 0) {
                termination.complete(true);
            }
        } catch (IOException | RuntimeException | Error failure) {
            termination.completeExceptionally(failure);
        }
    }

    private static void awaitResult(CompletableFuture<?> future) {
        try {
            future.join();
        } catch (CompletionException failure) {
            Throwable cause = failure.getCause();
            LangUtil.rethrowUnchecked(cause instanceof UncheckedIOException wrapper ? wrapper.getCause() : cause);
        }
    }
}
