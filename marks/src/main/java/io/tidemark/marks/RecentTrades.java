package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A contract's latest traded lots, oldest first: at most one less than twice its mark volume, so that a full queue has a median. */
public final class RecentTrades {
    private static final int PRICE = 0;
    private static final int QUANTITY = 1;
    private static final int REPORT_NUMBER = 2;
    private static final int FIELD_COUNT = 4;

    /** A ring whose length is a power of two. */
    private long[] fields = new long[FIELD_COUNT];

    private int firstOffset;
    private int tradeCount;
    private long lotCount;
    private int volume = 1;

    public int getTradeCount() {
        return tradeCount;
    }

    public long getPrice(int index) {
        return fields[toOffset(index) + PRICE];
    }

    public int getQuantity(int index) {
        return (int) fields[toOffset(index) + QUANTITY];
    }

    public void addTrade(long price, long quantity) {
        addTrade(price, quantity, /* reportNumber= */ 0);
    }

    public void clear() {
        tradeCount = 0;
        lotCount = 0;
    }

    void setVolume(int markVolume) {
        volume = markVolume;
        removeExcessLots();
    }

    boolean hasVolume() {
        return lotCount >= volume;
    }

    void addTrades(RecentTrades source, long reportNumber) {
        for (int index = 0; index < source.tradeCount; index++) {
            addTrade(source.getPrice(index), source.getQuantity(index), reportNumber);
        }
    }

    void removeTradesBefore(long reportNumber) {
        while (tradeCount > 0 && fields[firstOffset + REPORT_NUMBER] < reportNumber) {
            removeOldestLots(getQuantity(0));
        }
    }

    void setReportNumbers(long reportNumber) {
        for (int index = 0; index < tradeCount; index++) {
            fields[toOffset(index) + REPORT_NUMBER] = reportNumber;
        }
    }

    /** Returns the highest price at or above which the mark volume has traded, or {@code -INFINITY}. */
    long findFloor() {
        return findDepthRank(/* sign= */ 1);
    }

    /** Returns the lowest price at or below which the mark volume has traded, or {@code INFINITY}. */
    long findCeiling() {
        return -findDepthRank(/* sign= */ -1);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradeCount);
        for (int index = 0; index < tradeCount; index++) {
            Snapshots.writeLongs(output, getPrice(index), getQuantity(index), fields[toOffset(index) + REPORT_NUMBER]);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        clear();
        Snapshots.readEach(input, () -> appendTrade(input.readLong(), input.readLong(), input.readLong()));
    }

    private void addTrade(long price, long quantity, long reportNumber) {
        int offset = toOffset(tradeCount - 1);
        if (tradeCount > 0 && fields[offset + PRICE] == price && fields[offset + REPORT_NUMBER] == reportNumber) {
            fields[offset + QUANTITY] += quantity;
            lotCount += quantity;
        } else {
            appendTrade(price, quantity, reportNumber);
        }
        removeExcessLots();
    }

    private void appendTrade(long price, long quantity, long reportNumber) {
        if (tradeCount * FIELD_COUNT == fields.length) {
            growRing();
        }
        int offset = toOffset(tradeCount++);
        fields[offset + PRICE] = price;
        fields[offset + QUANTITY] = quantity;
        fields[offset + REPORT_NUMBER] = reportNumber;
        lotCount += quantity;
    }

    private void removeExcessLots() {
        while (lotCount >= 2L * volume) {
            removeOldestLots(Math.min(fields[firstOffset + QUANTITY], lotCount - 2L * volume + 1));
        }
    }

    private void removeOldestLots(long lots) {
        lotCount -= lots;
        fields[firstOffset + QUANTITY] -= lots;
        if (fields[firstOffset + QUANTITY] == 0) {
            firstOffset = toOffset(1);
            tradeCount--;
        }
    }

    /** A bisection over {@code sign * price}, whose bounds move to traded prices. It needs no sorted copy. */
    private long findDepthRank(int sign) {
        if (!hasVolume()) {
            return -INFINITY;
        }
        long low = INFINITY;
        long high = -INFINITY;
        for (int index = 0; index < tradeCount; index++) {
            low = Math.min(low, sign * getPrice(index));
            high = Math.max(high, sign * getPrice(index));
        }
        while (low < high) {
            long pivot = high - (high - low) / 2;
            long upperLots = 0;
            long lowestUpperRank = high;
            long highestLowerRank = low;
            for (int index = 0; index < tradeCount; index++) {
                long rank = sign * getPrice(index);
                if (rank >= pivot) {
                    upperLots += getQuantity(index);
                    lowestUpperRank = Math.min(lowestUpperRank, rank);
                } else {
                    highestLowerRank = Math.max(highestLowerRank, rank);
                }
            }
            low = upperLots >= volume ? lowestUpperRank : low;
            high = upperLots >= volume ? high : highestLowerRank;
        }
        return low;
    }

    private void growRing() {
        long[] grown = new long[2 * fields.length];
        System.arraycopy(fields, firstOffset, grown, 0, fields.length - firstOffset);
        System.arraycopy(fields, 0, grown, fields.length - firstOffset, firstOffset);
        fields = grown;
        firstOffset = 0;
    }

    private int toOffset(int index) {
        return (firstOffset + index * FIELD_COUNT) & (fields.length - 1);
    }
}
