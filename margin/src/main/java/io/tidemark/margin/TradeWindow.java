package io.tidemark.margin;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * The fewest latest trades of one product that reach a minimum volume, oldest first. Its content depends only on the set
 * of added trades: neither their order of arrival nor a repetition changes it. It allocates only to grow.
 */
public final class TradeWindow {
    private static final int CLOSED_DAY = 0;
    private static final int STAMP = 1;
    private static final int CONTRACT = 2;
    private static final int PRICE = 3;
    private static final int QUANTITY = 4;
    private static final int VOLUME = 5;
    private static final int FIELD_COUNT = 6;

    final long minVolume;
    private long[] fields = new long[4 * FIELD_COUNT];
    private int tradeCount;
    private long totalVolume;

    TradeWindow(long minVolume) {
        this.minVolume = minVolume;
    }

    public int getTradeCount() {
        return tradeCount;
    }

    public int getClosedDay(int index) {
        return (int) getField(index, CLOSED_DAY);
    }

    public long getStamp(int index) {
        return getField(index, STAMP);
    }

    public int getContract(int index) {
        return (int) getField(index, CONTRACT);
    }

    public long getPrice(int index) {
        return getField(index, PRICE);
    }

    public int getQuantity(int index) {
        return (int) getField(index, QUANTITY);
    }

    long getVolume(int index) {
        return getField(index, VOLUME);
    }

    /** Compares the trade at {@code index} with another event of the product. The later one is greater. */
    int compareTrade(int index, int closedDay, long stamp, int contract) {
        if (getClosedDay(index) != closedDay) {
            return Integer.compare(getClosedDay(index), closedDay);
        }
        return getStamp(index) != stamp
                ? Long.compare(getStamp(index), stamp)
                : Integer.compare(getContract(index), contract);
    }

    void addTrade(int closedDay, long stamp, int contract, long price, int quantity, long volume) {
        int index = tradeCount;
        while (index > 0 && compareTrade(index - 1, closedDay, stamp, contract) > 0) {
            index--;
        }
        if (index > 0 && compareTrade(index - 1, closedDay, stamp, contract) == 0) {
            return;
        }
        if ((tradeCount + 1) * FIELD_COUNT > fields.length) {
            fields = Arrays.copyOf(fields, 2 * fields.length);
        }
        int offset = index * FIELD_COUNT;
        System.arraycopy(fields, offset, fields, offset + FIELD_COUNT, (tradeCount++ - index) * FIELD_COUNT);
        fields[offset + CLOSED_DAY] = closedDay;
        fields[offset + STAMP] = stamp;
        fields[offset + CONTRACT] = contract;
        fields[offset + PRICE] = price;
        fields[offset + QUANTITY] = quantity;
        fields[offset + VOLUME] = volume;
        totalVolume += volume;
        evictOldTrades();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradeCount);
        for (int offset = 0; offset < tradeCount * FIELD_COUNT; offset++) {
            output.writeLong(fields[offset]);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        tradeCount = 0;
        totalVolume = 0;
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            addTrade(
                    (int) input.readLong(),
                    input.readLong(),
                    (int) input.readLong(),
                    input.readLong(),
                    (int) input.readLong(),
                    input.readLong());
        }
    }

    private void evictOldTrades() {
        int evictedCount = 0;
        while (totalVolume - getVolume(evictedCount) >= minVolume) {
            totalVolume -= getVolume(evictedCount++);
        }
        if (evictedCount > 0) {
            tradeCount -= evictedCount;
            System.arraycopy(fields, evictedCount * FIELD_COUNT, fields, 0, tradeCount * FIELD_COUNT);
        }
    }

    private long getField(int index, int field) {
        return fields[index * FIELD_COUNT + field];
    }
}
