package io.tidemark.reference.exchange;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.codec.VarLongCodec;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * Long and short lots by account and contract, and each account's cost. Not thread-safe.
 *
 * <p>An account is one {@code long[]}, which is reallocated only when it holds more contracts than ever before:
 *
 * <pre>[entry count][cost] [contract][long lots][short lots] [contract][long lots][short lots] ...</pre>
 *
 * Entries are sorted by contract, and an entry without lots is removed. Any non-negative account index may be used.
 *
 * <p>The <em>cost</em> is the value bought less the value sold, in units of 10<sup>-4</sup>, with carried lots counted
 * at the settlement price. Profit is the value of the net positions at the marks, less the cost.
 */
public final class PositionStore {
    private static final int VERSION = 1;
    private static final int END_OF_ACCOUNTS = -1;

    private static final int ENTRY_COUNT = 0;
    private static final int COST = 1;
    private static final int HEADER_LENGTH = 2;
    private static final int LONG_LOTS = 1;
    private static final int SHORT_LOTS = 2;
    private static final int ENTRY_LENGTH = 3;

    /** Shared by all accounts that never had a position. Never written. */
    private static final long[] EMPTY_ROW = new long[HEADER_LENGTH];

    private long[][] rows = new long[0][];

    public long getLots(int account, int contract, boolean longSide) {
        long[] row = getRow(account);
        int entry = findEntry(row, contract);
        return entry < 0 ? 0 : row[toOffset(entry) + (longSide ? LONG_LOTS : SHORT_LOTS)];
    }

    /** Adds {@code lots}, which may be negative, to one side without changing the cost. */
    public void addLots(int account, int contract, boolean longSide, long lots) {
        if (lots == 0) {
            return;
        }
        long[] row = getRow(account);
        int entry = findEntry(row, contract);
        if (entry < 0) {
            entry = ~entry;
            row = insertEntry(account, entry, contract);
        }
        int offset = toOffset(entry);
        int sideOffset = offset + (longSide ? LONG_LOTS : SHORT_LOTS);
        row[sideOffset] = Math.addExact(row[sideOffset], lots);
        Invariant.check(row[sideOffset] >= 0, "lots of an account in a contract are not negative", account, contract);
        if (row[offset + LONG_LOTS] == 0 && row[offset + SHORT_LOTS] == 0) {
            int end = toOffset((int) --row[ENTRY_COUNT]);
            System.arraycopy(row, offset + ENTRY_LENGTH, row, offset, end - offset);
        }
    }

    /** Replaces the lots of both sides without changing the cost. */
    public void setLots(int account, int contract, long longLots, long shortLots) {
        addLots(account, contract, /* longSide= */ true, longLots - getLots(account, contract, /* longSide= */ true));
        addLots(
                account,
                contract,
                /* longSide= */ false,
                shortLots - getLots(account, contract, /* longSide= */ false));
    }

    /** Removes all lots of the account without changing the cost. */
    public void clearLots(int account) {
        if (getEntryCount(account) > 0) {
            rows[account][ENTRY_COUNT] = 0;
        }
    }

    /** Returns whether {@code account} has the same lots in {@code other}. */
    public boolean hasEqualLots(PositionStore other, int account) {
        int end = toOffset(getEntryCount(account));
        int otherEnd = toOffset(other.getEntryCount(account));
        return Arrays.equals(getRow(account), HEADER_LENGTH, end, other.getRow(account), HEADER_LENGTH, otherEnd);
    }

    /** Replaces the lots and the cost of {@code account} by those of {@code sourceAccount} in {@code source}. */
    public void copyAccount(PositionStore source, int sourceAccount, int account) {
        copyRow(source.getRow(sourceAccount), account);
    }

    /** Replaces the lots and the cost of {@code account} by those of a {@linkplain #getRow row}. */
    public void copyRow(long[] source, int account) {
        int entryCount = getEntryCount(source);
        System.arraycopy(source, 0, reserveEntries(account, entryCount + 1), 0, toOffset(entryCount));
    }

