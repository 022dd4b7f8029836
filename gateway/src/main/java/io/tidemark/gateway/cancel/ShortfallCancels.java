package io.tidemark.gateway.cancel;

import io.tidemark.gateway.state.Order;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds which orders of a member to cancel so that the others fit a cap, by a radix selection: each pass visits the orders
 * in any order, and narrows the range that holds the lowest rank to cancel. Opening orders rank above closes, and newer ones
 * above older ones. So no pass sorts, and a pass can be split into steps.
 */
final class ShortfallCancels {
    private static final int BUCKET_COUNT = 1 << 11;

    /** The cents of the orders from {@link #lowRank} up to {@link #highRank}, in equal ranges of ranks. */
    private final long[] centsByBucket = new long[BUCKET_COUNT];

    /** The accounts of the closes that the current pass has counted. */
    private final Set<Integer> closingAccounts = new TreeSet<>();

    private final long maxFrozen;
    private final int epoch;

    /** Later orders do not count. */
    private final long numberBound;

    // Ranks below lowRank stay, and those from highRank on are cancelled.
    private long lowRank;
    private long highRank;
    private long centsBelowLowRank;

    ShortfallCancels(long maxFrozen, int epoch, long numberBound) {
        this.maxFrozen = maxFrozen;
        this.epoch = epoch;
        this.numberBound = numberBound;
        highRank = 2 * numberBound;
    }

    long getMaxFrozen() {
        return maxFrozen;
    }

    Set<Integer> getClosingAccounts() {
        return closingAccounts;
    }

    long toRank(Order order) {
        return order.getNumber() + (order.isOpening ? numberBound : 0);
    }

    /** Returns whether to cancel the order. One that is being cancelled, by the gateway or by a fence, does not count. */
    boolean visitOrder(Order order) {
        if (order.isBeingCancelled() || order.epoch != epoch || order.getNumber() >= numberBound) {
            return false;
        }
        if (order.isCountedByReserve()) {
            closingAccounts.add(order.account);
        }
        long rank = toRank(order);
        if (rank < lowRank) {
            centsBelowLowRank += order.frozen;
        } else if (rank < highRank) {
            centsByBucket[(int) ((rank - lowRank) / getBucketWidth())] += order.frozen;
        }
        return rank >= highRank && order.frozen > 0;
    }

    /** Returns whether another pass is needed. {@code reserveCents} is frozen too, and is the last to be released. */
    boolean endPass(long reserveCents) {
        if (lowRank == highRank) {
            return false;
        }
        long width = getBucketWidth();
        long cents = reserveCents + centsBelowLowRank;
        int bucket = 0;
        while (bucket < BUCKET_COUNT && cents + centsByBucket[bucket] <= maxFrozen) {
            cents += centsByBucket[bucket++];
        }
        if (bucket == BUCKET_COUNT) {
            return false;
        }
        lowRank += bucket * width;
        highRank = width == 1 ? lowRank : Math.min(highRank, lowRank + width);
        centsBelowLowRank = 0;
        Arrays.fill(centsByBucket, 0);
        closingAccounts.clear();
        return true;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(epoch);
        Snapshots.writeLongs(output, maxFrozen, numberBound, lowRank, highRank, centsBelowLowRank);
        Snapshots.writeLongs(output, centsByBucket);
        Snapshots.writeEach(output, closingAccounts, output::writeInt);
    }

    static ShortfallCancels readSnapshot(DataInput input) throws IOException {
        int epoch = input.readInt();
        var shortfall = new ShortfallCancels(input.readLong(), epoch, input.readLong());
        shortfall.lowRank = input.readLong();
        shortfall.highRank = input.readLong();
        shortfall.centsBelowLowRank = input.readLong();
        Snapshots.readLongs(input, shortfall.centsByBucket);
        Snapshots.readEach(input, () -> shortfall.closingAccounts.add(input.readInt()));
        return shortfall;
    }

    private long getBucketWidth() {
        return (highRank - lowRank + BUCKET_COUNT - 1) / BUCKET_COUNT;
    }
}
