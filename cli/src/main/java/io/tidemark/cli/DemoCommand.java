package io.tidemark.cli;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.LocalPorts;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.report.ReplayReport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "demo", description = "Start a small cluster, trade, kill a leader, audit the result and stop.")
final class DemoCommand implements Callable<Integer> {

    private static final int KILL_SECOND = 4;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(4);
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(30);

    @Spec
    CommandSpec spec;

    @Option(names = "--base-port", paramLabel = "N", description = "The first port. Default: a free range")
    @Nullable
    Integer basePort;

    @Option(names = "--keep", description = "Keep the temporary directory with the logs and the history.")
    boolean keepsFiles;

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory("tidemark-demo-");
        CountDownLatch cleanedUp = new CountDownLatch(1);
        interruptOnShutdown(cleanedUp);
        try {
            runDemo(directory);
            return ExitCode.OK;
        } catch (InterruptedException | InterruptedIOException interrupt) {
            printLine("Interrupted. All nodes are stopped.");
            return ExitCode.SOFTWARE;
        } catch (IOException | RuntimeException error) {
            keepsFiles = true;
            throw error;
        } finally {
            if (keepsFiles) {
                printLine("The files are in " + directory);
            } else {
                IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
            }
            cleanedUp.countDown();
        }
    }

    /** The nodes are detached, so after Ctrl-C this thread must get to stop them. */
    private static void interruptOnShutdown(CountDownLatch cleanedUp) {
        Thread demoThread = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(new FutureTask<>(() -> {
            demoThread.interrupt();
            return cleanedUp.await(CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        })));
    }

    private void runDemo(Path directory) throws IOException, InterruptedException {
        WorkloadOptions options =
                WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY).build();
        Workload workload = WorkloadGenerator.generate(options);
        GroupLayout layout = ClusterDirectory.selectLayout(workload.exchange(), null);
        var plan = ClusterPlan.createLocal(
                layout,
                basePort == null ? LocalPorts.findFreeRange(layout) : basePort,
                new Tuning(Map.of(Setting.WARM_UP_CPU_SECONDS, 0L)));
        var cluster = ClusterDirectory.create(directory, plan, workload.exchange());
        var nodes = new LocalCluster(cluster);
        Path historyFile = directory.resolve("history.csv");
        try {
            printLine("Starting %d gateways, %d engines and %d ledger shard, three processes each"
                    .formatted(layout.gatewayCount(), layout.engineCount(), layout.shardCount()));
            nodes.startMissingNodes(List.of(), START_TIMEOUT);
            printLine("\nTrading %d new orders a second for %d s: %d members, %d accounts"
                    .formatted(
                            options.ordersPerSecond(),
                            options.duration().toSeconds(),
                            options.memberCount(),
                            options.accountCount()));
            ReplayReport report = cluster.connectReplay()
                    .playTape(
                            workload.tape(),
                            ReplayOptions.create(1, 1),
                            historyFile,
                            (second, answeredCount) -> reportProgress(nodes, second, answeredCount));
            printLine("");
            ReplayCommand.printSummary(spec.commandLine().getOut(), report);
            printLine("\nAuditing the replicas' logs and the clients' history");
            auditCluster(directory, historyFile);
        } finally {
            nodes.killNodes();
        }
        printLine("\nDemo passed: a leader was killed, every request was answered, and the audit is clean.");
    }

    private void reportProgress(LocalCluster nodes, long second, long answeredCount) throws IOException {
        if (second > 0) {
            printLine(String.format(Locale.ROOT, "  %2d s  %,7d requests answered", second, answeredCount));
        }
        if (second == KILL_SECOND) {
            NodeReport leader = nodes.listNodes().stream()
                    .filter(NodeReport::leader)
                    .findFirst()
                    .orElseThrow(() -> new CommandFailedException("no group has a leader"));
            ProcessHandle.of(Objects.requireNonNull(leader.pid())).orElseThrow().destroyForcibly();
            printLine("        kill -9 " + leader.node() + ", the leader of " + leader.group());
        }
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }

    private void auditCluster(Path directory, Path historyFile) {
        CommandLine audit = Tidemark.createCommandLine(new AuditCommand())
                .setOut(spec.commandLine().getOut())
                .setErr(spec.commandLine().getErr());
        if (audit.execute("--data", directory.toString(), "--history", historyFile.toString()) != ExitCode.OK) {
            throw new CommandFailedException("the audit failed");
        }
    }
}
