package io.tidemark.workload.generate;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The resting orders of one side of one contract, in price-time priority. */
final class ModelBookSide {
    private final NavigableMap<Long, Set<ModelOrder>> levels;
    private int orderCount;

    ModelBookSide(boolean buy) {
        levels = buy ? new TreeMap<>(Comparator.reverseOrder()) : new TreeMap<>();
    }

    int getOrderCount() {
        return orderCount;
    }

    /** Returns the order with the highest priority. The side must not be empty. */
    ModelOrder getBestOrder() {
        return levels.firstEntry().getValue().iterator().next();
    }

    void add(ModelOrder order) {
        levels.computeIfAbsent(order.price, price -> new LinkedHashSet<>()).add(order);
        orderCount++;
    }

    void remove(ModelOrder order) {
        Set<ModelOrder> level = Objects.requireNonNull(levels.get(order.price));
        level.remove(order);
        orderCount--;
        if (level.isEmpty()) {
            levels.remove(order.price);
        }
    }
}
