package io.tidemark.benchmarks.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.generate.WorkloadScript;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Plays the middle of an ordinary tape faster. Throughout, a member without funds deposits, trades and withdraws. */
@Command(
        name = "overload",
        description = "Send --factor times the usual --rate for --duration, and then the usual rate again.")
final class OverloadCommand extends ScenarioCommand {
    private static final String MEMBER = "DEPOSITOR";
    /** The usual rate is judged for this long before and after the overload. */
    private static final int USUAL_SECONDS = 7;

    private static final long USUAL_US = SECONDS.toMicros(USUAL_SECONDS);
    private static final long RECOVERY_US = SECONDS.toMicros(2);
    private static final int TRANSFER_CYCLE_MS = 3_000;

    /** The tolerance within which a p99 counts as usual. */
    private static final double MAX_LATENCY_RATIO = 2;

    @Option(names = "--factor", paramLabel = "N", required = true, description = "The overload's multiple of --rate.")
    int factor;

    @Option(
            names = "--overload-start",
            paramLabel = "SECONDS",
            description = "Start later on nodes that skip their warm-up.")
    int startSeconds = USUAL_SECONDS;

    private static final class Observations implements Consumer<HistoryRow> {
        final Latencies acceptsBefore = new Latencies();
        final Latencies accepts = new Latencies();
        final Latencies acceptsAfter = new Latencies();
        final Latencies rejections = new Latencies();
        final Latencies cancels = new Latencies();
        final Latencies transfers = new Latencies();
        long falseRejectCount;
        long unusableDepositCount;
        long refusedTransferCount;

        private final long overloadUs;
        private final long startUs;
        private long originUs = Long.MAX_VALUE;

        Observations(long startUs, long overloadUs) {
            this.startUs = startUs;
            this.overloadUs = overloadUs;
        }

        @Override
        public void accept(HistoryRow row) {
            if (row.scheduledUs() == HistoryRow.ABSENT) {
                return;
            }
            originUs = Math.min(originUs, row.scheduledUs());
            long sinceStartUs = row.scheduledUs() - originUs - startUs;
            if (sinceStartUs < -USUAL_US) {
                return;
            }
            boolean isBefore = sinceStartUs < 0;
            boolean isAfter = sinceStartUs >= overloadUs + RECOVERY_US;
            switch (row.type()) {
                case ACCEPTED -> {
                    if (sinceStartUs >= RECOVERY_US - USUAL_US) {
                        (isBefore ? acceptsBefore : isAfter ? acceptsAfter : accepts).recordResponse(row);
                    }
                }
                case REJECTED -> {
                    if (row.reason() == Reason.OVERLOADED) {
                        rejections.recordResponse(row);
                        falseRejectCount += isBefore || isAfter ? 1 : 0;
                    } else if (row.member().equals(MEMBER)) {
                        unusableDepositCount++;
                    }
                }
                case CANCELLED -> cancels.recordResponse(row);
                case DEPOSITED, WITHDRAWN -> transfers.recordResponse(row);
                case DEPOSIT_REJECTED, WITHDRAW_REJECTED -> refusedTransferCount++;
                default -> {}
            }
        }
    }

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        Bounds.checkRange("--factor", factor, 2, 1_000);
        Bounds.checkRange("--overload-start", startSeconds, USUAL_SECONDS, 3_600);
        return List.of(traffic.createBuilder(Scenario.ORDINARY).build());
    }

    @Override
    Workload createWorkload(WorkloadOptions options) {
        long overloadUs = SECONDS.toMicros(options.duration().toSeconds());
        long startUs = SECONDS.toMicros(startSeconds);
        long sourceDurationUs = startUs + USUAL_US + factor * overloadUs;
        Workload source = super.createWorkload(traffic.createBuilder(Scenario.ORDINARY)
                .duration(Duration.ofMillis(sourceDurationUs / 1_000))
                .build());
        Tape tape = Tape.withNamesOf(source.exchange().referenceData());
        for (int row = 0; row < source.tape().getRowCount(); row++) {
            long timeUs = source.tape().getTimeUs(row);
            long acceleratedUs = Math.max(0, Math.min(timeUs - startUs, factor * overloadUs));
            tape.copyRow(source.tape(), row, timeUs - acceleratedUs + acceleratedUs / factor);
        }
        var script = new WorkloadScript(new Workload(source.exchange(), tape), Map.of(MEMBER, 0));
        for (int cycle = 0; cycle < (startUs + USUAL_US + overloadUs) / 1_000 / TRANSFER_CYCLE_MS; cycle++) {
            long startMs = (long) cycle * TRANSFER_CYCLE_MS;
            script.addDeposit(startMs, MEMBER, 1);
            script.addOrder(startMs + 1_000, MEMBER, cycle % options.gatewayCount(), Side.BUY, 1, TimeInForce.IOC);
            script.addWithdrawal(startMs + 2_000, MEMBER, 1);
        }
        return script.build();
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        var correctionDelayUs = new LongAccumulator(Math::max, 0);
        List<CompletableFuture<?>> samples = new ArrayList<>();
        run.playTape((second, answeredCount) -> samples.add(run.getOperator()
                .call(0, new AdminRequest.GetCounters(), Duration.ofMinutes(1))
                .thenAccept(counters -> correctionDelayUs.accumulate(counters.getValue(Counters.CORRECTION_DELAY)))));
        samples.forEach(CompletableFuture::join);
        long seconds = options.duration().toSeconds();
        var observed = new Observations(SECONDS.toMicros(startSeconds), SECONDS.toMicros(seconds));
        run.readHistory(observed);

        table.addFigure("Orders/s sent in the overload", (long) factor * options.ordersPerSecond());
        table.addFigure("  accepted", observed.accepts.getCount() / seconds);
        table.addFigure("  rejected as overloaded", observed.rejections.getCount() / seconds, Target.atLeast(1));
        table.addFigure("Latency of such a rejection, p50, ms", observed.rejections.getPercentileMs(50));
        table.addFigure(
                "Latency of such a rejection, maximum, ms",
                observed.rejections.getPercentileMs(100),
                Target.below(1_000));
        table.addFigure("Latency of a cancel, maximum, ms", observed.cancels.getPercentileMs(100), Target.below(1_000));
        table.addFigure(
                "Latency of a transfer, maximum, ms", observed.transfers.getPercentileMs(100), Target.below(1_000));
        table.addFigure("Refused transfers", observed.refusedTransferCount, Target.equalTo(0));
        table.addFigure("Deposits that were unusable after 1 s", observed.unusableDepositCount, Target.equalTo(0));
        table.addFigure("Delay of a correction, maximum, ms", correctionDelayUs.get() / 1e3, Target.below(2_000));
        table.addFigure("Fences", run.queryCounter(Role.LEDGER, "fences_total").getSum(), Target.equalTo(0));
        table.addFigure("Rejected as overloaded at the usual rate", observed.falseRejectCount, Target.equalTo(0));
        double usualP99Ms = observed.acceptsBefore.getPercentileMs(99);
        table.addFigure("Accept p99 before the overload, ms", usualP99Ms);
        table.addFigure(
                "Accept p99 from 2 s after it, ms",
                observed.acceptsAfter.getPercentileMs(99),
                Target.atMost(MAX_LATENCY_RATIO * usualP99Ms));
    }
}