    /** Returns whether the account has both long and short lots, in any contracts. */
    public boolean holdsBothSides(int account) {
        boolean hasLongLots = false;
        boolean hasShortLots = false;
        for (int entry = 0; entry < getEntryCount(account) && !(hasLongLots && hasShortLots); entry++) {
            hasLongLots |= getEntryLongLots(account, entry) > 0;
            hasShortLots |= getEntryShortLots(account, entry) > 0;
        }
        return hasLongLots && hasShortLots;
    }

    /** Receives the lots of one side of a position. */
    @FunctionalInterface
    public interface SideVisitor {
        void visitSide(int contract, boolean isLong, long lots);
    }

    /** Passes each side with lots in an expired contract to {@code visitor}, which may remove those lots. */
    public void visitExpiredSides(ReferenceData referenceData, int account, SideVisitor visitor) {
        for (int entry = getEntryCount(account) - 1; entry >= 0; entry--) {
            int contract = getEntryContract(account, entry);
            long longLots = getEntryLongLots(account, entry);
            long shortLots = getEntryShortLots(account, entry);
            if (longLots > 0 && referenceData.isExpired(contract)) {
                visitor.visitSide(contract, /* isLong= */ true, longLots);
            }
            if (shortLots > 0 && referenceData.isExpired(contract)) {
                visitor.visitSide(contract, /* isLong= */ false, shortLots);
            }
        }
    }

    /**
     * Applies one side of a trade to the lots and the cost.
     *
     * @param lotValue {@link ReferenceData#computeLotValue} at the fill price
     */
    public void applyFill(int account, int contract, boolean buy, boolean opening, long lots, long lotValue) {
        addLots(account, contract, buy == opening, opening ? lots : -lots);
        setCost(account, Math.addExact(getCost(account), Math.multiplyExact(buy ? lots : -lots, lotValue)));
    }

    public long getCost(int account) {
        return getRow(account)[COST];
    }

    /** Sets the cost. Settlement sets it to {@code PortfolioCalculator.computeValue}, which makes the profit zero. */
    public void setCost(int account, long cost) {
        if (cost != getCost(account)) {
            reserveEntries(account, 1)[COST] = cost;
        }
    }

    /** Returns the number of contracts in which the account has lots. They are entries 0 and up, in contract order. */
    public int getEntryCount(int account) {
        return getEntryCount(getRow(account));
    }

    public static int getEntryCount(long[] row) {
        return (int) row[ENTRY_COUNT];
    }

    /** Returns the entry of {@code contract}, or a negative value. */
    public int findEntry(int account, int contract) {
        return findEntry(getRow(account), contract);
    }

    public int getEntryContract(int account, int entry) {
        return getEntryContract(rows[account], entry);
    }

    public static int getEntryContract(long[] row, int entry) {
        return (int) row[toOffset(entry)];
    }

    public long getEntryLongLots(int account, int entry) {
        return getEntryLongLots(rows[account], entry);
    }

    public static long getEntryLongLots(long[] row, int entry) {
        return row[toOffset(entry) + LONG_LOTS];
    }

    public long getEntryShortLots(int account, int entry) {
        return getEntryShortLots(rows[account], entry);
    }

    public static long getEntryShortLots(long[] row, int entry) {
        return row[toOffset(entry) + SHORT_LOTS];
    }

    /** Makes room for {@code entryCount} contracts, so that the account allocates nothing until it has more. */
    public void reserveCapacity(int account, int entryCount) {
        reserveEntries(account, entryCount);
    }

    /** For prefetching: reads the reference to the account's row, and returns a meaningless value. */
    public int loadReference(int account) {
        return getRow(account) == EMPTY_ROW ? 1 : 0;
    }

