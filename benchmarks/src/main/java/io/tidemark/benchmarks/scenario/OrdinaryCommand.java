package io.tidemark.benchmarks.scenario;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.CreditChecks;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;

@Command(name = "ordinary", description = "Slice hits and ledger requests in ordinary traffic, from the open.")
final class OrdinaryCommand extends ScenarioCommand {
    private static final Duration OPENING_DURATION = Duration.ofMillis(50);
    private static final Target HIT_TARGET = Target.atLeast(99.9);

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        return List.of(traffic.createBuilder(Scenario.ORDINARY).build());
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        // Opens the connections, so that the query at the open is not delayed.
        run.queryCounter(Role.GATEWAY, Counters.ORDERS);
        List<Counters> openingCounters = new ArrayList<>();
        ScenarioRun.Outcome outcome = run.playTape((second, answeredCount) -> {
            if (second == 0) {
                LockSupport.parkNanos(OPENING_DURATION.toNanos());
                openingCounters.addAll(run.queryGroups(Role.GATEWAY, new AdminRequest.GetCounters()));
            }
        });
        Counters opening = Counters.combine(openingCounters);
        long openingCheckCount = opening.getValue(Counters.SLICE_HITS) + opening.getValue(Counters.SLICE_MISSES);
        List<CreditChecks> members = run.queryCreditChecks().values().stream()
                .filter(member -> member.checkCount() > 0)
                .sorted(Comparator.comparingLong(CreditChecks::checkCount))
                .toList();

        table.addFigure("Slice hits, %", 100 * outcome.report().getSliceHitRatio(), HIT_TARGET);
        table.addFigure(
                "  in the first " + openingCheckCount + " checks of the day",
                100.0 * opening.getValue(Counters.SLICE_HITS) / openingCheckCount,
                HIT_TARGET);
        table.addFigure(
                "  of the smaller half of the members",
                computeHitPercent(members.subList(0, members.size() / 2)),
                HIT_TARGET);
        table.addFigure(
                "  of the member with the lowest ratio",
                members.stream()
                        .mapToDouble(member -> computeHitPercent(List.of(member)))
                        .min()
                        .orElse(Double.NaN));
        table.addFigure("Ledger requests per 1,000 orders", outcome.getRequestsPerThousandOrders(), Target.below(10));
        DrainCommand.addRejectFigures(
                table, "all members", outcome.requireFalseRejects().getTotal(), /* hasTarget= */ true);
    }

    private static double computeHitPercent(List<CreditChecks> members) {
        return 100
                - 100.0
                        * members.stream().mapToLong(CreditChecks::missCount).sum()
                        / members.stream().mapToLong(CreditChecks::checkCount).sum();
    }
}
