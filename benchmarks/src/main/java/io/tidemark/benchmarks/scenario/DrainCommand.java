package io.tidemark.benchmarks.scenario;

import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.RejectCounts;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.report.LatencyKind;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(
        name = "market-maker-drain",
        description =
                "False rejects while the market maker's demand moves between gateways. Without --utilization, at 70, 90, 95, 98 and 100%% of its credit.")
final class DrainCommand extends ScenarioCommand {
    private static final int MAX_TARGET_UTILIZATION_PERCENT = 90;

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        WorkloadOptions.Builder builder = traffic.createBuilder(Scenario.MARKET_MAKER_DRAIN);
        return traffic.hasUtilization()
                ? List.of(builder.build())
                : IntStream.of(70, 90, 95, 98, 100)
                        .mapToObj(percent -> builder.utilizationPercent(percent).build())
                        .toList();
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        ScenarioRun.Outcome outcome = run.playTape(Replay.ProgressListener.NONE);
        FalseRejectReport rejects = outcome.requireFalseRejects();
        RejectCounts marketMaker = rejects.countsByMember().values().iterator().next();
        boolean hasTarget = options.utilizationPercent() <= MAX_TARGET_UTILIZATION_PERCENT;
        addRejectFigures(table, "all members", rejects.getTotal(), hasTarget);
        addRejectFigures(table, "the market maker", marketMaker, hasTarget);
        table.addFigure("Ledger requests per 1,000 orders", outcome.getRequestsPerThousandOrders(), Target.below(10));
        table.addFigure("Slice hits, %", 100 * outcome.report().getSliceHitRatio());
        table.addFigure(
                "Latency of reject, p99, ms",
                outcome.report().getLatency(LatencyKind.REJECT).getPercentileUs(99) / 1e3);
    }

    static void addRejectFigures(FigureTable table, String owner, RejectCounts counts, boolean hasTarget) {
        String name = "False rejects per 100,000 orders of " + owner;
        if (hasTarget) {
            table.addFigure(name, 1e5 * counts.getFalseRejectRatio(), Target.below(1));
        } else {
            table.addFigure(name, 1e5 * counts.getFalseRejectRatio());
        }
        table.addFigure(
                "  including rejects under contention",
                1e5 * (counts.falseRejectCount() + counts.contendedRejectCount()) / counts.orderCount());
    }
}
