package io.tidemark.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The bids or the offers of one contract, in price-time priority. Levels sit in a sorted array with the best price last,
 * where most changes happen, so an insertion moves few elements.
 */
final class BookSide {
    private static final int INITIAL_CAPACITY = 16;

    /** The price for bids and the negated price for offers, ascending. */
    private long[] ranks = new long[INITIAL_CAPACITY];

    /** Elements from {@link #levelCount} on are empty levels kept for reuse, or null. */
    private PriceLevel[] levels = new PriceLevel[INITIAL_CAPACITY];

    private int levelCount;

    /** Returns the order with the highest priority, or null if the side is empty. */
    @Nullable
    Order getBestOrder() {
        return levelCount == 0 ? null : levels[levelCount - 1].first;
    }

    void addOrder(Order order) {
        int index = Arrays.binarySearch(ranks, 0, levelCount, getRank(order));
        if (index < 0) {
            index = -index - 1;
            insertLevel(index, getRank(order));
        }
        levels[index].appendOrder(order);
    }

    void removeOrder(Order order) {
        PriceLevel level = Objects.requireNonNull(order.level);
        level.removeOrder(order);
        if (level.first == null) {
            int index = Arrays.binarySearch(ranks, 0, levelCount, getRank(order));
            levelCount--;
            System.arraycopy(ranks, index + 1, ranks, index, levelCount - index);
            System.arraycopy(levels, index + 1, levels, index, levelCount - index);
            levels[levelCount] = level;
        }
    }

    /** Returns the orders in a sequence in which adding them restores their priority. */
    List<Order> listOrders() {
        List<Order> orders = new ArrayList<>();
        for (int index = 0; index < levelCount; index++) {
            for (Order order = levels[index].first; order != null; order = order.next) {
                orders.add(order);
            }
        }
        return orders;
    }

    private void insertLevel(int index, long rank) {
        if (levelCount == ranks.length) {
            ranks = Arrays.copyOf(ranks, 2 * levelCount);
            levels = Arrays.copyOf(levels, 2 * levelCount);
        }
        PriceLevel level = levels[levelCount] != null ? levels[levelCount] : new PriceLevel();
        System.arraycopy(ranks, index, ranks, index + 1, levelCount - index);
        System.arraycopy(levels, index, levels, index + 1, levelCount - index);
        ranks[index] = rank;
        levels[index] = level;
        levelCount++;
    }

    private static long getRank(Order order) {
        return order.isBuy ? order.price : -order.price;
    }
}
