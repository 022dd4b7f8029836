package io.tidemark.engine;

import java.util.Arrays;
import java.util.List;

/**
 * The bids or the offers of one contract, in price-time priority. Levels sit in a sorted array with the best price last,
 * where most changes happen, so an insertion moves few elements.
 */
final class BookSide {
    private static final int INITIAL_CAPACITY = 16;

    private final int sideIndex;

    /** The price for bids and the negated price for offers, ascending. */
    private long[] ranks = new long[INITIAL_CAPACITY];

    /** Elements from {@link #levelCount} on are empty levels kept for reuse, or null. */
    private PriceLevel[] levels = new PriceLevel[INITIAL_CAPACITY];

    private int levelCount;

    /** A copy of the last rank, so that an order that does not cross the book reads no array. */
    private long bestRank = Long.MIN_VALUE;

    BookSide(int sideIndex) {
        this.sideIndex = sideIndex;
    }

    static long toRank(boolean isBuy, long price) {
        return isBuy ? price : -price;
    }

    long getBestRank() {
        return bestRank;
    }

    /** Returns the slot of the order with the highest priority, or {@code NO_SLOT} if no order has at least {@code minRank}. */
    int findBestSlot(long minRank) {
        return bestRank >= minRank && levelCount > 0 ? levels[levelCount - 1].firstSlot : OrderPool.NO_SLOT;
    }

    /** Returns the level at the price of {@code order}. If it is new, the caller must append the order. */
    PriceLevel getOrAddLevel(Order order) {
        int index = searchLevel(order);
        if (index < 0) {
            index = -index - 1;
            insertLevel(index, order);
        }
        return levels[index];
    }

    /** Removes the level at the price of {@code order}, which has left it empty. */
    void removeLevel(Order order) {
        int index = searchLevel(order);
        PriceLevel level = levels[index];
        levelCount--;
        System.arraycopy(ranks, index + 1, ranks, index, levelCount - index);
        System.arraycopy(levels, index + 1, levels, index, levelCount - index);
        levels[levelCount] = level;
        bestRank = levelCount == 0 ? Long.MIN_VALUE : ranks[levelCount - 1];
    }

    List<PriceLevel> listLevels() {
        return Arrays.asList(levels).subList(0, levelCount);
    }

    private void insertLevel(int index, Order order) {
        if (levelCount == ranks.length) {
            ranks = Arrays.copyOf(ranks, 2 * levelCount);
            levels = Arrays.copyOf(levels, 2 * levelCount);
        }
        PriceLevel level = levels[levelCount] != null ? levels[levelCount] : new PriceLevel(sideIndex);
        level.price = order.getPrice();
        System.arraycopy(ranks, index, ranks, index + 1, levelCount - index);
        System.arraycopy(levels, index, levels, index + 1, levelCount - index);
        ranks[index] = toRank(order.isBuy(), order.getPrice());
        levels[index] = level;
        levelCount++;
        bestRank = ranks[levelCount - 1];
    }

    private int searchLevel(Order order) {
        return Arrays.binarySearch(ranks, 0, levelCount, toRank(order.isBuy(), order.getPrice()));
    }
}
