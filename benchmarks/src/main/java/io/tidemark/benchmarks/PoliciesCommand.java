package io.tidemark.benchmarks;

import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.cli.WorkloadArguments;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.simulation.policy.CommitTimes;
import io.tidemark.simulation.policy.Failover;
import io.tidemark.simulation.policy.HindsightSplit;
import io.tidemark.simulation.policy.PolicyTrial;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "policies",
        description =
                "Count false rejects and credit messages on one tape, in simulated time. Prints a Markdown table.")
final class PoliciesCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadArguments workloadArguments = new WorkloadArguments();

    @Option(names = "--commit-us", split = ",", paramLabel = "N", description = "Median times of one commit.")
    List<Long> commitTimesUs = List.of(2_000L, 6_000L);

    @Option(names = "--stalls", description = "Pause each group for 20 to 80 ms, every 2 s on average.")
    boolean hasStalls;

    @Option(
            names = "--failover-ms",
            paramLabel = "N",
            description =
                    "Pause a third of the groups for this long, in the middle of the tape. The seed selects them.")
    long failoverMs;

    @Option(
            names = "--slow-sync-ms",
            paramLabel = "N",
            description = "After 0.5 s, all groups share a disk with syncs of this mean time.")
    long slowSyncMs;

    @Option(names = "--hindsight", description = "Also estimate the misses of the best fixed split of the limits.")
    boolean includesHindsight;

    @Override
    public void run() {
        WorkloadOptions options = workloadArguments.createBuilder().build();
        Workload workload = WorkloadGenerator.generate(options);
        var failover = new Failover(
                Math.floorMod(options.seed(), ReplicaIds.REPLICA_COUNT),
                options.duration().dividedBy(2),
                Duration.ofMillis(failoverMs));
        PrintWriter output = spec.commandLine().getOut();
        output.println(
                "| Commit, us | False rejects per 100,000 | The same, worst market maker | Forwarded, % | The same, second half "
                        + "| Requests per 1,000 | The same, second half | Messages per 1,000 | Unreserved, % "
                        + "| Reservation messages per 1,000 | p99, ms | p99.9, ms |");
        output.println("|---:".repeat(12) + "|");
        for (long commitTimeUs : commitTimesUs) {
            var commitTimes = new CommitTimes(
                    Duration.of(commitTimeUs, ChronoUnit.MICROS),
                    hasStalls,
                    options.seed(),
                    failover,
                    Duration.ofMillis(slowSyncMs));
            PolicyTrial trial = PolicyTrial.runTrial(workload, commitTimes, event -> {});
            output.printf("| %d | %s |%n", commitTimeUs, formatFigures(trial));
        }
        for (long commitTimeUs : includesHindsight ? commitTimesUs : List.<Long>of()) {
            // A cancel takes three commits and the order one, and each is preceded by half a commit of waiting.
            Duration releaseDelay = Duration.of(3 * commitTimeUs, ChronoUnit.MICROS);
            output.printf(
                    Locale.ROOT,
                    "Best fixed split with hindsight, at %d us: %.2f%% of orders miss%n",
                    commitTimeUs,
                    100 * HindsightSplit.computeMissRatio(workload, releaseDelay));
        }
    }

    private static String formatFigures(PolicyTrial trial) {
        FalseRejectReport report = trial.countFalseRejects();
        double marketMakerRatio = report.countsByMember().entrySet().stream()
                .filter(entry -> entry.getKey().startsWith("MAKER"))
                .mapToDouble(entry -> entry.getValue().getFalseRejectRatio())
                .max()
                .orElse(0);
        PolicyTrial.Counts counts = trial.getCounts();
        return String.format(
                Locale.ROOT,
                "%.2f | %.2f | %.2f | %.2f | %.1f | %.1f | %.1f | %.2f | %.1f | %.1f | %.1f",
                1e5 * report.getTotal().getFalseRejectRatio(),
                1e5 * marketMakerRatio,
                100 * counts.getForwardedRatio(),
                100 * trial.getLaterCounts().getForwardedRatio(),
                counts.getRequestsPerThousandOrders(),
                trial.getLaterCounts().getRequestsPerThousandOrders(),
                1_000.0 * counts.messageCount() / counts.orderCount(),
                100 * trial.getUnreservedRatio(),
                trial.getReservationMessagesPerThousandOrders(),
                trial.getResponseLatency(99).toNanos() / 1e6,
                trial.getResponseLatency(99.9).toNanos() / 1e6);
    }
}
