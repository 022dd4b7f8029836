package io.tidemark.benchmarks.load;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.ClusterAudit;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.workload.generate.Workload;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.ReplayOptions;
import io.tidemark.workload.replay.ReplayReport;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;

/** A new local cluster for one workload. Closing it, or the end of this process, kills the nodes. */
public final class LoadRun implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(4);

    private final Workload workload;
    private final LoadOptions options;
    private final ClusterDirectory cluster;
    private final LocalCluster nodes;
    private final Thread shutdownHook;
    private Duration startDuration = Duration.ZERO;

    private LoadRun(Workload workload, LoadOptions options) throws IOException {
        this.workload = workload;
        this.options = options;
        ClusterPlan plan =
                options.cluster.createPlan(workload.exchange(), List.of(ClusterPlan.LOOPBACK_HOST), options.usesTls);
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
        LoadRun run = new LoadRun(workload, options);
        run.startMissingNodes();
        run.startDuration = Duration.ofNanos(System.nanoTime() - startNs);
        return run;
    }

    public void startMissingNodes() throws IOException, InterruptedException {
        nodes.startMissingNodes(options.javaOptions, START_TIMEOUT);
    }

    public ClusterDirectory getCluster() {
        return cluster;
    }

    public LocalCluster getNodes() {
        return nodes;
    }

    /** Returns the file that {@link #playTape} writes unless the audit is skipped. */
    public Path getHistoryFile() {
        return cluster.path().resolve("history.csv");
    }

    /** Returns the process that leads {@code groupName}, such as {@code gateway-0}. */
    public ProcessHandle findLeader(String groupName) throws IOException {
        return nodes.listNodes().stream()
                .filter(node -> node.leader() && node.group().equals(groupName))
                .findFirst()
                .map(NodeReport::pid)
                .flatMap(ProcessHandle::of)
                .orElseThrow(
                        () -> new InvalidInputException("the cluster has no group '" + groupName + "' with a leader"));
    }

    /** Starts a node that has stopped, without waiting for it. */
    public void startNode(String name) throws IOException {
        new NodeProcess(cluster, cluster.topology().getNode(name)).start(options.javaOptions, List.of());
    }

    /** Plays the workload's tape, and then audits the cluster. Throws a {@code Violation} if the audit fails. */
    public LoadResult playTape(Replay.ProgressListener listener) throws IOException, InterruptedException {
        ReplayOptions replayOptions = options.createReplayOptions();
        Tape tape = workload.tape();
        long endSecond = Math.round(tape.getTimeUs(tape.getRowCount() - 1) / 1e6 / replayOptions.speed());
        Path historyFile = options.skipsAudit ? null : getHistoryFile();
        ReplayReport report;
        ClusterFigures figures;
        try (var monitor = new ClusterMonitor(cluster, endSecond)) {
            report = cluster.connectReplay().playTape(tape, replayOptions, historyFile, (second, answeredCount) -> {
                listener.onProgress(second, answeredCount);
                monitor.takeSample(second);
            });
            figures = monitor.collectFigures();
        }
        Optional<AuditReport> audit =
                historyFile == null ? Optional.empty() : Optional.of(ClusterAudit.run(cluster.topology(), historyFile));
        return new LoadResult(startDuration, report, figures, audit);
    }

    @Override
    public void close() throws IOException {
        nodes.killNodes();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        if (!options.keepsFiles) {
            IoUtil.delete(cluster.path().toFile(), /* ignoreFailures= */ false);
        }
    }
}
