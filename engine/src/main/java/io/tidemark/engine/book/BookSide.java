package io.tidemark.engine.book;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bids or the offers of one contract, in price-time priority. Levels sit in a sorted array with the best price last,
 * where most changes happen, so an insertion moves few elements. The array has a maximum length, beyond which the worst levels
 * move to a tree.
 */
final class BookSide {
    static final int MAX_ARRAY_LENGTH = 1 << 10;
    private static final int INITIAL_CAPACITY = 16;

    private final int sideIndex;

    /** The price for bids and the negated price for offers, ascending. */
    private long[] ranks = new long[INITIAL_CAPACITY];

    /** Elements from {@link #levelCount} on are empty levels kept for reuse, or null. */
    private PriceLevel[] levels = new PriceLevel[INITIAL_CAPACITY];

    private int levelCount;

    /** A copy of the last rank, so that an order that does not cross the book reads no array. */
    private long bestRank = Long.MIN_VALUE;

    /** By rank, all below those in the array. It is empty if the array is. */
    private final NavigableMap<Long, PriceLevel> deepLevels = new TreeMap<>();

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
        return bestRank >= minRank && levelCount > 0 ? levels[levelCount - 1].firstSlot : BookOrderPool.NO_SLOT;
    }

    /** Returns the level that has {@code depth} better ones, of which the worst has {@code previousRank}, or null. */
    @Nullable
    PriceLevel findLevel(int depth, long previousRank) {
        if (depth < levelCount) {
            return levels[levelCount - 1 - depth];
        }
        Map.Entry<Long, PriceLevel> next = deepLevels.isEmpty() ? null : deepLevels.lowerEntry(previousRank);
        return next == null ? null : next.getValue();
    }

    /** Returns the level at the price of {@code order}. If it is new, the caller must append the order. */
    PriceLevel getOrAddLevel(BookOrder order) {
        if (levelCount == MAX_ARRAY_LENGTH) {
            moveLevelsToTree();
        }
        if (isDeep(order)) {
            PriceLevel level = deepLevels.computeIfAbsent(toRank(order), rank -> new PriceLevel(sideIndex));
            level.price = order.getPrice();
            return level;
        }
        int index = searchLevel(order);
        if (index < 0) {
            index = -index - 1;
            insertLevel(index, order);
        }
        return levels[index];
    }

    /** Removes the level at the price of {@code order}, which has left it empty. */
    void removeLevel(BookOrder order) {
        if (isDeep(order)) {
            deepLevels.remove(toRank(order));
            return;
        }
        int index = searchLevel(order);
        PriceLevel level = levels[index];
        levelCount--;
        System.arraycopy(ranks, index + 1, ranks, index, levelCount - index);
        System.arraycopy(levels, index + 1, levels, index, levelCount - index);
        levels[levelCount] = level;
        if (levelCount == 0) {
            moveLevelsToArray();
        }
        bestRank = levelCount == 0 ? Long.MIN_VALUE : ranks[levelCount - 1];
    }

    List<PriceLevel> listLevels() {
        return Stream.concat(deepLevels.values().stream(), Arrays.stream(levels, 0, levelCount))
                .toList();
    }

    private boolean isDeep(BookOrder order) {
        return !deepLevels.isEmpty() && toRank(order) < ranks[0];
    }

    private void moveLevelsToTree() {
        levelCount = MAX_ARRAY_LENGTH / 2;
        for (int index = 0; index < levelCount; index++) {
            deepLevels.put(ranks[index], levels[index]);
        }
        System.arraycopy(ranks, levelCount, ranks, 0, levelCount);
        System.arraycopy(levels, levelCount, levels, 0, levelCount);
        Arrays.fill(levels, levelCount, MAX_ARRAY_LENGTH, null);
    }

    private void moveLevelsToArray() {
        levelCount = Math.min(deepLevels.size(), MAX_ARRAY_LENGTH / 2);
        for (int index = levelCount - 1; index >= 0; index--) {
            Map.Entry<Long, PriceLevel> best = deepLevels.pollLastEntry();
            ranks[index] = best.getKey();
            levels[index] = best.getValue();
        }
    }

    private static long toRank(BookOrder order) {
        return toRank(order.isBuy(), order.getPrice());
    }

    private void insertLevel(int index, BookOrder order) {
        if (levelCount == ranks.length) {
            ranks = Arrays.copyOf(ranks, 2 * levelCount);
            levels = Arrays.copyOf(levels, 2 * levelCount);
        }
        PriceLevel level = levels[levelCount] != null ? levels[levelCount] : new PriceLevel(sideIndex);
        level.price = order.getPrice();
        System.arraycopy(ranks, index, ranks, index + 1, levelCount - index);
        System.arraycopy(levels, index, levels, index + 1, levelCount - index);
        ranks[index] = toRank(order);
        levels[index] = level;
        levelCount++;
        bestRank = ranks[levelCount - 1];
    }

    private int searchLevel(BookOrder order) {
        return Arrays.binarySearch(ranks, 0, levelCount, toRank(order));
    }
}
