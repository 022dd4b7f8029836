package io.tidemark.benchmarks.fix;

import io.tidemark.benchmarks.load.LoadOptions;
import io.tidemark.benchmarks.load.LoadRun;
import io.tidemark.cli.WorkloadArguments;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.fix.FixTarget;
import io.tidemark.cli.warmup.WarmUp;
import io.tidemark.reference.ReferenceData;
import io.tidemark.server.loop.CorePinning;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.replay.ClusterReplay;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times FIX with the open-loop generator of the binary protocol, and its effect on the binary clients of its gateways. */
@Command(
        name = "fix",
        description = "Play a generated workload over FIX on a new local cluster, and print its latency.")
public final class FixCommand implements Callable<Integer> {
    static final Set<Action> ORDER_ACTIONS = Set.of(Action.NEW, Action.CANCEL, Action.REPLACE);
    private static final Duration GENERATOR_WARM_UP_CPU_TIME = Duration.ofSeconds(15);

    /** Lets both generators connect and warm up before their common start. */
    private static final Duration START_DELAY = Duration.ofSeconds(10);

    private static final String THREAD_NAME = "benchmark";

    enum Protocol {
        FIX,
        JAVA,
        BINARY
    }

    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadArguments workloadArguments = new WorkloadArguments();

    @Mixin
    LoadOptions options = new LoadOptions();

    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            description = "fix, java for MemberClient, or binary for a control run.")
    Protocol protocol = Protocol.FIX;

    @Option(
            names = "--mixed",
            description =
                    "Keep every second member, the market maker included, on the binary protocol, and time those too.")
    boolean isMixed;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Workload workload =
                WorkloadGenerator.generate(workloadArguments.createBuilder().build());
        IntPredicate staysBinary = member -> isMixed && member % 2 == 0;
        Tape selectedTape = selectOrders(workload, staysBinary.negate());
        Tape otherTape = selectOrders(workload, staysBinary);
        try (LoadRun run = LoadRun.startCluster(workload, options)) {
            ClusterDirectory cluster = run.getCluster();
            if (protocol != Protocol.BINARY) {
                WarmUp.tradeOverTarget(
                        cluster.path().resolve("generator.warm-up"),
                        GENERATOR_WARM_UP_CPU_TIME,
                        /* isShared= */ false,
                        (scratchCluster, tape) -> createTarget(scratchCluster, tape, /* clientCount= */ 1));
            }
            ReplayOptions schedule =
                    options.createReplayOptions().withStartTime(Instant.now().plus(START_DELAY));
            Future<ReplayReport> otherReplay =
                    isMixed ? startReplay(() -> playTape(cluster, Protocol.BINARY, otherTape, schedule)) : null;
            boolean isComplete = printReport(
                    protocol.name(),
                    startReplay(() -> playTape(cluster, protocol, selectedTape, schedule))
                            .get());
            if (otherReplay != null) {
                isComplete &= printReport("other members", otherReplay.get());
            }
            return isComplete ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    /** The threads of the replay and of its clients inherit the cores of this one, which are those that no node has claimed. */
    private static Future<ReplayReport> startReplay(Callable<ReplayReport> replay) {
        var task = new FutureTask<>(() -> {
            CorePinning.avoidClaimedCores(THREAD_NAME);
            return replay.call();
        });
        new Thread(task, THREAD_NAME).start();
        return task;
    }

    /** Returns whether every request was answered. */
    private boolean printReport(String label, ReplayReport report) {
        LatencyDistribution accept = report.getLatency(LatencyKind.ACCEPT);
        long unansweredCount = report.getCount(ReplayReport.Count.UNANSWERED);
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "%s: rate=%.0f p50=%.2f p99=%.2f p999=%.1f max=%.0f later_p99=%.2f cancel_p99=%.1f replace_p99=%.1f rejects=%d unanswered=%d%n",
                        label,
                        report.getOrdersPerSecond(),
                        accept.getPercentileUs(50) / 1e3,
                        accept.getPercentileUs(99) / 1e3,
                        accept.getPercentileUs(99.9) / 1e3,
                        accept.getPercentileUs(100) / 1e3,
                        accept.getPercentileUs(99, 1, accept.getSecondCount()) / 1e3,
                        report.getLatency(LatencyKind.CANCEL).getPercentileUs(99) / 1e3,
                        report.getLatency(LatencyKind.REPLACE).getPercentileUs(99) / 1e3,
                        report.getLatency(LatencyKind.REJECT).getCount(),
                        unansweredCount);
        return unansweredCount == 0;
    }

    private ReplayReport playTape(ClusterDirectory cluster, Protocol tapeProtocol, Tape tape, ReplayOptions schedule)
            throws IOException, InterruptedException {
        return switch (tapeProtocol) {
            case FIX, JAVA -> Replay.playTape(tape, createTarget(cluster, tape, options.getClientCount()), schedule);
            case BINARY -> {
                ClusterReplay replay = cluster.connectReplay();
                replay.setClientCount(options.getClientCount());
                yield replay.playTape(tape, schedule, null, Replay.ProgressListener.NONE);
            }
        };
    }

    private ReplayTarget createTarget(ClusterDirectory cluster, Tape tape, int clientCount) throws IOException {
        return protocol == Protocol.FIX
                ? new FixTarget(cluster, tape)
                : new MemberClientTarget(cluster, tape, clientCount);
    }

    private static Tape selectOrders(Workload workload, IntPredicate memberFilter) {
        ReferenceData referenceData = workload.exchange().referenceData();
        Tape tape = workload.tape();
        Tape selection = Tape.withNamesOf(referenceData);
        for (int row = 0; row < tape.getRowCount(); row++) {
            if (ORDER_ACTIONS.contains(tape.getAction(row))
                    && memberFilter.test(referenceData.getAccountMember(tape.getAccount(row)))) {
                selection.copyRow(tape, row);
            }
        }
        return selection;
    }
}
