package io.tidemark.benchmarks.scenario;

import io.tidemark.protocol.admin.CreditChecks;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;
import picocli.CommandLine.Command;

@Command(
        name = "unfunded-flood",
        description = "A member without funds adds a third to the order rate, in every other second of the tape.")
final class FloodCommand extends ScenarioCommand {
    private static final String MEMBER = "UNFUNDED";
    private static final long PERIOD_US = 2_000_000;

    /** The tolerance within which a p99 counts as unchanged. */
    private static final double MAX_LATENCY_RATIO = 1.1;

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        WorkloadOptions options = traffic.createBuilder(Scenario.UNFUNDED_FLOOD).build();
        Bounds.checkRange("--duration", options.duration().toSeconds(), 4, Integer.MAX_VALUE);
        return List.of(options);
    }

    @Override
    Workload createWorkload(WorkloadOptions options) {
        Workload continuous = super.createWorkload(options);
        ReferenceData referenceData = continuous.exchange().referenceData();
        int member = referenceData.requireMember(MEMBER);
        Tape source = continuous.tape();
        Tape tape = Tape.withNamesOf(referenceData);
        IntStream.range(0, source.getRowCount())
                .filter(row -> isFloodOn(source.getTimeUs(row))
                        || referenceData.getAccountMember(source.getAccount(row)) != member)
                .forEach(row -> tape.copyRow(source, row));
        return new Workload(continuous.exchange(), tape);
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        run.playTape(Replay.ProgressListener.NONE);
        Latencies withFlood = new Latencies();
        Latencies withoutFlood = new Latencies();
        MutableLong acceptedCount = new MutableLong();
        run.readAcceptances((row, tapeTimeUs) -> {
            if (row.member().equals(MEMBER)) {
                acceptedCount.increment();
            } else if (tapeTimeUs >= PERIOD_US) {
                // The open is left out, since it would count against the seconds without the flood.
                (isFloodOn(tapeTimeUs) ? withFlood : withoutFlood).recordResponse(row);
            }
        });
        CreditChecks checks = Objects.requireNonNull(
                run.queryCreditChecks().get(run.getReferenceData().requireMember(MEMBER)));
        long floodSeconds = options.duration().toSeconds() / 2;

        table.addFigure("Orders/s of the member without funds", checks.checkCount() / floodSeconds);
        table.addFigure("Its accepted orders", acceptedCount, Target.equalTo(0));
        table.addFigure(
                "Its ledger requests per second",
                (double) checks.ledgerRequestCount() / floodSeconds,
                Target.below(100));
        table.addFigure("Other members' accept p99 without the flood, ms", withoutFlood.getPercentileMs(99));
        table.addFigure("Other members' accept p99 with the flood, ms", withFlood.getPercentileMs(99));
        table.addFigure(
                "  ratio",
                withFlood.getPercentileMs(99) / withoutFlood.getPercentileMs(99),
                Target.atMost(MAX_LATENCY_RATIO));
    }

    private static boolean isFloodOn(long tapeTimeUs) {
        return tapeTimeUs % PERIOD_US >= PERIOD_US / 2;
    }
}
