package io.tidemark.benchmarks.scenario;

import io.tidemark.escrow.policy.LeaseTerms;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Follows the events of the lost gateway's accounts through a history. The audit has checked their order. */
final class LostGatewayEvents {
    private record OrderKey(String account, long orderId) {}

    private static final class OpenOrder {
        long quantity;
        long endedLots;
    }

    private final ReferenceData referenceData;
    private final GatewayOutage outage;

    /** The orders that were accepted before the fence and have not ended. */
    private final Map<OrderKey, OpenOrder> openOrders = new HashMap<>();

    private long missedFillCount;
    private long missedCancelCount;
    private long fencedCancelCount;

    // Of the orders that were sent after the end of the lease and answered before the repair.
    private long cutAcceptanceCount;
    private long connectedAcceptanceCount;

    LostGatewayEvents(ReferenceData referenceData, GatewayOutage outage) {
        this.referenceData = referenceData;
        this.outage = outage;
    }

    void addEvent(HistoryRow event) {
        var key = new OrderKey(event.account(), event.orderId());
        if (event.type() == HistoryType.ACCEPTED) {
            countAcceptance(event);
            if (event.timeUs() < outage.getLastUnfencedTimeUs()) {
                openOrders.put(key, new OpenOrder());
            }
        } else if (event.type() == HistoryType.CANCELLED && event.reason() == Reason.GATEWAY_FENCED) {
            fencedCancelCount++;
        }
        OpenOrder order = openOrders.get(key);
        if (order != null) {
            updateOrder(order, event);
            if (order.endedLots == order.quantity) {
                openOrders.remove(key);
            }
        }
    }

    void addFigures(FigureTable table) {
        table.addFigure(
                "Opening orders accepted there without their shard or engine", cutAcceptanceCount, Target.equalTo(0));
        if (outage.countConnectedGroups(Role.LEDGER) > 0) {
            table.addFigure("  with both", connectedAcceptanceCount, Target.atLeast(1));
        }
        Target missedTarget = outage.countCutGroups(Role.ENGINE) > 0 ? Target.atLeast(1) : Target.equalTo(0);
        table.addFigure("Missed fills delivered after the repair", missedFillCount, missedTarget);
        table.addFigure("Missed cancels delivered after the repair", missedCancelCount, missedTarget);

        table.addFigure(
                "Orders cancelled with gateway_fenced",
                fencedCancelCount,
                outage.expectsFence() ? Target.atLeast(1) : Target.equalTo(0));
        if (outage.expectsFence()) {
            table.addFigure("Orders of the fenced epoch without a final event", openOrders.size(), Target.equalTo(0));
        }
    }

    private void countAcceptance(HistoryRow event) {
        long leaseEndUs = outage.getFaultTimeUs() + TimeUnit.NANOSECONDS.toMicros(LeaseTerms.DURATION_NS);
        if (event.effect() != Effect.OPEN
                || event.scheduledUs() < leaseEndUs
                || event.timeUs() >= outage.getRepairTimeUs()) {
            return;
        }
        int engine = referenceData
                .getContract(referenceData.requireContract(event.contract()))
                .engine();
        if (outage.isEngineCut(engine) || outage.isShardCut(referenceData.requireMember(event.member()))) {
            cutAcceptanceCount++;
        } else {
            connectedAcceptanceCount++;
        }
    }

    private void updateOrder(OpenOrder order, HistoryRow event) {
        int missedCount = event.timeUs() >= outage.getRepairTimeUs() ? 1 : 0;
        switch (event.type()) {
            case ACCEPTED, REPLACED -> order.quantity = event.quantity();
            case FILLED -> {
                order.endedLots += event.quantity();
                missedFillCount += missedCount;
            }
            case CANCELLED -> {
                order.endedLots += event.quantity();
                missedCancelCount += missedCount;
            }
            default -> {}
        }
    }
}
