package io.tidemark.gateway.state;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.KeyedHash;
import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * The open lots of the live orders, in one flat row for each account and contract with an order. An order stores its row, so a change
 * of its lots needs no lookup. The rows of an account form a list, on whose order no result may depend.
 */
public final class OrderedLots {
    public static final int NO_ROW = 0;

    // The elements of a row. The four counts of lots are indexed by effect and side.
    private static final int KEY = 0;
    private static final int FIRST_LOTS = 1;
    private static final int ORDER_COUNT = 5;
    private static final int NEXT_IN_BUCKET = 6;

    /** The account's previous row in the high half, and its next row in the low half. */
    private static final int ACCOUNT_LINKS = 7;

    private static final int ROW_LENGTH = 8;
    private static final int MIN_ROW_COUNT = 16;

    /** A row is identified by the index of its first element. The links of {@link #NO_ROW} are written, but mean nothing. */
    private long[] rows;

    private int[] buckets;
    private int endRow = ROW_LENGTH;

    /** The free rows form a stack through {@link #NEXT_IN_BUCKET}, because the row that was freed last is the most likely to be in the cache. */
    private int firstFreeRow = NO_ROW;

    OrderedLots(int expectedRowCount) {
        buckets = new int[BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_ROW_COUNT, expectedRowCount))];
        rows = new long[buckets.length * ROW_LENGTH];
    }

    /** Returns {@link #NO_ROW}, which has no lots, if the account has no order in {@code contract}. */
    public int findRow(int account, int contract) {
        long key = toKey(account, contract);
        int row = buckets[toBucket(account, contract)];
        while (row != NO_ROW && rows[row + KEY] != key) {
            row = (int) rows[row + NEXT_IN_BUCKET];
        }
        return row;
    }

    /** Returns the account's next row, or {@link #NO_ROW}. The first is {@link AccountState#firstOrderedRow}. */
    public int getNextRow(int row) {
        return (int) rows[row + ACCOUNT_LINKS];
    }

    public int getContract(int row) {
        return (int) rows[row + KEY];
    }

    /** Returns the lots of the orders that open or close the side {@code isLong}. */
    public long getLots(int row, boolean isOpening, boolean isLong) {
        return rows[toLotsIndex(row, isOpening, isLong)];
    }

    /** Returns the lots of the orders that open or close either side. */
    public long getLots(int row, boolean isOpening) {
        return getLots(row, isOpening, /* isLong= */ true) + getLots(row, isOpening, /* isLong= */ false);
    }

    /** Returns the row for a further order of {@code account} in {@code contract}. */
    int acquireRow(AccountState account, int contract) {
        int row = findRow(account.index, contract);
        if (row == NO_ROW) {
            row = allocateRow();
            rows[row + KEY] = toKey(account.index, contract);
            linkToBucket(row);
            linkRows(account, row, account.firstOrderedRow);
            linkRows(account, NO_ROW, row);
        }
        rows[row + ORDER_COUNT]++;
        return row;
    }

    /** Follows the end of an order of {@code row}. */
    void releaseRow(AccountState account, int row) {
        if (--rows[row + ORDER_COUNT] == 0) {
            Invariant.check(
                    getLots(row, /* isOpening= */ true) + getLots(row, /* isOpening= */ false) == 0,
                    "an account without orders in a contract has no ordered lots there",
                    account.index,
                    getContract(row));
            linkRows(account, (int) (rows[row + ACCOUNT_LINKS] >>> Integer.SIZE), getNextRow(row));
            unlinkFromBucket(row);
            rows[row + NEXT_IN_BUCKET] = firstFreeRow;
            firstFreeRow = row;
        }
    }

    /** Adds {@code lots}, which may be negative. */
    void addLots(AccountState account, int row, boolean isOpening, boolean isLong, int lots) {
        long previousLots = getLots(row, isOpening);
        long sideLots = getLots(row, isOpening, isLong) + lots;
        Invariant.check(sideLots >= 0, "the ordered lots of an account are not negative", account.index, sideLots);
        rows[toLotsIndex(row, isOpening, isLong)] = sideLots;
        account.orderedEntryCount += Long.signum(previousLots + lots) - Long.signum(previousLots);
        account.orderedLots += lots;
    }

    /** For prefetching: returns the row at which the search of {@link #findRow} starts. */
    public int getFirstCandidate(int account, int contract) {
        return buckets[toBucket(account, contract)];
    }

    /** For prefetching: reads both ends of {@code row}, and returns a meaningless sum. */
    public long loadRow(int row) {
        return rows[row + KEY] + rows[row + ACCOUNT_LINKS];
    }

    private int allocateRow() {
        int row = firstFreeRow;
        if (row != NO_ROW) {
            firstFreeRow = (int) rows[row + NEXT_IN_BUCKET];
            return row;
        }
        if (endRow == rows.length) {
            doubleCapacity();
        }
        endRow += ROW_LENGTH;
        return endRow - ROW_LENGTH;
    }

    /** Every row is in use. */
    private void doubleCapacity() {
        rows = Arrays.copyOf(rows, 2 * rows.length);
        buckets = new int[2 * buckets.length];
        for (int row = ROW_LENGTH; row < endRow; row += ROW_LENGTH) {
            linkToBucket(row);
        }
    }

    private void linkRows(AccountState account, int previous, int next) {
        rows[previous + ACCOUNT_LINKS] = (rows[previous + ACCOUNT_LINKS] & (-1L << Integer.SIZE)) | next;
        rows[next + ACCOUNT_LINKS] = (long) previous << Integer.SIZE | getNextRow(next);
        account.firstOrderedRow = previous == NO_ROW ? next : account.firstOrderedRow;
    }

    private void linkToBucket(int row) {
        int bucket = getBucket(row);
        rows[row + NEXT_IN_BUCKET] = buckets[bucket];
        buckets[bucket] = row;
    }

    private void unlinkFromBucket(int row) {
        int bucket = getBucket(row);
        int previous = buckets[bucket];
        if (previous == row) {
            buckets[bucket] = (int) rows[row + NEXT_IN_BUCKET];
            return;
        }
        while (rows[previous + NEXT_IN_BUCKET] != row) {
            previous = (int) rows[previous + NEXT_IN_BUCKET];
        }
        rows[previous + NEXT_IN_BUCKET] = rows[row + NEXT_IN_BUCKET];
    }

    private int getBucket(int row) {
        return toBucket((int) (rows[row + KEY] >>> Integer.SIZE), getContract(row));
    }

    /** An account's buckets are adjacent, so those of a busy account stay in the cache. */
    private int toBucket(int account, int contract) {
        return ((int) KeyedHash.mixValue(account) + contract) & (buckets.length - 1);
    }

    private static long toKey(int account, int contract) {
        return (long) account << Integer.SIZE | contract;
    }

    private static int toLotsIndex(int row, boolean isOpening, boolean isLong) {
        return row + FIRST_LOTS + (isOpening ? 2 : 0) + (isLong ? 1 : 0);
    }
}
