package io.tidemark.workload.generate;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The resting orders of one side of one contract, in price-time priority. A removal only invalidates the order's entry,
 * which is dropped when it reaches the head of its queue.
 */
final class ModelBookSide {
    private record Entry(ModelOrder order, int removalCount) {}

    private final NavigableMap<Long, Queue<Entry>> levels;
    private int orderCount;

    ModelBookSide(boolean buy) {
        levels = buy ? new TreeMap<>(Comparator.reverseOrder()) : new TreeMap<>();
    }

    int getOrderCount() {
        return orderCount;
    }

    /** Returns the order with the highest priority. The side must not be empty. */
    ModelOrder getBestOrder() {
        while (dropRemovedEntries(levels.firstEntry().getValue()).isEmpty()) {
            levels.pollFirstEntry();
        }
        return levels.firstEntry().getValue().element().order();
    }

    void add(ModelOrder order) {
        Queue<Entry> level = levels.computeIfAbsent(order.price, price -> new ArrayDeque<>());
        level.add(new Entry(order, order.removalCount));
        orderCount++;
        if (level.size() > orderCount) {
            dropRemovedEntries(level);
        }
    }

    void remove(ModelOrder order) {
        order.removalCount++;
        orderCount--;
    }

    private static Queue<Entry> dropRemovedEntries(Queue<Entry> level) {
        while (!level.isEmpty()
                && level.element().removalCount() != level.element().order().removalCount) {
            level.remove();
        }
        return level;
    }
}
