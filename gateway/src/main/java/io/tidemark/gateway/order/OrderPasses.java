package io.tidemark.gateway.order;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.Consumer;

/** Visits all live orders in batches, with a minimum interval between two passes. */
public final class OrderPasses {
    private static final int NO_PASS = 0;

    private final OrderTable orders;
    private final BatchScheduler batches;
    private final long intervalNs;
    private final Consumer<Order> visitor;
    private int nextSlot = NO_PASS;
    private long nextPassNs;

    public OrderPasses(OrderTable orders, BatchScheduler batches, long intervalNs, Consumer<Order> visitor) {
        this.orders = orders;
        this.batches = batches;
        this.intervalNs = intervalNs;
        this.visitor = visitor;
    }

    /** Returns false during a pass and during the interval that follows it. */
    public boolean tryStartPass(long nowNs) {
        if (nextSlot != NO_PASS || nowNs < nextPassNs) {
            return false;
        }
        nextSlot = OrderTable.NO_SLOT + 1;
        return true;
    }

    /** Returns whether this batch ends a pass. */
    public boolean runBatch(long nowNs) {
        if (nextSlot == NO_PASS || !batches.tryBeginBatch()) {
            return false;
        }
        for (; nextSlot <= orders.getUsedSlotCount() && batches.hasBudget(); nextSlot++) {
            batches.spendSlot();
            if (orders.getBySlot(nextSlot).key != 0) {
                visitor.accept(orders.getBySlot(nextSlot));
            }
        }
        if (nextSlot <= orders.getUsedSlotCount()) {
            batches.endPartialBatch();
            return false;
        }
        nextSlot = NO_PASS;
        nextPassNs = nowNs + intervalNs;
        return true;
    }

    public long getNextDeadlineNs(boolean needsPass) {
        if (nextSlot != NO_PASS) {
            return batches.getNextBatchNs();
        }
        return needsPass ? nextPassNs : StateMachine.NO_DEADLINE;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(nextSlot);
        output.writeLong(nextPassNs);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextSlot = input.readInt();
        nextPassNs = input.readLong();
    }
}
