package io.tidemark.margin;

import java.io.DataOutput;
import java.io.IOException;

/** The latest trades of one contract, oldest first. It allocates only to grow. */
public final class TradeWindow {
    private static final int CLOSED_DAY = 0;
    private static final int STAMP = 1;
    private static final int PRICE = 2;
    private static final int QUANTITY = 3;
    private static final int OPEN_INTEREST = 4;
    private static final int IMPLIED_PRICE = 5;
    private static final int FIELD_COUNT = 6;

    private long[] fields = new long[0];
    private int startOffset;
    private int tradeCount;
    private long totalLots;

    TradeWindow() {}

    public int getTradeCount() {
        return tradeCount;
    }

    public int getClosedDay(int index) {
        return (int) getField(index, CLOSED_DAY);
    }

    public long getStamp(int index) {
        return getField(index, STAMP);
    }

    public long getPrice(int index) {
        return getField(index, PRICE);
    }

    public int getQuantity(int index) {
        return (int) getField(index, QUANTITY);
    }

    public long getOpenInterest(int index) {
        return getField(index, OPEN_INTEREST);
    }

    public long getImpliedPrice(int index) {
        return getField(index, IMPLIED_PRICE);
    }

    /** Returns whether there is a trade at {@code index}, and it is not earlier than the given event. */
    boolean isAtOrAfter(int index, int closedDay, long stamp) {
        return index >= 0
                && (getClosedDay(index) == closedDay ? getStamp(index) >= stamp : getClosedDay(index) > closedDay);
    }

    void addTrade(int closedDay, long stamp, long price, int quantity, long openInterest, long impliedPrice) {
        int length = tradeCount++ * FIELD_COUNT;
        if (startOffset + length == fields.length) {
            long[] target = startOffset > length ? fields : new long[2 * (fields.length + FIELD_COUNT)];
            System.arraycopy(fields, startOffset, target, 0, length);
            fields = target;
            startOffset = 0;
        }
        int offset = startOffset + length;
        fields[offset + CLOSED_DAY] = closedDay;
        fields[offset + STAMP] = stamp;
        fields[offset + PRICE] = price;
        fields[offset + QUANTITY] = quantity;
        fields[offset + OPEN_INTEREST] = openInterest;
        fields[offset + IMPLIED_PRICE] = impliedPrice;
        totalLots += quantity;
    }

    /** Keeps the fewest latest trades that reach {@code lots}, which is positive. */
    void retainLots(long lots) {
        while (totalLots - getQuantity(0) >= lots) {
            totalLots -= getQuantity(0);
            startOffset += FIELD_COUNT;
            tradeCount--;
        }
    }

    /** Writes the count, and then the arguments of each {@link #addTrade} as longs. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradeCount);
        for (int offset = 0; offset < tradeCount * FIELD_COUNT; offset++) {
            output.writeLong(fields[startOffset + offset]);
        }
    }

    private long getField(int index, int field) {
        return fields[startOffset + index * FIELD_COUNT + field];
    }
}
