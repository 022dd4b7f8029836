package io.tidemark.margin;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.OpenInterestLevelEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A bounded history of one contract's open interest: for each level, the latest period in which it was at least that level. It outlasts
 * the contract's trades, and shows that another engine took a trade for a lead trade only because it had not heard of them.
 *
 * <p>A period starts when the open interest rises to 1.75 times its level, so small changes replace none. Each level is an eighth above
 * the one before, so a contract that has grown to twice a size has a period at a level above that size.
 */
final class OpenInterestLevels {
    private static final long[] LEVEL_LOTS = LongStream.iterate(32, lots -> lots < 1L << 48, lots -> lots + lots / 8)
            .toArray();

    private static final long NO_END = Long.MAX_VALUE;

    private static final int START_STAMP = 0;
    private static final int END_STAMP = 1;
    private static final int PRICE = 2;
    private static final int FIELD_COUNT = 3;

    /** By level. The stamps of a level without a period are 0. */
    private long[] fields = {};

    /** Applies a change of the open interest at the contract's engine. Returns whether it started or ended a period. */
    boolean recordChange(long previousLots, long lots, long stamp, long price) {
        boolean isChanged = false;
        // These levels include all whose period can start or end.
        int level = findLevelAbove(lots > previousLots ? previousLots / 2.0 : lots);
        for (; level < LEVEL_LOTS.length && LEVEL_LOTS[level] <= Math.max(previousLots, lots); level++) {
            boolean isOngoing = level < getLevelCount() && getField(level, END_STAMP) == NO_END;
            long startLots = LEVEL_LOTS[level] * 7 / 4;
            if (isOngoing && lots < LEVEL_LOTS[level]) {
                isChanged |= setPeriod(level, getField(level, START_STAMP), stamp, getField(level, PRICE));
            } else if (!isOngoing && previousLots < startLots && lots >= startLots) {
                isChanged |= setPeriod(level, stamp, NO_END, price);
            }
        }
        return isChanged;
    }

    /** Returns false for a repeated or outdated period. */
    boolean setPeriod(int level, long startStamp, long endStamp, long price) {
        if (level >= getLevelCount()) {
            fields = Arrays.copyOf(fields, (level + 1) * FIELD_COUNT);
        }
        long knownStartStamp = getField(level, START_STAMP);
        if (startStamp < knownStartStamp || (startStamp == knownStartStamp && endStamp >= getField(level, END_STAMP))) {
            return false;
        }
        fields[level * FIELD_COUNT + START_STAMP] = startStamp;
        fields[level * FIELD_COUNT + END_STAMP] = endStamp;
        fields[level * FIELD_COUNT + PRICE] = price;
        return true;
    }

    /** Returns whether a period shows that the open interest exceeded {@code lots} at {@code stamp}. */
    boolean wasAbove(double lots, long stamp) {
        if (fields.length == 0 || lots >= LEVEL_LOTS[getLevelCount() - 1]) {
            return false;
        }
        int level = findLevelAbove(lots);
        return getField(level, START_STAMP) <= stamp && stamp < getField(level, END_STAMP);
    }

    /** Returns the price at the start of the period for which {@link #wasAbove} is true. */
    long getStartPrice(double lots) {
        return getField(findLevelAbove(lots), PRICE);
    }

    /** Sends {@code group} the periods that started or ended from {@code firstStamp} on. */
    void sendPeriods(int contract, long firstStamp, MessageWriter writer, int group) {
        for (int level = 0; level < getLevelCount(); level++) {
            long endStamp = getField(level, END_STAMP);
            if (endStamp > 0 && getField(level, endStamp == NO_END ? START_STAMP : END_STAMP) >= firstStamp) {
                writer.send(
                        group,
                        writer.begin(new OpenInterestLevelEncoder())
                                .startStamp(getField(level, START_STAMP))
                                .endStamp(endStamp)
                                .price(getField(level, PRICE))
                                .contract(contract)
                                .level(level));
            }
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(fields.length);
        Snapshots.writeLongs(output, fields);
    }

    void readSnapshot(DataInput input) throws IOException {
        fields = new long[input.readInt()];
        Snapshots.readLongs(input, fields);
    }

    private static int findLevelAbove(double lots) {
        int index = Arrays.binarySearch(LEVEL_LOTS, (long) lots);
        return index >= 0 ? index + 1 : -index - 1;
    }

    private int getLevelCount() {
        return fields.length / FIELD_COUNT;
    }

    private long getField(int level, int field) {
        return fields[level * FIELD_COUNT + field];
    }
}
