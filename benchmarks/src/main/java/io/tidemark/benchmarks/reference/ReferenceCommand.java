package io.tidemark.benchmarks.reference;

import io.tidemark.cli.ReplaySchedule;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.replay.report.ReplayReport.Count;
import io.tidemark.workload.tape.TapeReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The command line of a reference system. With {@code --data} it runs this host's nodes, with {@code --exchange} it
 * plays a tape, and with both it stops the nodes after the tape.
 */
public abstract class ReferenceCommand implements Callable<Integer> {
    /** The end of a run discards some of the generator's compiled code, so a second run compiles it again. */
    private static final int WARM_UP_RUN_COUNT = 2;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Run this host's nodes, each in a new directory under DIR.")
    @Nullable
    Path dataDirectory;

    @Option(names = "--exchange", paramLabel = "DIR", description = "Play the new orders of a tape for this exchange.")
    @Nullable
    Path exchangeDirectory;

    @Option(
            names = "--tape",
            paramLabel = "FILE",
            description = "The tape. Default: tape.csv in the exchange directory")
    @Nullable
    Path tapeFile;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the report of 'tidemark replay'.")
    @Nullable
    Path reportFile;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            defaultValue = "127.0.0.1",
            description = "The nodes' hosts, in the same order everywhere. Nodes authenticate nobody.")
    List<String> hosts;

    @Option(names = "--host-index", paramLabel = "INDEX", description = "Which of them this host is, from 0.")
    int hostIndex;

    @Option(names = "--base-port", paramLabel = "N", description = "The first port of the nodes.")
    int basePort = 27_000;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "First play the start of the tape twice for this long, unmeasured.")
    double warmUpSeconds = 5;

    @Option(names = "--node", hidden = true, description = "Added to the arguments of a child process.")
    @Nullable
    Integer childNode;

    @Mixin
    ReplaySchedule schedule;

    protected abstract int getGroupCount();

    protected abstract List<String> getNodeJavaOptions();

    /** Runs {@code node} until the process ends, and calls {@code onReady} once it listens. */
    protected abstract void runNode(int node, Path directory, Runnable onReady)
            throws IOException, InterruptedException;

    /** Connects to {@code groups}, which are the connections of one replay thread. */
    protected abstract ReplayTarget.Driver openDriver(OrderSource orders, int[] groups, ReplayTarget.Listener listener)
            throws IOException;

    protected String getNodeClassPath() {
        return System.getProperty("java.class.path");
    }

    protected final Placement getPlacement() {
        return new Placement(hosts, basePort, getGroupCount());
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (dataDirectory == null && exchangeDirectory == null) {
            throw new InvalidInputException("pass --data to run nodes, --exchange to play a tape, or both");
        }
        if (childNode != null && dataDirectory != null) {
            NodeProcesses.exitWithParent();
            runNode(childNode, getNodeDirectory(dataDirectory, childNode), NodeProcesses::reportReady);
            return ExitCode.OK;
        }
        ReplayOptions options = schedule.createOptions();
        OrderSource orders = exchangeDirectory == null ? null : readOrders(exchangeDirectory);
        try (var processes = new NodeProcesses()) {
            if (dataDirectory != null) {
                startNodes(processes, dataDirectory);
            }
            if (orders == null) {
                throw new CommandFailedException("node process " + processes.awaitFirstExit() + " has exited");
            }
            writeReport(playOrders(orders, options), options);
        }
        return ExitCode.OK;
    }

    private static Path getNodeDirectory(Path directory, int node) {
        return directory.resolve("node-" + node);
    }

    private OrderSource readOrders(Path directory) {
        return new OrderSource(
                TapeReader.read(Objects.requireNonNullElse(tapeFile, directory.resolve("tape.csv"))),
                ExchangeReader.read(directory).referenceData(),
                getPlacement().groupCount());
    }

    private void startNodes(NodeProcesses processes, Path directory) throws IOException {
        Placement placement = getPlacement();
        Bounds.checkRange("--host-index", hostIndex, 0, Math.min(hosts.size(), placement.getNodeCount()) - 1);
        int[] nodes = placement
                .getNodes()
                .filter(node -> placement.getHostIndex(node) == hostIndex)
                .toArray();
        Files.createDirectories(directory);
        for (int node : nodes) {
            Files.createDirectory(getNodeDirectory(directory, node));
            processes.startProcess(buildNodeCommand(node));
        }
        processes.awaitReady();
        spec.commandLine().getOut().println("nodes ready on " + hosts.get(hostIndex) + ": " + nodes.length);
    }

    private List<String> buildNodeCommand(int node) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(getNodeJavaOptions());
        command.addAll(List.of("-XX:+PerfDisableSharedMem", "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED"));
        command.addAll(List.of("--class-path", getNodeClassPath()));
        command.add(spec.root().userObject().getClass().getName());
        command.addAll(spec.root().commandLine().getParseResult().originalArgs());
        command.add("--node=" + node);
        return command;
    }

    private ReplayReport playOrders(OrderSource orders, ReplayOptions options)
            throws IOException, InterruptedException {
        var warmUpTarget = new ReferenceTarget(this, orders, (long) (warmUpSeconds * options.speed() * 1e6));
        var warmUpOptions = new ReplayOptions(
                options.speed(),
                options.threadCount(),
                options.sendInterval(),
                options.responseTimeout(),
                /* startTime= */ null,
                options.partitionIndex(),
                options.partitionCount());
        for (int run = 0; run < WARM_UP_RUN_COUNT; run++) {
            Replay.playTape(orders.getTape(), warmUpTarget, warmUpOptions);
        }
        return Replay.playTape(orders.getTape(), new ReferenceTarget(this, orders, Long.MAX_VALUE), options);
    }

    private void writeReport(ReplayReport report, ReplayOptions options) throws IOException {
        LatencyDistribution latency = report.getLatency(LatencyKind.ACCEPT);
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "%,d of %,d orders accepted (%,.0f/s); ms: p50 %.2f, p99 %.2f, p99.9 %.2f, worst second p99 %.2f%n",
                        report.getCount(Count.ACCEPTED),
                        report.getCount(Count.ORDERS),
                        report.getOrdersPerSecond(),
                        latency.getPercentileUs(50) / 1e3,
                        latency.getPercentileUs(99) / 1e3,
                        latency.getPercentileUs(99.9) / 1e3,
                        latency.getWorstSecondP99Us() / 1e3);
        if (reportFile != null) {
            Files.writeString(reportFile, report.formatJson(options.partitionCount() > 1));
        }
        if (report.getCount(Count.UNANSWERED) > 0) {
            throw new CommandFailedException(report.getCount(Count.UNANSWERED) + " requests are unanswered");
        }
    }
}
