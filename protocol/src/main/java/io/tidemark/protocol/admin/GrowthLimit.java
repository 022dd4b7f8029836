package io.tidemark.protocol.admin;

import io.tidemark.protocol.base.InvalidInputException;

/**
 * How much reference data the nodes' heaps allow. The leader logs it with each command, so that all replicas reject alike.
 *
 * @param maxSize of all reference data, as {@link #computeSize} counts it
 * @param maxRowCount of one command, whose rows every replica holds until it has all of them
 */
public record GrowthLimit(long maxSize, long maxRowCount) {
    public static final GrowthLimit UNLIMITED = new GrowthLimit(Long.MAX_VALUE, Long.MAX_VALUE);

    /** The size of a member, product, contract or spread. Every replica has state for each, whereas few have an account's. */
    public static final int OTHER_ROW_SIZE = 16;

    /** Returns the size of reference data, in accounts. */
    public static long computeSize(long accountCount, long otherRowCount) {
        return accountCount + OTHER_ROW_SIZE * otherRowCount;
    }

    /** Throws an {@link InvalidInputException} if {@code command} adds more than fits beside reference data of {@code currentSize}. */
    public void checkCommand(Command command, long currentSize) {
        if (command instanceof Command.AddAccounts addition) {
            checkRows(addition.accounts().size(), 1, currentSize);
        } else if (command instanceof Command.AddListings listings) {
            int rowCount = listings.products().size()
                    + listings.contracts().size()
                    + listings.spreads().size();
            checkRows(rowCount, OTHER_ROW_SIZE, currentSize);
        } else if (command instanceof Command.AddMember) {
            checkRows(1, OTHER_ROW_SIZE, currentSize);
        }
    }

    private void checkRows(int rowCount, int rowSize, long currentSize) {
        long freeRowCount = Math.max(0, maxSize - currentSize) / rowSize;
        if (rowCount > freeRowCount) {
            throw new InvalidInputException("the command adds " + rowCount + " rows, but the nodes' heap has room for "
                    + freeRowCount + " more; restart each node with a larger -Xmx");
        }
        if (rowCount > maxRowCount) {
            throw new InvalidInputException("the command adds " + rowCount + " rows, but the nodes' heap has room for "
                    + maxRowCount + " at a time; split it");
        }
    }
}