    /** For prefetching: reads the account's first twelve entries, and returns a meaningless sum. */
    public long loadFirstEntries(int account) {
        long[] row = getRow(account);
        int last = toOffset((int) row[ENTRY_COUNT]) - 1;
        return row[Math.min(8, last)]
                + row[Math.min(16, last)]
                + row[Math.min(24, last)]
                + row[Math.min(32, last)]
                + row[Math.min(40, last)];
    }

    /** For prefetching: reads the last entry, and that of {@code contract} if the account holds every contract. Returns a meaningless sum. */
    public long loadEntry(int account, int contract) {
        long[] row = getRow(account);
        int last = toOffset((int) row[ENTRY_COUNT]) - 1;
        return row[last] + row[Math.min(toOffset(contract), last)];
    }

    /** Writes the versioned binary form. Equal contents give equal bytes, whatever their history. */
    public void writeTo(DataOutput output) throws IOException {
        output.writeByte(VERSION);
        var codec = new VarLongCodec();
        for (int account = 0; account < rows.length; account++) {
            if (getEntryCount(account) > 0 || getCost(account) != 0) {
                output.writeInt(account);
                codec.writeLongs(output, rows[account], toOffset(getEntryCount(account)));
            }
        }
        output.writeInt(END_OF_ACCOUNTS);
    }

    public static PositionStore readFrom(DataInput input) throws IOException {
        Snapshots.checkVersion(input, "position store", VERSION);
        PositionStore store = new PositionStore();
        var codec = new VarLongCodec();
        int maxLength = toOffset(Bounds.MAX_CONTRACT_COUNT);
        for (int account = input.readInt(); account != END_OF_ACCOUNTS; account = input.readInt()) {
            store.setRow(account, codec.readLongs(input, maxLength));
        }
        return store;
    }

    /** Returns the account's row, grown if necessary to hold {@code entryCount} entries. */
    long[] reserveEntries(int account, int entryCount) {
        long[] row = getRow(account);
        if (row.length < toOffset(entryCount)) {
            row = Arrays.copyOf(row, toOffset(entryCount + (int) row[ENTRY_COUNT] / 2));
            setRow(account, row);
        }
        return row;
    }

    private long[] insertEntry(int account, int entry, int contract) {
        long[] row = reserveEntries(account, getEntryCount(account) + 1);
        int offset = toOffset(entry);
        int end = toOffset((int) row[ENTRY_COUNT]++);
        System.arraycopy(row, offset, row, offset + ENTRY_LENGTH, end - offset);
        row[offset] = contract;
        row[offset + LONG_LOTS] = 0;
        row[offset + SHORT_LOTS] = 0;
        return row;
    }

    /** Returns the account's row, which a loop reads faster through the static accessors. It is valid until the account changes. */
    public long[] getRow(int account) {
        return account < rows.length ? rows[account] : EMPTY_ROW;
    }

    private void setRow(int account, long[] row) {
        int oldLength = rows.length;
        if (account >= oldLength) {
            rows = Arrays.copyOf(rows, account + 1 + oldLength / 2);
            Arrays.fill(rows, oldLength, rows.length, EMPTY_ROW);
        }
        rows[account] = row;
    }

    /** Returns the entry of {@code contract}, or the bitwise complement of its insertion index. */
    private static int findEntry(long[] row, int contract) {
        int count = (int) row[ENTRY_COUNT];
        // The contracts are distinct and ascending, so only the contracts that a row lacks make the index uncertain.
        int high = Math.min(count, Math.max(0, contract) + 1);
        int low =
                count == 0 ? 0 : (int) Math.max(0, Math.min(count, count - 1 - (row[toOffset(count - 1)] - contract)));
        while (low < high) {
            int middle = (low + high) >>> 1;
            long candidate = row[toOffset(middle)];
            if (candidate == contract) {
                return middle;
            } else if (candidate < contract) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return ~low;
    }

    private static int toOffset(int entry) {
        return HEADER_LENGTH + entry * ENTRY_LENGTH;
    }
}
