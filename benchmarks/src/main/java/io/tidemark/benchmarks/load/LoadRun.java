package io.tidemark.benchmarks.load;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.ClusterAudit;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import io.tidemark.server.loop.CorePinning;
import io.tidemark.simulation.process.PartitionProxy;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.history.History;
import io.tidemark.workload.history.HistoryWriter;
import io.tidemark.workload.replay.ClusterReplay;
import io.tidemark.workload.replay.HistoryCapture;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** A new local cluster for one workload. Closing it, or the end of this process, kills the nodes. */
public final class LoadRun implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(4);

    private final Workload workload;
    private final LoadOptions options;
    private final ClusterDirectory cluster;
    private final LocalCluster nodes;
    private final Thread shutdownHook;
    private Duration startDuration = Duration.ZERO;
    private @Nullable PartitionProxy proxy;
    private @Nullable HistoryCapture history;

    private LoadRun(Workload workload, LoadOptions options, String host) throws IOException {
        this.workload = workload;
        this.options = options;
        ClusterPlan plan = options.createPlan(workload.exchange(), host);
        Path directory = Files.createTempDirectory(Files.createDirectories(options.parentDirectory), "load-");
        cluster = ClusterDirectory.create(directory, plan, workload.exchange());
        nodes = new LocalCluster(cluster);
        shutdownHook = new Thread(() -> CloseHelper.close(nodes::killNodes));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns when the cluster accepts orders. */
    public static LoadRun startCluster(Workload workload, LoadOptions options)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        LoadRun run = new LoadRun(workload, options, ClusterPlan.LOOPBACK_HOST);
        run.startMissingNodes();
        run.startDuration = Duration.ofNanos(System.nanoTime() - startNs);
        return run;
    }

    /** Starts a cluster in which {@link #setPartition} can cut off the selected nodes, which cannot be restarted. */
    public static LoadRun startClusterWithProxy(
            Workload workload, LoadOptions options, Function<Topology, List<ProcessConfig>> selector)
            throws IOException, InterruptedException {
        if (options.usesTls) {
            throw new InvalidInputException(
                    "--tls is not available with a partition, whose proxy reads each connection's first frame");
        }
        long startNs = System.nanoTime();
        LoadRun run = new LoadRun(workload, options, ProxiedNodes.HOST_NAME);
        var proxiedNodes = new ProxiedNodes(run.cluster, selector.apply(run.cluster.topology()));
        proxiedNodes.startNodes(options.javaOptions);
        run.proxy = proxiedNodes.startProxy();
        run.nodes.awaitAllNodes(START_TIMEOUT);
        run.nodes.awaitIdleChannels();
        run.startDuration = Duration.ofNanos(System.nanoTime() - startNs);
        return run;
    }

    /** Applies to the connections between the nodes of {@link #startClusterWithProxy} and everything else. */
    public void setPartition(PartitionProxy.Partition partition) {
        Objects.requireNonNull(proxy, "the cluster was started without a proxy").setPartition(partition);
    }

    public void startMissingNodes() throws IOException, InterruptedException {
        nodes.startMissingNodes(options.javaOptions, START_TIMEOUT);
    }

    /** Returns when all of {@code commands} are in force. */
    void executeCommands(List<Command> commands) throws IOException {
        try (OperatorClient client = OperatorClient.connect(cluster.createClientConfig(UserRole.OPERATOR))) {
            var desk = new RiskDesk(client);
            for (Command command : commands) {
                Change change = desk.executeCommand(UUID.randomUUID().toString(), command);
                if (change.status() != Change.Status.COMPLETED) {
                    throw new IOException(change.description() + " has not completed: " + change.detail());
                }
            }
        }
    }

    public ClusterDirectory getCluster() {
        return cluster;
    }

    public LocalCluster getNodes() {
        return nodes;
    }

    /** Returns what {@link #playTape} has recorded. */
    public History getHistory() {
        return Objects.requireNonNull(history, "no tape was played, or the audit was skipped");
    }

    /** Returns the node that leads {@code groupName}, such as {@code gateway-0}. */
    ProcessConfig findLeaderNode(String groupName) throws IOException {
        return nodes.listNodes().stream()
                .filter(node -> node.leader() && node.group().equals(groupName))
                .findFirst()
                .map(node -> cluster.topology().getProcess(node.process()))
                .orElseThrow(
                        () -> new InvalidInputException("the cluster has no group '" + groupName + "' with a leader"));
    }

    ProcessHandle findProcess(ProcessConfig node) throws IOException {
        return new NodeProcess(cluster, node).findProcess().orElseThrow();
    }

    /** Starts a node that has stopped, without waiting for it. */
    public void startNode(String name) throws IOException {
        new NodeProcess(cluster, cluster.topology().getNode(name)).start(options.javaOptions, List.of());
    }

    /** Plays the workload's tape, and then audits the cluster. Throws a {@code Violation} if the audit fails. */
    public LoadResult playTape(Replay.ProgressListener listener) throws IOException, InterruptedException {
        return playTape(listener, new FutureTask<>(() -> ""), unaudited -> {});
    }

    /** Also runs {@code fault} beside the tape and waits for it, and passes the result so far to {@code beforeAudit} if an audit follows. */
    LoadResult playTape(Replay.ProgressListener listener, FutureTask<?> fault, Consumer<LoadResult> beforeAudit)
            throws IOException, InterruptedException {
        ReplayOptions replayOptions = options.createReplayOptions();
        Tape tape = workload.tape();
        long endSecond = Math.round(tape.getTimeUs(tape.getRowCount() - 1) / 1e6 / replayOptions.speed());
        ClusterReplay replay = cluster.connectReplay();
        replay.setClientCount(options.clientCount);
        history = options.skipsAudit ? null : replay.createHistory(cluster.path());
        ReplayReport report;
        ClusterFigures figures;
        // The sending threads do not exist yet. This call loads the native library, so that the next one is quick.
        CorePinning.avoidClaimedCores(Replay.THREAD_NAME);
        try (var monitor = new ClusterMonitor(cluster, endSecond)) {
            report = replay.recordTape(tape, replayOptions, history, (second, answeredCount) -> {
                if (second == 0) {
                    new Thread(fault, "fault").start();
                    CorePinning.avoidClaimedCores(Replay.THREAD_NAME);
                }
                listener.onProgress(second, answeredCount);
                monitor.takeSample(second);
            });
            // The progress listener never runs for a tape that ends at once.
            fault.run();
            awaitTask(fault, "the node has not failed or returned");
            figures = monitor.collectFigures();
        }
        var unaudited =
                new LoadResult(startDuration, Duration.ZERO, report, figures, OptionalLong.empty(), Optional.empty());
        if (history == null) {
            return unaudited;
        }
        beforeAudit.accept(unaudited);
        if (options.keepsFiles) {
            try (var writer = new HistoryWriter(cluster.path().resolve("history.csv"))) {
                history.writeTo(writer);
            }
        }
        long auditStartNs = System.nanoTime();
        var offBookP99Us =
                startTask("off-book-latency", () -> OffBookLatency.measureP99Us(cluster.topology(), getHistory()));
        AuditReport audit = ClusterAudit.runWithHistory(cluster.topology(), history);
        OptionalLong p99Us = awaitTask(offBookP99Us, "the off-book latency cannot be read from the logs");
        Duration auditDuration = Duration.ofNanos(System.nanoTime() - auditStartNs);
        return new LoadResult(startDuration, auditDuration, report, figures, p99Us, Optional.of(audit));
    }

    private static <T> FutureTask<T> startTask(String threadName, Callable<T> callable) {
        var task = new FutureTask<>(callable);
        var thread = new Thread(task, threadName);
        thread.setDaemon(true);
        thread.start();
        return task;
    }

    private static <T> T awaitTask(FutureTask<T> task, String failureMessage) throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException error) {
            throw new IOException(failureMessage + ": " + error.getCause(), error);
        }
    }

    @Override
    public void close() throws IOException {
        nodes.killNodes();
        CloseHelper.closeAll(proxy, history);
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        if (!options.keepsFiles) {
            IoUtil.delete(cluster.path().toFile(), /* ignoreFailures= */ false);
        }
    }
}
