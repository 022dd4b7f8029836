package io.tidemark.gateway.state;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.KeyedHash;
import io.tidemark.reference.exchange.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * A hash table of lots by account, contract and side, in one array with linear probing. A lookup or a new position
 * touches one row and allocates nothing. The rows of an account form a list. A row without lots stays until the table
 * is full.
 */
public final class PositionTable {
    static final int NO_ROW = -1;

    private static final int KEY = 0;
    private static final int UNRESERVED_LOTS = 1;
    private static final int HELD_LOTS = 2;
    private static final int NEXT_ROW_OF_ACCOUNT = 3;
    private static final int ROW_LENGTH = 4;

    private static final long NO_KEY = 0;
    private static final int MIN_CAPACITY = 16;
    private static final int SPARE_ROWS_PER_ACCOUNT = 4;

    private final AccountStates accounts;

    /** A row is identified by the index of its first element. */
    private long[] rows;

    private int rowCount;

    PositionTable(AccountStates accounts, int initialRowCount) {
        this.accounts = accounts;
        rows = allocateRows(initialRowCount
                + SPARE_ROWS_PER_ACCOUNT * accounts.getAccounts().size());
        clearAccountLists();
    }

    /** Never returns {@link #NO_KEY} for a valid account. */
    public static long toKey(int account, int contract, boolean isLong) {
        return (account + 1L) << Integer.SIZE | (long) contract << 1 | (isLong ? 1 : 0);
    }

    long getUnreservedLots(long key) {
        return rows[findRow(key) + UNRESERVED_LOTS];
    }

    /** Adds to the lots that the account holds, and to the part of them that no closing order has reserved. */
    void addLots(long key, long heldLots, long unreservedLots) {
        int row = findRow(key);
        if (rows[row + KEY] == NO_KEY) {
            row = insertRow(key);
        }
        long heldTotal = Math.addExact(rows[row + HELD_LOTS], heldLots);
        long unreservedTotal = rows[row + UNRESERVED_LOTS] + unreservedLots;
        Invariant.check(
                unreservedTotal >= 0 && unreservedTotal <= heldTotal,
                "the unreserved lots of an account in a contract are between 0 and its held lots",
                toAccount(key),
                toContract(key));
        rows[row + HELD_LOTS] = heldTotal;
        rows[row + UNRESERVED_LOTS] = unreservedTotal;
    }

    /** Adds lots that are held and unreserved. */
    void addPosition(long key, long lots) {
        if (lots > 0) {
            addLots(key, lots, lots);
        }
    }

    void copyHeldLots(AccountState account, PositionStore target) {
        for (int row = account.firstPositionRow; row != NO_ROW; row = getNextRowOfAccount(row)) {
            long key = rows[row + KEY];
            target.addLots(account.index, toContract(key), (key & 1) != 0, rows[row + HELD_LOTS]);
        }
    }

    /** Writes the keys and held lots in key order, so the bytes do not depend on the table's history. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(countRowsWithLots());
        long[] keys = new long[MIN_CAPACITY];
        for (AccountState account : accounts.getAccounts()) {
            int keyCount = 0;
            for (int row = account.firstPositionRow; row != NO_ROW; row = getNextRowOfAccount(row)) {
                if (rows[row + HELD_LOTS] > 0) {
                    keys = keyCount < keys.length ? keys : Arrays.copyOf(keys, 2 * keyCount);
                    keys[keyCount++] = rows[row + KEY];
                }
            }
            Arrays.sort(keys, 0, keyCount);
            for (int index = 0; index < keyCount; index++) {
                output.writeLong(keys[index]);
                output.writeLong(rows[findRow(keys[index]) + HELD_LOTS]);
            }
        }
    }

    /** Returns a table in which all lots are unreserved. */
    static PositionTable readSnapshot(DataInput input, AccountStates accounts) throws IOException {
        int rowCount = input.readInt();
        PositionTable table = new PositionTable(accounts, rowCount);
        for (int index = 0; index < rowCount; index++) {
            table.addPosition(input.readLong(), input.readLong());
        }
        return table;
    }

    /** For {@code Prefetcher}: reads where the search for each key starts, and returns a meaningless sum. */
    long loadRows(long[] keys, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int row = toFirstRow(keys[index]);
            sum += rows[row + KEY] + rows[toNextRow(row) + KEY];
        }
        return sum;
    }

    /** Returns the row of {@code key}, or else the free row at which the search ends. A free row holds zeros. */
    private int findRow(long key) {
        int row = toFirstRow(key);
        while (rows[row + KEY] != key && rows[row + KEY] != NO_KEY) {
            row = toNextRow(row);
        }
        return row;
    }

    private int insertRow(long key) {
        if (rowCount == rows.length / ROW_LENGTH * 3 / 4) {
            rebuildTable();
        }
        int row = findRow(key);
        AccountState account = accounts.getAccount(toAccount(key));
        rows[row + KEY] = key;
        rows[row + NEXT_ROW_OF_ACCOUNT] = account.firstPositionRow;
        account.firstPositionRow = row;
        rowCount++;
        return row;
    }

    /** Drops the rows without lots, and leaves the table at most half full. */
    private void rebuildTable() {
        long[] oldRows = rows;
        rows = allocateRows(Math.max(countRowsWithLots(), oldRows.length / ROW_LENGTH / 2));
        rowCount = 0;
        clearAccountLists();
        for (int row = 0; row < oldRows.length; row += ROW_LENGTH) {
            if (oldRows[row + HELD_LOTS] > 0) {
                addLots(oldRows[row + KEY], oldRows[row + HELD_LOTS], oldRows[row + UNRESERVED_LOTS]);
            }
        }
    }

    private int countRowsWithLots() {
        int count = 0;
        for (int row = 0; row < rows.length; row += ROW_LENGTH) {
            count += rows[row + HELD_LOTS] > 0 ? 1 : 0;
        }
        return count;
    }

    private int getNextRowOfAccount(int row) {
        return (int) rows[row + NEXT_ROW_OF_ACCOUNT];
    }

    private void clearAccountLists() {
        accounts.getAccounts().forEach(account -> account.firstPositionRow = NO_ROW);
    }

    /** Scales the high bits of the hash to the array, so that a rebuild writes the rows almost in sequence. */
    private int toFirstRow(long key) {
        long hash = KeyedHash.mixValue(key) >>> Integer.SIZE;
        return (int) ((hash * rows.length) >>> Integer.SIZE) & -ROW_LENGTH;
    }

    private int toNextRow(int row) {
        return (row + ROW_LENGTH) & (rows.length - 1);
    }

    private static long[] allocateRows(int rowCount) {
        int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, 2 * rowCount));
        return new long[Math.multiplyExact(capacity, ROW_LENGTH)];
    }

    private static int toAccount(long key) {
        return (int) (key >>> Integer.SIZE) - 1;
    }

    private static int toContract(long key) {
        return (int) key >>> 1;
    }
}
