package io.tidemark.benchmarks.scenario;

import static io.tidemark.benchmarks.scenario.GatewayOutage.GATEWAY;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.generate.WorkloadScript;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Members whose figures in a gateway's outage are known exactly. The buyer rests an order on the gateway, part of which
 * fills during the outage, and keeps sending another gateway an order for all the funds that it should get to use. Two
 * members of each shard withdraw meanwhile: one with a resting order on the gateway, and one with only an idle slice there.
 */
final class OutageScript {
    static final String BUYER = "BUYER";

    private static final String SELLER = "SELLER";
    private static final String IDLE_WITHDRAWER_PREFIX = "IDLE_WITHDRAWER";
    private static final String WITHDRAWER_PREFIX = "WITHDRAWER";
    private static final int WITHDRAWERS_PER_SHARD = 2;
    private static final long RESTING_TIME_MS = 1_500;
    private static final int OTHER_GATEWAY = 1;
    private static final int EQUITY_LOTS = 1_000;
    private static final int RESTING_LOTS = 300;
    private static final int FILLED_LOTS = 100;
    private static final long FILL_TIME_MS = 5_000;
    private static final long RETRY_INTERVAL_MS = 20;

    private final ReferenceData referenceData;
    private final GatewayOutage outage;
    private final List<Double> cutWithdrawalTimesMs = new ArrayList<>();
    private long restingOrderCount;
    private long cutWithdrawalCount;
    private long connectedWithdrawalCount;
    private long lotsBeforeFence;
    private long lotsAfterFence;
    private long filledLots;
    private long cancelledLots;
    private double usableMs = Double.NaN;

    OutageScript(ReferenceData referenceData, GatewayOutage outage) {
        this.referenceData = referenceData;
        this.outage = outage;
    }

    static Workload addRequests(Workload base, GroupLayout layout, GatewayFault fault) {
        Map<String, Integer> equityLots = new HashMap<>(Map.of(BUYER, EQUITY_LOTS, SELLER, EQUITY_LOTS));
        // They get consecutive member indexes, and so different shards.
        for (int i = 0; i < layout.shardCount(); i++) {
            equityLots.put(IDLE_WITHDRAWER_PREFIX + i, EQUITY_LOTS);
            equityLots.put(WITHDRAWER_PREFIX + i, EQUITY_LOTS);
        }
        var script = new WorkloadScript(base, equityLots);
        for (int i = 0; i < layout.shardCount(); i++) {
            script.addRestingOrder(RESTING_TIME_MS, WITHDRAWER_PREFIX + i, GATEWAY);
            script.addWithdrawal(FILL_TIME_MS, WITHDRAWER_PREFIX + i, 1);
            script.addWithdrawal(FILL_TIME_MS, IDLE_WITHDRAWER_PREFIX + i, 1);
        }
        addBuy(script, RESTING_TIME_MS, GATEWAY, RESTING_LOTS);
        script.addOrder(FILL_TIME_MS, SELLER, OTHER_GATEWAY, Side.SELL, FILLED_LOTS, TimeInForce.IOC);

        // The gateway's old slice would cover this order, which a stopped gateway receives after the reclaim. One that
        // reaches its engines may use that slice until its lease ends.
        boolean reachesEngines = fault == GatewayFault.SHARDS || fault == GatewayFault.ONE_SHARD;
        addBuy(script, reachesEngines ? GatewayOutage.WATCH_SECOND * 1_000L : FILL_TIME_MS, GATEWAY, 1);

        int usableLots = EQUITY_LOTS - (fault.causesFence() ? FILLED_LOTS : RESTING_LOTS);
        long repairTimeMs = GatewayOutage.REPAIR_SECOND * 1_000L;
        for (long timeMs = FILL_TIME_MS; timeMs < repairTimeMs; timeMs += RETRY_INTERVAL_MS) {
            addBuy(script, timeMs, OTHER_GATEWAY, usableLots);
        }
        for (int gateway = 0; gateway < layout.gatewayCount(); gateway++) {
            addBuy(script, repairTimeMs + 3_000, gateway, 1);
        }
        return script.build();
    }

