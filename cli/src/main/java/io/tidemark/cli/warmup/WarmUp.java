package io.tidemark.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.NodeJavaOptions;
import io.tidemark.cli.fix.FixTarget;
import io.tidemark.client.OperatorClient;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.Node;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.server.directory.DataDirectoryLock;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.replay.ClosedLoopReplay;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.IoUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trades on a {@link ScratchCluster} before a node opens its own log, so that the first real order runs loaded, compiled
 * code. It uses the real sockets, files and state machines, because code compiled for substitutes would be discarded.
 * The measurements are in {@code journal/warm-up.md}.
 */
public final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** How long the warm-ups of all nodes of a host may occupy its cores. */
    private static final Duration HOST_BUDGET = Duration.ofSeconds(20);

    private static final Duration TIMEOUT = HOST_BUDGET.plusSeconds(5);
    private static final long CPU_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final Duration YIELD_INTERVAL = Duration.ofMillis(40);

    private static final Duration COMPILER_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final int CONNECT_TIMEOUT_MS = 200;
    private static final int ACCOUNTS_PER_CPU_SECOND = 200;
    private static final int POLLS_PER_CRASH = 300;

    /** A gateway with at least this budget spends a fraction of it on FIX. */
    private static final Duration MIN_BUDGET_WITH_FIX = Duration.ofSeconds(10);

    private static final int FIX_BUDGET_DIVISOR = 3;

    /** Connects a replay of {@code tape} to {@code cluster}. */
    @FunctionalInterface
    public interface TargetFactory {
        ReplayTarget createTarget(ClusterDirectory cluster, Tape tape) throws IOException;
    }

    @FunctionalInterface
    private interface TapePlayer {
        void playTape(ClusterDirectory cluster, Tape tape, BooleanSupplier shouldStop) throws IOException;
    }

    private final long startNs = System.nanoTime();
    private final Duration cpuBudget;
    private final Duration endCpuTime;
    private final int maxCrashCount;
    private long nextCheckNs = startNs;
    private long compilationTimeMs;
    private int pollCount;

    private WarmUp(Duration cpuBudget, int maxCrashCount) {
        this.maxCrashCount = maxCrashCount;
        this.cpuBudget = cpuBudget;
        endCpuTime = readCpuTime().plus(cpuBudget);
    }

    /**
     * Warms up this process for a node, unless its start is urgent. A failure costs only speed, so it is logged and the node
     * starts anyway.
     */
    public static void warmUpProcess(Topology topology, ProcessConfig process) throws IOException {
        List<ReplicaDefinition> replicas = topology.listReplicas(process);
        ReplicaDefinition node = replicas.get(0);
        int accountCount =
                Exchange.readBinaryFile(topology.exchangeFile()).referenceData().getAccountCount();
        Duration cpuBudget = computeCpuBudget(
                topology, node, accountCount, Runtime.getRuntime().availableProcessors());
        if (cpuBudget.toSeconds() == 0 || isStartUrgent(topology, node)) {
            return;
        }
        try (var ports = new PortReservations()) {
            for (ReplicaDefinition replica : replicas) {
                for (Endpoint endpoint : replica.listEndpoints()) {
                    ports.reservePort(replica.getBindAddress(endpoint));
                }
            }
            LOG.info(
                    "{} warms up on a scratch cluster, with a trading budget of {} ms",
                    process.name(),
                    cpuBudget.toMillis());
            Path directory = node.dataDirectory().resolveSibling(process.name() + ".warm-up");
            // Not every scratch crash resets a connection. Socket reads that are compiled without this class are
            // discarded at the first reset.
            Class.forName(Socket.class.getModule(), "sun.net.ConnectionResetException");
            Duration fixBudget = Duration.ZERO;
            if (node.fixAddress() != null && cpuBudget.compareTo(MIN_BUDGET_WITH_FIX) >= 0) {
                fixBudget = cpuBudget.dividedBy(FIX_BUDGET_DIVISOR);
                try {
                    tradeOverTarget(directory, fixBudget, process.isShared(), FixTarget::new);
                } catch (IOException | UncheckedIOException e) {
                    LOG.warn("the warm-up of FIX is incomplete: {}", e.toString());
                }
            }
            tradeOverBinaryProtocol(
                    directory, cpuBudget.minus(fixBudget), topology.tlsDirectory() != null, process.isShared());
            // The node then reuses the memory of the scratch cluster.
            System.gc();
        } catch (IOException | RuntimeException e) {
            LOG.warn("starting without a complete warm-up: {}", e.toString());
        }
    }

    /** A tiny exchange, or a whole cluster on a few cores, serves development or tests, where a quick start matters more. */
    static Duration computeCpuBudget(Topology topology, ReplicaDefinition node, int accountCount, int coreCount) {
        int hostNodeCount = topology.countProcessesOnHost(node);
        if (hostNodeCount == topology.processes().size() && coreCount <= NodeJavaOptions.MAX_DEVELOPMENT_CORE_COUNT) {
            return Duration.ZERO;
        }
        long maxSeconds = topology.tuning()
                .overrides()
                .getOrDefault(
                        Setting.WARM_UP_CPU_SECONDS,
                        Math.min(
                                Tuning.DEFAULTS.getLong(Setting.WARM_UP_CPU_SECONDS),
                                accountCount / ACCOUNTS_PER_CPU_SECOND));
        return Duration.ofMillis(
                Math.min(TimeUnit.SECONDS.toMillis(maxSeconds), HOST_BUDGET.toMillis() * coreCount / hostNodeCount));
    }

    static void tradeOverBinaryProtocol(Path directory, Duration cpuBudget, boolean usesTls, boolean isShared)
            throws IOException {
        tradeOnScratchCluster(
                directory,
                cpuBudget,
                usesTls,
                isShared,
                /* maxCrashCount= */ ReplicaIds.REPLICA_COUNT,
                (cluster, tape, shouldStop) -> ClosedLoopReplay.playTape(
                        tape,
                        cluster.createClientConfig(UserRole.OPERATOR),
                        cluster.readCredentials().getTokens(UserRole.MEMBER),
                        shouldStop));
    }

    /** Warms up both ends of a target's connections. It needs no TLS, because all protocols share that code. */
    public static void tradeOverTarget(Path directory, Duration cpuBudget, boolean isShared, TargetFactory factory)
            throws IOException {
        tradeOnScratchCluster(
                directory,
                cpuBudget,
                /* usesTls= */ false,
                isShared,
                /* maxCrashCount= */ 0,
                (cluster, tape, shouldStop) -> {
                    ReplayTarget target = factory.createTarget(cluster, tape);
                    ClosedLoopReplay.playTape(tape, target, target.getConnectionCount(), shouldStop);
                });
    }

    /** Replaces {@code directory}, and deletes it afterwards. */
    private static void tradeOnScratchCluster(
            Path directory, Duration cpuBudget, boolean usesTls, boolean isShared, int maxCrashCount, TapePlayer player)
            throws IOException {

        Workload workload = WarmUpWorkload.generateWorkload(cpuBudget, isShared);
        IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
        DataDirectoryLock.createDirectoryDurably(directory);
        // The scratch nodes' elections would read like those of real nodes in this process's log.
        PrintStream logStream = System.err;
        System.setErr(new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
        try (var nodes = new ScratchCluster()) {
            ClusterDirectory cluster = nodes.startNodes(directory, workload.exchange(), usesTls, isShared);
            queryAllGroups(cluster);
            var warmUp = new WarmUp(cpuBudget, maxCrashCount);
            player.playTape(
                    cluster,
                    workload.tape(),
                    isShared ? () -> warmUp.pollSharedCluster(nodes) : warmUp::yieldUnlessBudgetSpent);
        } finally {
            System.setErr(logStream);
            IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
        }
    }

    /** The first query of a process would otherwise discard the compiled code that applies entries. */
    private static void queryAllGroups(ClusterDirectory cluster) throws IOException {
        try (var operator = OperatorClient.connect(cluster.createClientConfig(UserRole.OPERATOR))) {
            for (int group = 0; group < operator.getLayout().getGroupCount(); group++) {
                operator.call(group, new AdminRequest.GetCounters(), TIMEOUT).join();
            }
        }
    }

    /** After a crash clients wait for the node, and a running group needs its third replica. */
    static boolean isStartUrgent(Topology topology, ReplicaDefinition node) {
        return Node.hasUnreleasedLog(node) || isGroupRunning(topology, node);
    }

    private static boolean isGroupRunning(Topology topology, ReplicaDefinition node) {
        return topology.nodes().stream()
                .anyMatch(peer -> peer.getGroup() == node.getGroup() && isListening(peer.address()));
    }

    private static boolean isListening(Endpoint address) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException unreachable) {
            return false;
        }
    }

    /** Returns whether to stop. Each node crashes once, or the first real failover would discard the compiled code of the order path. */
    private boolean pollSharedCluster(ScratchCluster nodes) {
        if (nodes.getCrashCount() < maxCrashCount && ++pollCount % POLLS_PER_CRASH == 0) {
            try {
                nodes.crashAndRestartNode();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return isCompilerDone();
    }

    /** A shared process has cores for its compilers beside the trading, so it trades until they are nearly idle. */
    private boolean isCompilerDone() {
        long nowNs = System.nanoTime();
        if (nowNs - nextCheckNs < 0) {
            return false;
        }
        long previousTimeMs = compilationTimeMs;
        compilationTimeMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
        nextCheckNs = nowNs + COMPILER_CHECK_INTERVAL.toNanos();
        boolean isIdle = compilationTimeMs - previousTimeMs < COMPILER_CHECK_INTERVAL.toMillis() / 2;
        // The compilers are also idle during the scratch cluster's elections.
        return nowNs - startNs >= (isIdle ? cpuBudget.toNanos() / 3 : cpuBudget.toNanos());
    }

    /** Suspends the trading while the compiler is busy, which would otherwise share its core with a dozen threads. */
    private boolean yieldUnlessBudgetSpent() {
        if (System.nanoTime() - nextCheckNs < 0) {
            return false;
        }
        Duration cpuTime = readCpuTime();
        while (System.nanoTime() - startNs < TIMEOUT.toNanos() && cpuTime.compareTo(endCpuTime) < 0) {
            Duration busyCpuTime = cpuTime.plus(YIELD_INTERVAL.dividedBy(2));
            LockSupport.parkNanos(YIELD_INTERVAL.toNanos());
            cpuTime = readCpuTime();
            if (cpuTime.compareTo(busyCpuTime) < 0) {
                nextCheckNs = System.nanoTime() + CPU_CHECK_INTERVAL_NS;
                return false;
            }
        }
        return true;
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
