package io.tidemark.margin;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The latest trades of one contract, or the latest lead trades of one product, oldest first. The content does not depend on the order
 * in which the trades are added. It allocates only to grow.
 */
final class TradeWindow {
    /** The share of a trade of exactly the minimum volume. */
    static final long FULL_SHARE = 1_000_000_000;

    /** The {@code limitVersion} of a trade outside the lead. */
    static final int NOT_LEAD = -1;

    // The first three fields are the sort key. A field with two names has one in each half.
    private static final int CLOSED_DAY = 0;
    private static final int STAMP = 1;
    private static final int CONTRACT_AND_LIMIT_VERSION = 2;
    private static final int PRICE = 3;
    private static final int QUANTITY_AND_SHARE = 4;
    private static final int OPEN_INTEREST = 5;
    private static final int IMPLIED_PRICE = 6;
    private static final int BASIS = 7;
    private static final int FIELD_COUNT = 8;

    private final long retainedShare;
    private long[] fields = new long[0];
    private int startOffset;
    private int tradeCount;
    private long totalShare;

    /** The arguments of {@link #addTrade}, reused for each trade. {@code MarkTrade} in the cluster protocol describes them. */
    static final class Trade {
        int closedDay;
        long stamp;
        int contract;
        int limitVersion;
        long price;
        int quantity;
        int share;
        long openInterest;
        long impliedPrice;
        long basis;

        /** Sets the fields that do not depend on other trades. */
        void setMatch(int contract, int closedDay, long stamp, long price, int quantity, long openInterest) {
            this.contract = contract;
            this.closedDay = closedDay;
            this.stamp = stamp;
            this.price = price;
            this.quantity = quantity;
            this.openInterest = openInterest;
        }
    }

    /** The window keeps the fewest latest trades whose shares reach {@code retainedShare}. */
    TradeWindow(long retainedShare) {
        this.retainedShare = retainedShare;
    }

    int getTradeCount() {
        return tradeCount;
    }

    /** Returns whether earlier trades may have left the window. */
    boolean isFull() {
        return totalShare >= retainedShare;
    }

    int getClosedDay(int index) {
        return (int) getField(index, CLOSED_DAY);
    }

    long getStamp(int index) {
        return getField(index, STAMP);
    }

    int getContract(int index) {
        return (int) (getField(index, CONTRACT_AND_LIMIT_VERSION) >> Integer.SIZE);
    }

    int getLimitVersion(int index) {
        return (int) getField(index, CONTRACT_AND_LIMIT_VERSION);
    }

    long getPrice(int index) {
        return getField(index, PRICE);
    }

    int getQuantity(int index) {
        return (int) (getField(index, QUANTITY_AND_SHARE) >> Integer.SIZE);
    }

    int getShare(int index) {
        return (int) getField(index, QUANTITY_AND_SHARE);
    }

    long getOpenInterest(int index) {
        return getField(index, OPEN_INTEREST);
    }

    long getImpliedPrice(int index) {
        return getField(index, IMPLIED_PRICE);
    }

    long getBasis(int index) {
        return getField(index, BASIS);
    }

    /** Returns whether the two trades have the same contract and limit version. */
    boolean hasSameTerms(int index, int otherIndex) {
        return getField(index, CONTRACT_AND_LIMIT_VERSION) == getField(otherIndex, CONTRACT_AND_LIMIT_VERSION);
    }

    /** Returns whether there is a trade at {@code index}, and it is not earlier than the given event. */
    boolean isAtOrAfter(int index, int closedDay, long stamp) {
        return index >= 0
                && (getClosedDay(index) == closedDay ? getStamp(index) >= stamp : getClosedDay(index) > closedDay);
    }

    /** Ignores a repetition. */
    void addTrade(Trade trade) {
        int index = findInsertionIndex(trade);
        if ((index > 0 && compareKeys(index - 1, trade) == 0) || (index == 0 && isFull())) {
            return;
        }
        int offset = insertRow(index);
        fields[offset + CLOSED_DAY] = trade.closedDay;
        fields[offset + STAMP] = trade.stamp;
        fields[offset + CONTRACT_AND_LIMIT_VERSION] = packHalves(trade.contract, trade.limitVersion);
        fields[offset + PRICE] = trade.price;
        fields[offset + QUANTITY_AND_SHARE] = packHalves(trade.quantity, trade.share);
        fields[offset + OPEN_INTEREST] = trade.openInterest;
        fields[offset + IMPLIED_PRICE] = trade.impliedPrice;
        fields[offset + BASIS] = trade.basis;
        totalShare += trade.share;
        while (totalShare - getShare(0) >= retainedShare) {
            totalShare -= getShare(0);
            startOffset += FIELD_COUNT;
            tradeCount--;
        }
    }

    /** Copies the trade at {@code index} into {@code target}. */
    void copyTrade(int index, Trade target) {
        target.closedDay = getClosedDay(index);
        target.stamp = getStamp(index);
        target.contract = getContract(index);
        target.limitVersion = getLimitVersion(index);
        target.price = getPrice(index);
        target.quantity = getQuantity(index);
        target.share = getShare(index);
        target.openInterest = getOpenInterest(index);
        target.impliedPrice = getImpliedPrice(index);
        target.basis = getBasis(index);
    }

    void clear() {
        tradeCount = 0;
        totalShare = 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradeCount);
        for (int offset = 0; offset < tradeCount * FIELD_COUNT; offset++) {
            output.writeLong(fields[startOffset + offset]);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        clear();
        Snapshots.readEach(input, () -> {
            int offset = insertRow(tradeCount);
            for (int field = 0; field < FIELD_COUNT; field++) {
                fields[offset + field] = input.readLong();
            }
            totalShare += getShare(tradeCount - 1);
        });
    }

    /** Returns the index of the first trade after {@code trade}. A relay repeats whole windows, so the search is binary. */
    private int findInsertionIndex(Trade trade) {
        if (tradeCount == 0 || compareKeys(tradeCount - 1, trade) <= 0) {
            return tradeCount;
        }
        int low = 0;
        for (int high = tradeCount - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (compareKeys(middle, trade) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private int compareKeys(int index, Trade trade) {
        if (getClosedDay(index) != trade.closedDay) {
            return Integer.compare(getClosedDay(index), trade.closedDay);
        }
        return getStamp(index) != trade.stamp
                ? Long.compare(getStamp(index), trade.stamp)
                : Integer.compare(getContract(index), trade.contract);
    }

    /** Returns the offset of a new row at {@code index}. */
    private int insertRow(int index) {
        int length = tradeCount++ * FIELD_COUNT;
        if (startOffset + length == fields.length) {
            long[] target = startOffset > length ? fields : new long[2 * (fields.length + FIELD_COUNT)];
            System.arraycopy(fields, startOffset, target, 0, length);
            fields = target;
            startOffset = 0;
        }
        int offset = startOffset + index * FIELD_COUNT;
        System.arraycopy(fields, offset, fields, offset + FIELD_COUNT, startOffset + length - offset);
        return offset;
    }

    private static long packHalves(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    private long getField(int index, int field) {
        return fields[startOffset + index * FIELD_COUNT + field];
    }
}
