package io.tidemark.workload.generate.market;

import io.tidemark.workload.tape.Tape;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The resting orders of one side of one contract, in price-time priority. */
public final class ModelBookSide {
    /** The orders at one price, as a doubly linked list. */
    static final class Level {
        @Nullable
        ModelOrder first;

        @Nullable
        ModelOrder last;
    }

    private final boolean buy;

    /** The prices, negated on the buy side, ascending. There are few, so an empty level stays. */
    private long[] keys = {};

    private Level[] levels = {};
    private int orderCount;

    ModelBookSide(boolean buy) {
        this.buy = buy;
    }

    public int getOrderCount() {
        return orderCount;
    }

    /** Returns the order with the highest priority that trades with an order at {@code limitPrice}, if there is one. */
    @Nullable
    ModelOrder findMatch(long limitPrice) {
        long maxKey = limitPrice == Tape.MARKET_PRICE ? Long.MAX_VALUE : toKey(limitPrice);
        for (int index = 0; index < keys.length && keys[index] <= maxKey; index++) {
            if (levels[index].first != null) {
                return levels[index].first;
            }
        }
        return null;
    }

    void add(ModelOrder order) {
        Level level = getOrAddLevel(toKey(order.price));
        order.level = level;
        order.previous = level.last;
        if (level.last == null) {
            level.first = order;
        } else {
            level.last.next = order;
        }
        level.last = order;
        orderCount++;
    }

    void remove(ModelOrder order) {
        Level level = Objects.requireNonNull(order.level);
        if (order.previous == null) {
            level.first = order.next;
        } else {
            order.previous.next = order.next;
        }
        if (order.next == null) {
            level.last = order.previous;
        } else {
            order.next.previous = order.previous;
        }
        order.previous = null;
        order.next = null;
        orderCount--;
    }

    private Level getOrAddLevel(long key) {
        int index = 0;
        for (long levelKey : keys) {
            index += levelKey < key ? 1 : 0;
        }
        if (index == keys.length || keys[index] != key) {
            keys = Arrays.copyOf(keys, keys.length + 1);
            levels = Arrays.copyOf(levels, keys.length);
            System.arraycopy(keys, index, keys, index + 1, keys.length - 1 - index);
            System.arraycopy(levels, index, levels, index + 1, keys.length - 1 - index);
            keys[index] = key;
            levels[index] = new Level();
        }
        return levels[index];
    }

    private long toKey(long price) {
        return buy ? -price : price;
    }
}
