package io.tidemark.benchmarks;

import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.RejectCounts;
import io.tidemark.cli.WorkloadArguments;
import io.tidemark.simulation.policy.PolicyTrial;
import io.tidemark.simulation.policy.PolicyVariant;
import io.tidemark.workload.generate.Workload;
import io.tidemark.workload.generate.WorkloadGenerator;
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
        description = "Compare allocation policies on one tape, in simulated time. Prints a Markdown table.")
final class PoliciesCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadArguments workloadArguments = new WorkloadArguments();

    @Option(names = "--policies", split = ",", paramLabel = "NAME", description = "The policies to run.")
    List<PolicyVariant> variants = List.of(PolicyVariant.values());

    @Option(
            names = "--parking",
            split = ",",
            arity = "1",
            paramLabel = "BOOLEAN",
            description = "Whether a miss waits.")
    List<Boolean> parkingModes = List.of(false, true);

    @Option(names = "--round-trip-us", split = ",", paramLabel = "N", description = "Network round trip times.")
    List<Long> roundTripTimesUs = List.of(100L, 3_000L);

    @Override
    public void run() {
        Workload workload =
                WorkloadGenerator.generate(workloadArguments.createBuilder().build());
        PrintWriter output = spec.commandLine().getOut();
        output.println("| Round trip, us | Policy | Parking | False rejects per 100,000 | The same, market maker "
                + "| Slice hits, % | Requests per 1,000 | p99, ms | p99.9, ms |");
        output.println("|---:|---|---|---:|---:|---:|---:|---:|---:|");
        for (long roundTripTimeUs : roundTripTimesUs) {
            for (PolicyVariant variant : variants) {
                for (boolean isParking : parkingModes) {
                    PolicyTrial trial = PolicyTrial.runTrial(
                            workload, variant.createPolicy(isParking), Duration.of(roundTripTimeUs, ChronoUnit.MICROS));
                    output.printf(
                            "| %d | %s | %s | %s |%n",
                            roundTripTimeUs, variant, isParking ? "yes" : "no", formatFigures(trial));
                }
            }
        }
    }

    private static String formatFigures(PolicyTrial trial) {
        FalseRejectReport report = trial.countFalseRejects();
        RejectCounts marketMaker = report.countsByMember().values().iterator().next();
        return String.format(
                Locale.ROOT,
                "%.1f | %.1f | %.4f | %.1f | %.1f | %.1f",
                1e5 * report.getTotal().getFalseRejectRatio(),
                1e5 * marketMaker.getFalseRejectRatio(),
                100 * trial.getSliceHitRatio(),
                trial.getLedgerRequestsPerThousandOrders(),
                trial.getAnswerLatency(99).toNanos() / 1e6,
                trial.getAnswerLatency(99.9).toNanos() / 1e6);
    }
}