    void addRow(HistoryRow row) {
        double sinceFenceMs = (row.timeUs() - outage.getLastUnfencedTimeUs()) / 1e3;
        if (row.member().equals(BUYER)) {
            addBuyerRow(row, sinceFenceMs);
        } else if (row.type() == HistoryType.ACCEPTED && row.member().startsWith(WITHDRAWER_PREFIX)) {
            restingOrderCount += sinceFenceMs < 0 ? 1 : 0;
        } else if (row.type() == HistoryType.WITHDRAWN) {
            int member = referenceData.requireMember(row.member());
            if (outage.isShardCut(member)) {
                cutWithdrawalCount++;
                // A stale feed before the fault sweeps an idle slice, and the withdrawal then has nothing to await.
                if (!row.member().startsWith(IDLE_WITHDRAWER_PREFIX) || outage.hasLoan(member)) {
                    cutWithdrawalTimesMs.add(sinceFenceMs);
                }
            } else if (sinceFenceMs < 0) {
                connectedWithdrawalCount++;
            }
        }
    }

    void addFigures(FigureTable table) {
        if (outage.expectsFence()) {
            addReclaimFigures(table);
        } else {
            table.addFigure(
                    "Lots that the scripted member opened before the repair",
                    lotsBeforeFence,
                    Target.equalTo(EQUITY_LOTS));
            table.addFigure("  after it, on all gateways", lotsAfterFence, Target.equalTo(0));
        }
        table.addFigure("Lots of the scripted member that were filled", filledLots, Target.equalTo(FILLED_LOTS));
        table.addFigure(
                "  that were cancelled",
                cancelledLots,
                Target.equalTo(outage.expectsFence() ? RESTING_LOTS - FILLED_LOTS : 0));
        long connectedShardCount = outage.countConnectedGroups(Role.LEDGER);
        if (connectedShardCount > 0) {
            table.addFigure(
                    "Withdrawals that connected shards acknowledged without a fence",
                    connectedWithdrawalCount,
                    Target.equalTo(WITHDRAWERS_PER_SHARD * connectedShardCount));
        }
    }

    private void addReclaimFigures(FigureTable table) {
        table.addFigure(
                "Orders of withdrawing members that were accepted before the fence",
                restingOrderCount,
                Target.equalTo(outage.countCutGroups(Role.LEDGER) + outage.countConnectedGroups(Role.LEDGER)));
        table.addFigure(
                "Lots that the scripted member opened before the fence", lotsBeforeFence, Target.equalTo(RESTING_LOTS));
        table.addFigure("  after it, on all gateways", lotsAfterFence, Target.equalTo(EQUITY_LOTS - FILLED_LOTS));
        table.addFigure("Fence to the acceptance of the whole unspent amount, ms", usableMs, Target.atMost(1_000));
        table.addFigure(
                "Withdrawals that cut-off shards acknowledged",
                cutWithdrawalCount,
                Target.equalTo(WITHDRAWERS_PER_SHARD * outage.countCutGroups(Role.LEDGER)));
        table.addFigure("  of members with an order or a slice at the gateway", cutWithdrawalTimesMs.size());
        table.addFigure(
                "  fence to the first of them, ms",
                cutWithdrawalTimesMs.stream().min(Double::compare).orElse(Double.NaN),
                Target.atLeast(0));
    }

    private void addBuyerRow(HistoryRow row, double sinceFenceMs) {
        switch (row.type()) {
            case ACCEPTED -> {
                lotsBeforeFence += sinceFenceMs < 0 ? row.quantity() : 0;
                lotsAfterFence += sinceFenceMs < 0 ? 0 : row.quantity();
                usableMs = row.quantity() == EQUITY_LOTS - FILLED_LOTS ? sinceFenceMs : usableMs;
            }
            case FILLED -> filledLots += row.quantity();
            case CANCELLED -> cancelledLots += row.quantity();
            default -> {}
        }
    }

    private static void addBuy(WorkloadScript script, long timeMs, int gateway, int lots) {
        script.addOrder(timeMs, BUYER, gateway, Side.BUY, lots, TimeInForce.DAY);
    }
}
