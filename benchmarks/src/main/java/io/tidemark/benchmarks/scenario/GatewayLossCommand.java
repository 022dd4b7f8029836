package io.tidemark.benchmarks.scenario;

import io.tidemark.client.desk.MemberFigures;
import io.tidemark.margin.Bounds;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.workload.generate.Scenario;
import io.tidemark.workload.generate.Workload;
import io.tidemark.workload.generate.WorkloadOptions;
import io.tidemark.workload.generate.WorkloadScript;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Adds a member whose figures are known exactly. It rests an order on the gateway, part of which fills during the outage,
 * and keeps sending an order for all of its unspent funds to another gateway. A second member withdraws meanwhile.
 */
@Command(name = "gateway-loss", description = "All replicas of gateway 0 stop from second 3 to second 16 of the tape.")
final class GatewayLossCommand extends ScenarioCommand {
    private static final String BUYER = "BUYER";
    private static final String SELLER = "SELLER";
    private static final String WITHDRAWER = "WITHDRAWER";
    private static final int OTHER_GATEWAY = 1;
    private static final int EQUITY_LOTS = 1_000;
    private static final int RESTING_LOTS = 300;
    private static final int FILLED_LOTS = 100;
    private static final long FILL_TIME_MS = 5_000;
    private static final long RETRY_INTERVAL_MS = 20;

    @Option(
            names = "--fault",
            paramLabel = "NAME",
            description = "kill, pause, or external if you stop and resume the gateway yourself (see --start-time).")
    GatewayOutage.Fault fault = GatewayOutage.Fault.KILL;

    /** Follows the lost gateway's accounts and the scripted members through a history. */
    private static final class Observations implements Consumer<HistoryRow> {
        /** By account and order id, of the lost gateway's orders that were accepted before the fence. */
        final Map<String, OpenOrder> openOrders = new HashMap<>();

        long lotsBeforeFence;
        long lotsAfterFence;
        long missedFillCount;
        long missedCancelCount;
        double usableMs = Double.NaN;
        double withdrawalMs = Double.NaN;

        private final ReferenceData referenceData;
        private final long fenceTimeUs;

        private static final class OpenOrder {
            long quantity;
            long endedLots;
        }

        Observations(ReferenceData referenceData, long fenceTimeUs) {
            this.referenceData = referenceData;
            this.fenceTimeUs = fenceTimeUs;
        }

        @Override
        public void accept(HistoryRow row) {
            double sinceFenceMs = (row.timeUs() - fenceTimeUs) / 1e3;
            if (row.type() == HistoryType.WITHDRAWN) {
                withdrawalMs = sinceFenceMs;
            } else if (row.type() == HistoryType.ACCEPTED && row.member().equals(BUYER)) {
                lotsBeforeFence += sinceFenceMs < 0 ? row.quantity() : 0;
                lotsAfterFence += sinceFenceMs < 0 ? 0 : row.quantity();
                usableMs = row.quantity() == EQUITY_LOTS - FILLED_LOTS ? sinceFenceMs : usableMs;
            }
            if (row.sequence() != HistoryRow.ABSENT
                    && referenceData.getAccountGateway(referenceData.requireAccount(row.account()))
                            == GatewayOutage.GATEWAY) {
                addLostGatewayEvent(row, sinceFenceMs >= 0);
            }
        }

