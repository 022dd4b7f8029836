package io.tidemark.audit.reserve;

import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.reference.model.MarginMath;
import java.util.Arrays;

/**
 * The <em>unfrozen losses</em> of each account's live closes: what a lot loses against the mark beyond a tenth of its margin and
 * beyond its freeze. Only the margin that the lot releases secures that. Not thread-safe.
 *
 * <p>An account is one {@code long[]}: an entry count, then {@code [side][cents per lot][lots]} in ascending order.
 */
public final class UnfrozenLosses {
    private static final int LOT_LOSS = 1;
    private static final int LOTS = 2;
    private static final int ENTRY_LENGTH = 3;
    private static final int INITIAL_ENTRY_COUNT = 4;

    /** Shared by all accounts that never had an entry. Never written. */
    private static final long[] EMPTY_ROW = new long[1];

    private long[][] rows = new long[0][];

    /** Adds {@code lots}, which may be negative, that close the side {@code isLong} and each have {@code lotLoss} cents. */
    public void addLots(int account, int contract, boolean isLong, long lotLoss, long lots) {
        if (lotLoss == 0 || lots == 0) {
            return;
        }
        long side = toSide(contract, isLong);
        long[] row = getRow(account);
        int offset = findOffset(row, side, lotLoss);
        int end = getEnd(row);
        if (offset == end || row[offset] != side || row[offset + LOT_LOSS] != lotLoss) {
            row = end < row.length ? row : growRow(account);
            System.arraycopy(row, offset, row, offset + ENTRY_LENGTH, end - offset);
            row[0]++;
            row[offset] = side;
            row[offset + LOT_LOSS] = lotLoss;
            row[offset + LOTS] = 0;
        }
        row[offset + LOTS] += lots;
        Invariant.check(row[offset + LOTS] >= 0, "lots with an unfrozen loss are not negative", account, contract);
        if (row[offset + LOTS] == 0) {
            row[0]--;
            System.arraycopy(row, offset + ENTRY_LENGTH, row, offset, getEnd(row) - offset);
        }
    }

    /** Returns an independent store that has the losses of {@code account} as those of account 0. */
    public UnfrozenLosses copyAccount(int account) {
        var copy = new UnfrozenLosses();
        long[] row = getRow(account);
        copy.rows = new long[][] {Arrays.copyOf(row, getEnd(row))};
        return copy;
    }

    public boolean isEmpty(int account) {
        return getRow(account)[0] == 0;
    }

    /** Returns the sum of the account's unfrozen losses in cents. */
    public long sumLosses(int account) {
        long[] row = getRow(account);
        long cents = 0;
        for (int offset = 1; offset < getEnd(row); offset += ENTRY_LENGTH) {
            cents = addProduct(cents, row[offset + LOTS], row[offset + LOT_LOSS]);
        }
        return cents;
    }

    /** Returns the sum of what each lot's loss exceeds its peak margin by. Lower terms reset the peak, and a lower mark does not. */
    public long sumLossesBeyondMargin(int account, PortfolioCalculator portfolio) {
        long[] row = getRow(account);
        long cents = 0;
        for (int offset = 1; offset < getEnd(row); offset += ENTRY_LENGTH) {
            long lotMargin = portfolio.getPeakLotMargin((int) (row[offset] >> 1));
            cents = addProduct(cents, row[offset + LOTS], Math.max(0, row[offset + LOT_LOSS] - lotMargin));
        }
        return cents;
    }

    /** Returns the sum of the losses on one side of a position, with each lot's limited to {@code maxLotLoss}. */
    long sumSideLosses(int account, int contract, boolean isLong, long maxLotLoss) {
        long side = toSide(contract, isLong);
        long[] row = getRow(account);
        long cents = 0;
        for (int offset = findOffset(row, side, 0);
                offset < getEnd(row) && row[offset] == side;
                offset += ENTRY_LENGTH) {
            cents = addProduct(cents, row[offset + LOTS], Math.min(row[offset + LOT_LOSS], maxLotLoss));
        }
        return cents;
    }

    long getMaxLotLoss(int account, int contract, boolean isLong) {
        long side = toSide(contract, isLong);
        long[] row = getRow(account);
        int offset = findOffset(row, side + 1, 0) - ENTRY_LENGTH;
        return offset > 0 && row[offset] == side ? row[offset + LOT_LOSS] : 0;
    }

    private long[] getRow(int account) {
        return account < rows.length ? rows[account] : EMPTY_ROW;
    }

    private long[] growRow(int account) {
        int oldLength = rows.length;
        if (account >= oldLength) {
            rows = Arrays.copyOf(rows, account + 1 + oldLength / 2);
            Arrays.fill(rows, oldLength, rows.length, EMPTY_ROW);
        }
        int entryCount = Math.max(INITIAL_ENTRY_COUNT, 2 * (int) rows[account][0]);
        rows[account] = Arrays.copyOf(rows[account], 1 + entryCount * ENTRY_LENGTH);
        return rows[account];
    }

    /** Returns the offset of the first entry that is not less than {@code side} and {@code lotLoss}. */
    private static int findOffset(long[] row, long side, long lotLoss) {
        int low = 0;
        int high = (int) row[0];
        while (low < high) {
            int middle = (low + high) >>> 1;
            int offset = 1 + middle * ENTRY_LENGTH;
            if (row[offset] < side || (row[offset] == side && row[offset + LOT_LOSS] < lotLoss)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return 1 + low * ENTRY_LENGTH;
    }

    private static int getEnd(long[] row) {
        return 1 + (int) row[0] * ENTRY_LENGTH;
    }

    private static long toSide(int contract, boolean isLong) {
        return 2L * contract + (isLong ? 1 : 0);
    }

    private static long addProduct(long cents, long lots, long lotCents) {
        return cents + Math.min(MarginMath.multiplySaturated(lots, lotCents), Money.MAX_CENTS + 1 - cents);
    }
}
