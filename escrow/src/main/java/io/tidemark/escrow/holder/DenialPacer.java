package io.tidemark.escrow.holder;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Limits the rate at which a slice repeats a denied request, so that a flood of orders without funds costs the ledger little. */
final class DenialPacer {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int BURST_COUNT = 20;

    /** The slices whose request waits. A slice is charged only while it is not in the set, so its sort key is constant. */
    private final NavigableSet<Slice> pacedSlices = new TreeSet<>(
            Comparator.comparingLong(DenialPacer::getNextRequestNs).thenComparingLong(Slice::getResource));

    static long getNextRequestNs(Slice slice) {
        return slice.repeatChargeEndNs - (BURST_COUNT - 1) * INTERVAL_NS;
    }

    /** Returns whether {@code slice} may send its request now. If not, {@link #drainDueSlices} passes it on once it may. */
    boolean tryChargeRequest(Slice slice, long nowNs) {
        if (nowNs < getNextRequestNs(slice)) {
            pacedSlices.add(slice);
            return false;
        }
        slice.repeatChargeEndNs = Math.max(slice.repeatChargeEndNs, nowNs) + INTERVAL_NS;
        return true;
    }

    /** Must precede the entry's charges. */
    void drainDueSlices(long nowNs, Consumer<Slice> consumer) {
        while (!pacedSlices.isEmpty() && nowNs >= getNextDeadlineNs()) {
            consumer.accept(pacedSlices.pollFirst());
        }
    }

    long getNextDeadlineNs() {
        return pacedSlices.isEmpty() ? Long.MAX_VALUE : getNextRequestNs(pacedSlices.first());
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, pacedSlices, slice -> output.writeLong(slice.resource));
    }

    void readSnapshot(DataInput input, LongFunction<Slice> slices) throws IOException {
        Snapshots.readEach(input, () -> pacedSlices.add(slices.apply(input.readLong())));
    }
}