        private void addLostGatewayEvent(HistoryRow row, boolean isAfterFence) {
            String key = row.account() + " " + row.orderId();
            if (row.type() == HistoryType.ACCEPTED && !isAfterFence) {
                openOrders.put(key, new OpenOrder());
            }
            OpenOrder order = openOrders.get(key);
            if (order == null) {
                return;
            }
            switch (row.type()) {
                case ACCEPTED, REPLACED -> order.quantity = row.quantity();
                case FILLED, CANCELLED -> order.endedLots += row.quantity();
                default -> {}
            }
            missedFillCount += isAfterFence && row.type() == HistoryType.FILLED ? 1 : 0;
            missedCancelCount += isAfterFence && row.type() == HistoryType.CANCELLED ? 1 : 0;
            if (order.endedLots == order.quantity) {
                openOrders.remove(key);
            }
        }
    }

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        WorkloadOptions options = traffic.createBuilder(Scenario.GATEWAY_LOSS).build();
        Bounds.checkRange("--gateways", options.gatewayCount(), 2, Bounds.MAX_GATEWAY_COUNT);
        return List.of(options);
    }

    @Override
    Workload createWorkload(WorkloadOptions options) {
        var script = new WorkloadScript(
                super.createWorkload(options),
                Map.of(BUYER, EQUITY_LOTS, SELLER, EQUITY_LOTS, WITHDRAWER, EQUITY_LOTS));
        script.addOrder(1_500, BUYER, GatewayOutage.GATEWAY, Side.BUY, RESTING_LOTS, TimeInForce.DAY);
        script.addOrder(FILL_TIME_MS, SELLER, OTHER_GATEWAY, Side.SELL, FILLED_LOTS, TimeInForce.IOC);
        script.addWithdrawal(FILL_TIME_MS, WITHDRAWER, 1);
        // The gateway receives this order when it resumes, with a slice that has been reclaimed.
        script.addOrder(FILL_TIME_MS, BUYER, GatewayOutage.GATEWAY, Side.BUY, 1, TimeInForce.DAY);
        long resumeTimeMs = GatewayOutage.RESUME_SECOND * 1_000L;
        for (long timeMs = FILL_TIME_MS; timeMs < resumeTimeMs; timeMs += RETRY_INTERVAL_MS) {
            script.addOrder(timeMs, BUYER, OTHER_GATEWAY, Side.BUY, EQUITY_LOTS - FILLED_LOTS, TimeInForce.DAY);
        }
        for (int gateway = 0; gateway < options.gatewayCount(); gateway++) {
            script.addOrder(resumeTimeMs + 3_000, BUYER, gateway, Side.BUY, 1, TimeInForce.DAY);
        }
        return script.build();
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        GatewayOutage outage = new GatewayOutage(run, fault);
        run.playTape(outage);
        var observed = new Observations(run.getReferenceData(), outage.getLastUnfencedTimeUs());
        run.readHistory(observed);
        List<LedgerFunds.Loan> loans = outage.getLoans();

        table.addFigure("Members with funds at the lost gateway", loans.size(), Target.atLeast(1));
        table.addFigure(
                "  whose whole loan is shown as in doubt",
                loans.stream()
                        .filter(loan -> loan.inDoubt() == loan.outstanding())
                        .count(),
                Target.equalTo(loans.size()));
        table.addFigure(
                "Cents in doubt before the fence",
                loans.stream().mapToLong(LedgerFunds.Loan::inDoubt).sum());
        table.addFigure(
                "Cents in doubt at the end",
                run.queryMembers().stream().mapToLong(MemberFigures::inDoubt).sum(),
                Target.equalTo(0));
        table.addFigure(
                "Lots that the scripted member opened before the fence",
                observed.lotsBeforeFence,
                Target.equalTo(RESTING_LOTS));
        table.addFigure(
                "  after it, on all gateways", observed.lotsAfterFence, Target.equalTo(EQUITY_LOTS - FILLED_LOTS));
        table.addFigure(
                "Fence to the acceptance of the whole unspent amount, ms", observed.usableMs, Target.atMost(1_000));
        table.addFigure(
                "Fence to the answer to a withdrawal sent in the outage, ms", observed.withdrawalMs, Target.atLeast(0));
        table.addFigure("Missed fills delivered on resuming", observed.missedFillCount, Target.atLeast(1));
        table.addFigure("Missed cancels delivered on resuming", observed.missedCancelCount, Target.atLeast(1));
        table.addFigure(
                "Orders of the fenced epoch without a final event", observed.openOrders.size(), Target.equalTo(0));
    }
}
