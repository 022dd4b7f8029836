package io.tidemark.escrow.batch;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.StepAckEncoder;
import io.tidemark.protocol.wire.StepProbeEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Divides a large operation into batches, at most one in each log entry. A probe follows the messages of each batch, and a batch
 * waits for the receivers to acknowledge the last but one. So a channel never queues more than two batches ahead of other messages.
 */
public final class BatchScheduler {
    /** Reading this many slots costs as much of the budget as ending one order. */
    public static final int SLOTS_PER_ORDER = 16;

    /** Leaves the thread to other replicas between batches. */
    public static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A receiver that has stopped slows the batches down to this interval, until it counts as unresponsive. */
    public static final long ACK_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MAX_UNACKNOWLEDGED_COUNT = 2;

    private final int batchSize;
    private final MessageWriter writer;
    private final IntPredicate isResponsive;
    private final long[] unacknowledgedCounts;
    private final boolean[] isReceiver;
    private long lastBatchNs = -ACK_TIMEOUT_NS;
    private long nowNs;

    /** In slots. */
    private long budget;

    public BatchScheduler(int batchSize, int groupCount, MessageWriter writer, IntPredicate isResponsive) {
        this.batchSize = batchSize;
        this.writer = writer;
        this.isResponsive = isResponsive;
        unacknowledgedCounts = new long[groupCount];
        isReceiver = new boolean[groupCount];
    }

    public static void respondToProbe(int sourceGroup, MessageWriter writer) {
        writer.send(sourceGroup, writer.begin(new StepAckEncoder()));
    }

    public int getBatchSize() {
        return batchSize;
    }

    /** The entry's input has a budget of its own, so that a small operation waits for no large one. */
    public void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
        refillBudget();
    }

    public void refillBudget() {
        budget = (long) batchSize * SLOTS_PER_ORDER;
    }

    public boolean hasBudget() {
        return budget > 0;
    }

    /** Spends nothing unless the budget covers all of it. */
    public boolean trySpend(long orderCount, long slotCount) {
        long cost = orderCount * SLOTS_PER_ORDER + slotCount;
        boolean isCovered = cost <= budget;
        budget -= isCovered ? cost : 0;
        return isCovered;
    }

    public void spendSlot() {
        budget--;
    }

    /** Counts the work for one order, which sends a message to {@code receiverGroup}. */
    public void spendOrder(int receiverGroup) {
        budget -= SLOTS_PER_ORDER;
        addReceiver(receiverGroup);
    }

    public void addReceiver(int group) {
        isReceiver[group] = true;
    }

    /** Returns whether a batch is due, and if so refills the budget. */
    public boolean tryBeginBatch() {
        if (nowNs < getNextBatchNs()) {
            return false;
        }
        Arrays.fill(isReceiver, false);
        refillBudget();
        return true;
    }

    /** Ends a batch that leaves work for another. */
    public void endPartialBatch() {
        lastBatchNs = nowNs;
        for (int group = 0; group < isReceiver.length; group++) {
            if (isReceiver[group] && isResponsive.test(group)) {
                unacknowledgedCounts[group]++;
                writer.send(group, writer.begin(new StepProbeEncoder()));
            }
        }
    }

    public void onAcknowledgement(int sourceGroup) {
        unacknowledgedCounts[sourceGroup]--;
    }

    public long getNextBatchNs() {
        for (int group = 0; group < unacknowledgedCounts.length; group++) {
            if (unacknowledgedCounts[group] >= MAX_UNACKNOWLEDGED_COUNT && isResponsive.test(group)) {
                return lastBatchNs + ACK_TIMEOUT_NS;
            }
        }
        return lastBatchNs + MIN_INTERVAL_NS;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastBatchNs);
        Snapshots.writeLongs(output, unacknowledgedCounts);
    }

    public void readSnapshot(DataInput input) throws IOException {
        lastBatchNs = input.readLong();
        Snapshots.readLongs(input, unacknowledgedCounts);
    }
}
