package io.tidemark.benchmarks.scenario;

import io.tidemark.client.desk.MemberFigures;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.agrona.collections.MutableLong;
import picocli.CommandLine.Command;

@Command(
        name = "price-move",
        description = "All prices fall by 7%% in the middle of the tape, and orders double and fills triple.")
final class PriceMoveCommand extends ScenarioCommand {
    /** Above this number of accounts both time targets are 1 s. */
    private static final int BASE_ACCOUNT_COUNT = 90_000;

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        WorkloadOptions options = traffic.createBuilder(Scenario.PRICE_MOVE).build();
        Bounds.checkRange("--duration", options.duration().toSeconds(), 4, Integer.MAX_VALUE);
        return List.of(options);
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        ScenarioRun.Outcome outcome = run.playTape(Replay.ProgressListener.NONE);
        ReplayReport report = outcome.report();
        table.addFigure(
                "False rejects per 100,000 orders",
                1e5 * outcome.requireFalseRejects().getTotal().getFalseRejectRatio(),
                Target.atMost(1));
        boolean isLarge = options.accountCount() > BASE_ACCOUNT_COUNT;
        table.addFigure(
                "Fills per second",
                report.getCount(ReplayReport.Count.FILLS) / options.duration().toSeconds());
        table.addFigure(
                "All accounts recomputed at the slowest shard, ms",
                queryLongestMs(run, Role.LEDGER, "mark_correction_microseconds"),
                Target.atMost(isLarge ? 1_000 : 100));
        table.addFigure(
                "Mark to corrected credit at the slowest gateway, ms",
                queryLongestMs(run, Role.GATEWAY, Counters.CORRECTION_DELAY),
                Target.atMost(isLarge ? 1_000 : 250));
        addLatencyFigures(
                report.getLatency(LatencyKind.ACCEPT), options.duration().toSeconds() / 2, table);
        table.addFigure(
                "Margin calls",
                run.queryCounter(Role.LEDGER, "margin_calls_total").getSum(),
                Target.atLeast(1));

        ExpectedCorrection expected = new ExpectedCorrection(run.getWorkload().exchange());
        MutableLong shortfallCount = new MutableLong();
        run.readHistory(row -> {
            if (row.type() == HistoryType.FILLED) {
                expected.addFill(row);
            } else if (row.type() == HistoryType.CANCELLED && row.reason() == Reason.SHORTFALL) {
                shortfallCount.increment();
            }
        });
        table.addFigure("Orders cancelled for a shortfall", shortfallCount, Target.atLeast(1));
        repeatMarks(run, expected);
        List<MemberFigures> members = run.queryMembers();
        table.addFigure(
                "Members that differ from a computation from scratch",
                expected.countDifferences(members),
                Target.equalTo(0));
        table.addFigure(
                "Members left with orders in a shortfall",
                members.stream()
                        .filter(member ->
                                member.frozen() > 0 && member.requirement() + member.frozen() > member.markedEquity())
                        .count(),
                Target.equalTo(0));
    }

    private static void addLatencyFigures(LatencyDistribution accept, long moveSecond, FigureTable table) {
        double usualMs = accept.getPercentileUs(99, 1, moveSecond) / 1e3;
        double worstMs = LongStream.range(moveSecond, accept.getSecondCount())
                        .map(second -> accept.getPercentileUs(99, second, second + 1))
                        .max()
                        .orElse(0)
                / 1e3;
        table.addFigure("Accept p99 before the move, without the first second, ms", usualMs);
        table.addFigure("Accept p99 in the worst second from the move on, ms", worstMs);
        table.addFigure("  ratio", worstMs / usualMs, Target.atMost(3));
    }

    /** A history does not show whether a contract's last trade preceded its mark, so the marks are set again. */
    private static void repeatMarks(ScenarioRun run, ExpectedCorrection expected) throws InterruptedException {
        Tape tape = run.getWorkload().tape();
        List<CompletableFuture<Reason>> responses = new ArrayList<>();
        for (int row = 0; row < tape.getRowCount(); row++) {
            if (tape.getAction(row) == Action.MARK) {
                expected.setMark(tape.getContract(row), tape.getPrice(row));
                responses.add(run.getOperator()
                        .setMark(
                                tape.getContractNames().getName(tape.getContract(row)),
                                BigDecimal.valueOf(tape.getPrice(row), Prices.SCALE)));
            }
        }
        responses.forEach(CompletableFuture::join);
        // One correction cycle, in which these marks may cause further shortfall cancels.
        TimeUnit.SECONDS.sleep(2);
    }

    private static double queryLongestMs(ScenarioRun run, Role role, String gauge) {
        LongSummaryStatistics values = run.queryCounter(role, gauge);
        // A pass within one log entry takes no log time, but a gateway's 0 means that no correction has reached it.
        return role == Role.GATEWAY && values.getMin() == 0 ? Double.NaN : values.getMax() / 1e3;
    }
}
