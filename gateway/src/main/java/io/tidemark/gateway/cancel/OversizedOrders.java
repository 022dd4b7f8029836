package io.tidemark.gateway.cancel;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.gateway.credit.EngineChannels;
import io.tidemark.gateway.order.OrderPasses;
import io.tidemark.gateway.order.RelayedCancels;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Cancels the orders whose open quantity exceeds a new maximum order size. It acknowledges that change after a pass in which none of
 * them can trade.
 */
public final class OversizedOrders {
    private static final long PASS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int NO_PRODUCT = -1;

    private static final class Change {
        final int sourceGroup;
        final long number;
        final int product;

        /** Whether the current pass began after the change, and has found no oversized order that can trade. */
        boolean isPassClean;

        Change(int sourceGroup, long number, int product) {
            this.sourceGroup = sourceGroup;
            this.number = number;
            this.product = product;
        }
    }

    private final Contracts contracts;
    private final EngineChannels engines;
    private final RelayedCancels relayedCancels;
    private final BatchScheduler batches;
    private final MessageWriter writer;
    private final OrderPasses passes;
    private final List<Change> changes = new ArrayList<>();

    /** Of the change whose {@code ChangeEnd} is next. */
    private int changedProduct = NO_PRODUCT;

    public OversizedOrders(
            Contracts contracts,
            OrderTable orders,
            EngineChannels engines,
            RelayedCancels relayedCancels,
            BatchScheduler batches,
            MessageWriter writer) {
        this.contracts = contracts;
        this.engines = engines;
        this.relayedCancels = relayedCancels;
        this.batches = batches;
        this.writer = writer;
        passes = new OrderPasses(orders, batches, PASS_INTERVAL_NS, this::visitOrder);
    }

    /** A new maximum is a change of its own, except for a new product, which has no orders. */
    public void onUpdates(List<ReferenceUpdate> updates, ReferenceData referenceData) {
        if (updates.size() == 1 && updates.get(0) instanceof ReferenceUpdate.SetMaxOrderQuantity update) {
            changedProduct = referenceData.requireProduct(update.product());
        }
    }

    /** Returns whether the change that ends sets a maximum order size. If so, this class acknowledges it. */
    public boolean tryDeferAck(int sourceGroup, long changeNumber) {
        if (changedProduct == NO_PRODUCT) {
            return false;
        }
        changes.add(new Change(sourceGroup, changeNumber, changedProduct));
        changedProduct = NO_PRODUCT;
        return true;
    }

    public void endEntry(long nowNs) {
        if (!changes.isEmpty() && passes.tryStartPass(nowNs)) {
            changes.forEach(change -> change.isPassClean = true);
        }
        if (passes.runBatch(nowNs)) {
            changes.stream()
                    .filter(change -> change.isPassClean)
                    .forEach(change -> ExchangeSettings.acknowledgeChange(change.sourceGroup, change.number, writer));
            changes.removeIf(change -> change.isPassClean);
        }
    }

    public long getNextDeadlineNs() {
        return passes.getNextDeadlineNs(/* needsPass= */ !changes.isEmpty());
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        passes.writeSnapshot(output);
        output.writeInt(changedProduct);
        Snapshots.writeEach(output, changes, change -> {
            output.writeInt(change.sourceGroup);
            output.writeLong(change.number);
            output.writeInt(change.product);
            output.writeBoolean(change.isPassClean);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        passes.readSnapshot(input);
        changedProduct = input.readInt();
        Snapshots.readEach(input, () -> {
            var change = new Change(input.readInt(), input.readLong(), input.readInt());
            change.isPassClean = input.readBoolean();
            changes.add(change);
        });
    }

    private void visitOrder(Order order) {
        if (computeMaxOpenQuantity(order) <= contracts.getMaxOrderQuantity(order.contract)
                || DeskOrderIds.isOffBook(DeskOrderIds.getKind(order.orderId))
                || !relayedCancels.canTrade(order)) {
            return;
        }
        for (Change change : changes) {
            if (change.product == contracts.getProduct(order.contract)) {
                change.isPassClean = false;
                batches.spendOrder(contracts.getEngineGroup(order.contract));
                engines.requestRemoval(order, Reason.MAX_ORDER_SIZE);
            }
        }
    }

    /** Includes the replaces that the engine has not confirmed. */
    private static int computeMaxOpenQuantity(Order order) {
        int quantity = order.quantity;
        for (UnconfirmedRequest version = order.firstPending; version != null; version = version.next) {
            if (version.kind == UnconfirmedRequest.Kind.AMENDMENT) {
                quantity = Math.max(quantity, version.quantity);
            }
        }
        return quantity - order.filledQuantity;
    }
}
