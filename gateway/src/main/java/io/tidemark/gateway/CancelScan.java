package io.tidemark.gateway;

import io.tidemark.escrow.SlotScan;
import io.tidemark.escrow.StepPacer;
import io.tidemark.margin.settings.ExchangeSettings;
import io.tidemark.margin.settings.OrderSelection;
import io.tidemark.margin.settings.SelectionTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** Visits all orders in steps, and cancels those that the gateway can neither cancel at once nor leave to the engines. */
final class CancelScan {
    private static final class Pass implements SlotScan.Pass {
        final SelectionTable selections = new SelectionTable();
        final Map<Long, Long> keyBoundsByClient = new TreeMap<>();

        @Override
        public void writeSnapshot(DataOutput output) throws IOException {
            selections.writeSnapshot(output);
            Snapshots.writeEach(
                    output,
                    keyBoundsByClient.entrySet(),
                    entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
        }

        @Override
        public void readSnapshot(DataInput input) throws IOException {
            selections.readSnapshot(input);
            Snapshots.readEach(input, () -> keyBoundsByClient.put(input.readLong(), input.readLong()));
        }
    }

    private final ExchangeSettings settings;
    private final Contracts contracts;
    private final OrderTable orders;
    private final OrderLifecycle lifecycle;
    private final Shortfalls shortfalls;
    private final StepPacer pacer;
    private final SlotScan<Pass> scan = new SlotScan<>(Pass::new);

    CancelScan(
            ExchangeSettings settings,
            Contracts contracts,
            OrderTable orders,
            OrderLifecycle lifecycle,
            Shortfalls shortfalls,
            StepPacer pacer) {
        this.settings = settings;
        this.contracts = contracts;
        this.orders = orders;
        this.lifecycle = lifecycle;
        this.shortfalls = shortfalls;
        this.pacer = pacer;
    }

    /** Cancels the orders of {@code selection} that exist now. */
    void addSelection(OrderSelection selection, Reason reason) {
        scan.getOrAddPass().selections.addSelection(selection, orders.getNumberBound(), reason);
    }

    /** Cancels the orders that each client entered, if their keys are below that client's bound. */
    void addDisconnectedClients(Map<Long, Long> keyBoundsByClient) {
        scan.getOrAddPass().keyBoundsByClient.putAll(keyBoundsByClient);
    }

    void endEntry() {
        if (!scan.isActive() && shortfalls.needsPass()) {
            advanceShortfalls();
        }
        if (scan.isActive() && pacer.tryBeginStep()) {
            scan.runStep(pacer, orders.getUsedSlotCount(), this::visitSlot, pass -> advanceShortfalls());
            if (scan.isActive()) {
                pacer.endPartialStep();
            }
        }
    }

    long getNextDeadlineNs() {
        return scan.isActive() ? pacer.getNextStepNs() : StateMachine.NO_DEADLINE;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        pacer.writeSnapshot(output);
        scan.writeSnapshot(output);
        shortfalls.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        pacer.readSnapshot(input);
        scan.readSnapshot(input);
        shortfalls.readSnapshot(input);
    }

    private void advanceShortfalls() {
        shortfalls.advancePass();
        if (shortfalls.needsPass()) {
            scan.getOrAddPass();
        }
    }

    private void visitSlot(Pass pass, int slot) {
        Order order = orders.getBySlot(slot);
        if (order.key == 0 || order.isBeingCancelled()) {
            return;
        }
        Reason reason = findReason(pass, order);
        if (reason != Reason.NONE) {
            pacer.spendOrder(contracts.getEngineGroup(order.contract));
            lifecycle.requestRemoval(order, reason);
        }
    }

    private Reason findReason(Pass pass, Order order) {
        Reason reason = pass.selections.findReason(
                settings.getReferenceData(), order.account, order.contract, order.isBuy, order.getNumber());
        if (reason != Reason.NONE) {
            return reason;
        } else if (!pass.keyBoundsByClient.isEmpty()
                && order.key < pass.keyBoundsByClient.getOrDefault(order.clientId, 0L)) {
            return Reason.DISCONNECTED;
        }
        return shortfalls.visitOrder(order) ? Reason.SHORTFALL : Reason.NONE;
    }
}
