package io.tidemark.benchmarks.scenario;

import io.tidemark.reference.model.LimitOverride;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.replay.Replay;
import java.io.IOException;
import java.util.List;
import org.agrona.collections.Object2LongCounterMap;
import picocli.CommandLine.Command;

@Command(name = "position-limit-race", description = "Accounts on every gateway race for twice a position limit.")
final class LimitRaceCommand extends ScenarioCommand {
    private static final String CONTRACT_PREFIX = "RACE";

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        return List.of(traffic.createBuilder(Scenario.POSITION_LIMIT_RACE).build());
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        run.playTape(Replay.ProgressListener.NONE);
        Object2LongCounterMap<String> acceptedLots = new Object2LongCounterMap<>(0);
        Latencies responses = new Latencies();
        run.readHistory(row -> {
            if (!row.type().isSent() && row.contract().startsWith(CONTRACT_PREFIX)) {
                responses.recordResponse(row);
                acceptedLots.addAndGet(row.contract(), row.type() == HistoryType.ACCEPTED ? row.quantity() : 0);
            }
        });
        for (LimitOverride limit : run.getReferenceData().getLimitOverrides()) {
            String product = run.getReferenceData().getProduct(limit.product()).name();
            if (product.startsWith(CONTRACT_PREFIX)) {
                table.addFigure(
                        "Lots accepted under the " + limit.scope().getCode() + " limit in " + product,
                        acceptedLots.get(product),
                        Target.equalTo(limit.limit()));
            }
        }
        table.addFigure("Slowest answer to a racer, ms", responses.getPercentileMs(100));
    }
}
