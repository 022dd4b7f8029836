package io.tidemark.gateway.cancel;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.batch.SlotScan;
import io.tidemark.gateway.close.CloseCancels;
import io.tidemark.gateway.close.ExemptCloses;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.lifecycle.OrderLifecycle;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.OrderSelection;
import io.tidemark.reference.settings.SelectionTable;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Visits all orders in batches, and cancels those that the gateway can neither cancel at once nor leave to the engines. */
public final class CancelScan {
    private static final class Pass implements SlotScan.Pass {
        final SelectionTable selections = new SelectionTable();
        final Map<Long, Long> keyBoundsByClient = new TreeMap<>();

        /** The clients that have enabled cancel on disconnect, which the engines must learn for their earlier orders. */
        final Set<Long> enablingClients = new TreeSet<>();

        /** The numbers of the {@link MassCancelConfirmations} that wait for this pass. */
        final List<Long> massCancelNumbers = new ArrayList<>();

        /** By member of those mass cancels, the groups of the engines at which the pass has found a selected order. */
        final Map<Integer, BitSet> engineGroupsByMember = new TreeMap<>();

        @Override
        public void writeSnapshot(DataOutput output) throws IOException {
            selections.writeSnapshot(output);
            Snapshots.writeEach(
                    output,
                    keyBoundsByClient.entrySet(),
                    entry -> Snapshots.writeLongs(output, entry.getKey(), entry.getValue()));
            Snapshots.writeEach(output, enablingClients, output::writeLong);
            Snapshots.writeEach(output, massCancelNumbers, output::writeLong);
            Snapshots.writeEach(output, engineGroupsByMember.entrySet(), entry -> {
                output.writeInt(entry.getKey());
                Snapshots.writeEach(output, entry.getValue().stream().boxed().toList(), output::writeInt);
            });
        }

        @Override
        public void readSnapshot(DataInput input) throws IOException {
            selections.readSnapshot(input);
            Snapshots.readEach(input, () -> keyBoundsByClient.put(input.readLong(), input.readLong()));
            Snapshots.readEach(input, () -> enablingClients.add(input.readLong()));
            Snapshots.readEach(input, () -> massCancelNumbers.add(input.readLong()));
            Snapshots.readEach(input, () -> {
                var engineGroups = new BitSet();
                engineGroupsByMember.put(input.readInt(), engineGroups);
                Snapshots.readEach(input, () -> engineGroups.set(input.readInt()));
            });
        }
    }

    private final ExchangeSettings settings;
    private final Contracts contracts;
    private final OrderTable orders;
    private final OrderLifecycle lifecycle;
    private final EngineChannels engines;
    private final MassCancelConfirmations confirmations;
    private final Shortfalls shortfalls;
    private final CloseCancels closeCancels;
    private final ExemptCloses exemptCloses;

    private final BatchScheduler batches;
    private final SlotScan<Pass> scan = new SlotScan<>(Pass::new);

    public CancelScan(
            ExchangeSettings settings,
            Contracts contracts,
            OrderTable orders,
            OrderLifecycle lifecycle,
            EngineChannels engines,
            MassCancelConfirmations confirmations,
            Shortfalls shortfalls,
            CloseCancels closeCancels,
            ExemptCloses exemptCloses,
            BatchScheduler batches) {

        this.exemptCloses = exemptCloses;
        this.closeCancels = closeCancels;
        this.settings = settings;
        this.contracts = contracts;
        this.orders = orders;
        this.lifecycle = lifecycle;
        this.engines = engines;
        this.confirmations = confirmations;
        this.shortfalls = shortfalls;
        this.batches = batches;
    }

    /** Cancels the orders of {@code selection} that exist now. */
    void addSelection(OrderSelection selection, Reason reason) {
        scan.getOrAddPass().selections.addSelection(selection, orders.getNumberBound(), reason);
    }

    /** The confirmation of the mass cancel waits until the latest selection is cancelled. */
    void addMassCancel(long number) {
        Pass pass = scan.getOrAddPass();
        pass.massCancelNumbers.add(number);
        pass.engineGroupsByMember.computeIfAbsent(confirmations.getMember(number), member -> new BitSet());
    }

