package io.tidemark.benchmarks.scenario;

import io.tidemark.client.desk.MemberFigures;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.WorkloadScript;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import io.tidemark.workload.replay.Replay;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/**
 * Adds members without funds to the scenario. Once a second, each is rejected on every gateway, deposits, retries on
 * every gateway at short intervals, and withdraws.
 */
@Command(name = "transfers", description = "The time until a deposit is usable, and withdrawals under load.")
final class TransfersCommand extends ScenarioCommand {
    private static final List<String> MEMBERS = List.of("DEPOSITOR0", "DEPOSITOR1", "DEPOSITOR2", "DEPOSITOR3");
    private static final int DEPOSIT_LOTS = 100_000;
    private static final int CYCLE_MS = 1_000;
    private static final int DEPOSIT_OFFSET_MS = 250;
    private static final int WITHDRAWAL_OFFSET_MS = 650;
    private static final List<Integer> RETRY_DELAYS_MS =
            List.of(5, 10, 15, 20, 25, 30, 35, 40, 45, 50, 60, 80, 100, 150, 250);

    // The quantity tells the two kinds of order apart in the history.
    private static final int UNFUNDED_LOTS = 2;
    private static final int RETRY_LOTS = 1;

    /** Follows the depositors through a history. */
    private static final class Observations implements Consumer<HistoryRow> {
        final Latencies untilSent = new Latencies();
        final Latencies untilAccepted = new Latencies();
        final Latencies withdrawals = new Latencies();
        final List<HistoryRow> appliedTransfers = new ArrayList<>();
        long unfundedAcceptCount;

        private final Map<String, Long> depositTimesUs = new HashMap<>();

        /** By account, the time of the latest deposit that it has used. */
        private final Map<String, Long> usedDepositTimesUs = new HashMap<>();

        @Override
        public void accept(HistoryRow row) {
            switch (row.type()) {
                case DEPOSIT -> depositTimesUs.put(row.member(), row.scheduledUs());
                case DEPOSITED -> appliedTransfers.add(row);
                case WITHDRAWN -> {
                    appliedTransfers.add(row);
                    withdrawals.recordResponse(row);
                }
                case ACCEPTED -> {
                    if (row.contract().equals(WorkloadScript.CONTRACT)) {
                        addAcceptance(row);
                    }
                }
                default -> {}
            }
        }

        private void addAcceptance(HistoryRow row) {
            Long depositTimeUs = depositTimesUs.getOrDefault(row.member(), Long.MAX_VALUE);
            if (row.quantity() == UNFUNDED_LOTS) {
                unfundedAcceptCount++;
            } else if (row.scheduledUs() > depositTimeUs
                    && !depositTimeUs.equals(usedDepositTimesUs.put(row.account(), depositTimeUs))) {
                untilSent.recordLatency(row.scheduledUs() - depositTimeUs);
                untilAccepted.recordLatency(row.timeUs() - depositTimeUs);
            }
        }
    }

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        WorkloadOptions options = traffic.createBuilder(Scenario.TRANSFERS).build();
        Bounds.checkRange("--duration", options.duration().toSeconds(), 2, Integer.MAX_VALUE);
        return List.of(options);
    }

    @Override
    Workload createWorkload(WorkloadOptions options) {
        var script = new WorkloadScript(
                super.createWorkload(options),
                MEMBERS.stream().collect(Collectors.toMap(Function.identity(), member -> 0)));
        for (int cycle = 0; cycle < getCycleCount(options); cycle++) {
            String member = MEMBERS.get(cycle % MEMBERS.size());
            long startMs = (long) cycle * CYCLE_MS / MEMBERS.size();
            script.addDeposit(startMs + DEPOSIT_OFFSET_MS, member, DEPOSIT_LOTS);
            script.addWithdrawal(startMs + WITHDRAWAL_OFFSET_MS, member, DEPOSIT_LOTS);
            for (int gateway = 0; gateway < options.gatewayCount(); gateway++) {
                script.addOrder(startMs, member, gateway, Side.BUY, UNFUNDED_LOTS, TimeInForce.IOC);
                for (int delayMs : RETRY_DELAYS_MS) {
                    script.addOrder(
                            startMs + DEPOSIT_OFFSET_MS + delayMs,
                            member,
                            gateway,
                            Side.BUY,
                            RETRY_LOTS,
                            TimeInForce.IOC);
                }
            }
        }
        return script.build();
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        run.playTape(Replay.ProgressListener.NONE);
        Observations observed = new Observations();
        run.readHistory(observed);
        table.addFigure("Orders accepted before the deposit", observed.unfundedAcceptCount, Target.equalTo(0));
        table.addFigure(
                "Deposits x gateways at which they became usable",
                observed.untilSent.getCount(),
                Target.equalTo(getCycleCount(options) * options.gatewayCount()));
        table.addFigure("Deposit sent to first accepted order sent, p99, ms", observed.untilSent.getPercentileMs(99));
        table.addFigure(
                "Deposit sent to that acceptance received, p50, ms", observed.untilAccepted.getPercentileMs(50));
        table.addFigure(
                "Deposit sent to that acceptance received, p99, ms",
                observed.untilAccepted.getPercentileMs(99),
                Target.below(50));
        table.addFigure("Withdrawals acknowledged", observed.withdrawals.getCount(), Target.atLeast((double)
                getCycleCount(options)));
        table.addFigure("Latency of a withdrawal, p99, ms", observed.withdrawals.getPercentileMs(99));
        table.addFigure(
                "Members with wrong cash after every withdrawal was sent again",
                countWrongBalances(run, observed.appliedTransfers),
                Target.equalTo(0));
    }

    private static long countWrongBalances(ScenarioRun run, List<HistoryRow> appliedTransfers) throws IOException {
        long[] expectedCash = run.getReferenceData().getMembers().stream()
                .mapToLong(Member::equityCents)
                .toArray();
        List<CompletableFuture<Reason>> responses = new ArrayList<>();
        for (HistoryRow row : appliedTransfers) {
            boolean isDeposit = row.type() == HistoryType.DEPOSITED;
            expectedCash[run.getReferenceData().requireMember(row.member())] +=
                    isDeposit ? row.amount() : -row.amount();
            if (!isDeposit) {
                responses.add(run.getOperator()
                        .transferFunds(TransferType.WITHDRAW, row.member(), row.orderId(), row.amount()));
            }
        }
        responses.forEach(CompletableFuture::join);
        List<MemberFigures> members = run.queryMembers();
        return IntStream.range(0, expectedCash.length)
                .filter(member -> members.get(member).cash() != expectedCash[member])
                .count();
    }

    /** The last cycle ends within the generated traffic. */
    private static long getCycleCount(WorkloadOptions options) {
        return (options.duration().toSeconds() - 1) * MEMBERS.size();
    }
}
