package io.tidemark.workload.generate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The resting orders of one side of one contract, in price-time priority. */
final class ModelBookSide {
    /** The orders at one price. A removal clears the order's slot, so that finding the first reads no removed order. */
    static final class Level {
        final List<@Nullable ModelOrder> slots = new ArrayList<>();
        long discardedCount;
        int headIndex;

        @Nullable
        ModelOrder findFirstOrder() {
            skipEmptySlots();
            return slots.isEmpty() ? null : slots.get(headIndex);
        }

        void skipEmptySlots() {
            while (headIndex < slots.size() && slots.get(headIndex) == null) {
                headIndex++;
            }
            if (headIndex > slots.size() / 2) {
                slots.subList(0, headIndex).clear();
                discardedCount += headIndex;
                headIndex = 0;
            }
        }
    }

    private final NavigableMap<Long, Level> levels;
    private int orderCount;

    ModelBookSide(boolean buy) {
        levels = buy ? new TreeMap<>(Comparator.reverseOrder()) : new TreeMap<>();
    }

    int getOrderCount() {
        return orderCount;
    }

    /** Returns the order with the highest priority. The side must not be empty. */
    ModelOrder getBestOrder() {
        while (true) {
            ModelOrder order = levels.firstEntry().getValue().findFirstOrder();
            if (order != null) {
                return order;
            }
            levels.pollFirstEntry();
        }
    }

    void add(ModelOrder order) {
        Level level = levels.computeIfAbsent(order.price, price -> new Level());
        if (level.slots.size() > orderCount) {
            level.skipEmptySlots();
        }
        order.level = level;
        order.queuePosition = level.discardedCount + level.slots.size();
        level.slots.add(order);
        orderCount++;
    }

    void remove(ModelOrder order) {
        Level level = Objects.requireNonNull(order.level);
        level.slots.set((int) (order.queuePosition - level.discardedCount), null);
        orderCount--;
    }
}