    /** Visits every order again, after a change of the state that decides which closes may stay. */
    public void addPass() {
        scan.getOrAddPass();
    }

    void addEnablingClient(long clientId) {
        scan.getOrAddPass().enablingClients.add(clientId);
    }

    /** Cancels the orders that each client entered, if their keys are below that client's bound. */
    void addDisconnectedClients(Map<Long, Long> keyBoundsByClient) {
        scan.getOrAddPass().keyBoundsByClient.putAll(keyBoundsByClient);
    }

    public void endEntry() {
        if (!scan.isActive() && shortfalls.needsPass()) {
            advanceShortfalls();
        }
        if (isActive() && batches.tryBeginBatch()) {
            if (closeCancels.isActive()) {
                closeCancels.runBatch();
            }
            if (scan.isActive()) {
                scan.runBatch(batches, orders.getUsedSlotCount(), this::visitSlot, this::endPass);
            }
            if (isActive()) {
                batches.endPartialBatch();
            }
        }
    }

    public long getNextDeadlineNs() {
        return isActive() ? batches.getNextBatchNs() : StateMachine.NO_DEADLINE;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        batches.writeSnapshot(output);
        scan.writeSnapshot(output);
        shortfalls.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        batches.readSnapshot(input);
        scan.readSnapshot(input);
        shortfalls.readSnapshot(input);
    }

    private void endPass(Pass pass) {
        for (long number : pass.massCancelNumbers) {
            confirmations.awaitEngines(
                    number, Objects.requireNonNull(pass.engineGroupsByMember.get(confirmations.getMember(number))));
        }
        advanceShortfalls();
    }

    private boolean isActive() {
        return scan.isActive() || closeCancels.isActive();
    }

    private void advanceShortfalls() {
        shortfalls.advancePass();
        if (shortfalls.needsPass()) {
            scan.getOrAddPass();
        }
    }

    private void visitSlot(Pass pass, int slot) {
        Order order = orders.getBySlot(slot);
        if (order.key == 0) {
            return;
        }
        if (!pass.engineGroupsByMember.isEmpty()) {
            recordAwaitedEngine(pass, order);
        }
        if (order.isBeingCancelled()) {
            return;
        }
        Reason reason = findReason(pass, order);
        if (reason != Reason.NONE) {
            batches.spendOrder(contracts.getEngineGroup(order.contract));
            lifecycle.requestRemoval(order, reason);
        } else if (!pass.enablingClients.isEmpty()
                && pass.enablingClients.contains(order.clientId)
                && engines.cancelsOnDisconnect(order)) {
            batches.spendOrder(contracts.getEngineGroup(order.contract));
            engines.sendCancelOnDisconnect(order);
        }
    }

    private void recordAwaitedEngine(Pass pass, Order order) {
        BitSet engineGroups =
                pass.engineGroupsByMember.get(settings.getReferenceData().getAccountMember(order.account));
        if (engineGroups != null && findSelectionReason(pass, order) != Reason.NONE) {
            engineGroups.set(contracts.getEngineGroup(order.contract));
        }
    }

    private Reason findSelectionReason(Pass pass, Order order) {
        return pass.selections.findReason(
                settings.getReferenceData(), order.account, order.contract, order.isBuy, order.getNumber());
    }

    private Reason findReason(Pass pass, Order order) {
        Reason reason = findSelectionReason(pass, order);
        if (reason != Reason.NONE) {
            return reason;
        } else if (!pass.keyBoundsByClient.isEmpty()
                && order.key < pass.keyBoundsByClient.getOrDefault(order.clientId, 0L)) {
            return Reason.DISCONNECTED;
        } else if (exemptCloses.reviewOrder(order)) {
            return Reason.INSUFFICIENT_FUNDS;
        }
        return shortfalls.visitOrder(order) ? Reason.SHORTFALL : Reason.NONE;
    }
}
