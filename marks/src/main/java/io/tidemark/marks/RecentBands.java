package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** The price intervals of a fixed number of consecutive reports. Only a price that all of them exclude on one side is contradicted. */
final class RecentBands {
    private final long[] lows;
    private final long[] highs;
    private int nextIndex;

    RecentBands(int reportCount) {
        lows = new long[reportCount];
        highs = new long[reportCount];
        clear();
    }

    void clear() {
        Arrays.fill(lows, -INFINITY);
        Arrays.fill(highs, INFINITY);
    }

    void addBand(long low, long high) {
        lows[nextIndex] = low;
        highs[nextIndex] = high;
        nextIndex = (nextIndex + 1) % lows.length;
    }

    /** Returns the price nearest to {@code price} that the bands do not contradict. */
    long clampPrice(long price) {
        long low = INFINITY;
        long high = -INFINITY;
        for (int index = 0; index < lows.length; index++) {
            low = Math.min(low, lows[index]);
            high = Math.max(high, highs[index]);
        }
        return PriceMath.clamp(price, low, high);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeByte(nextIndex);
        Snapshots.writeLongs(output, lows);
        Snapshots.writeLongs(output, highs);
    }

    void readSnapshot(DataInput input) throws IOException {
        nextIndex = input.readByte();
        Snapshots.readLongs(input, lows);
        Snapshots.readLongs(input, highs);
    }
}
