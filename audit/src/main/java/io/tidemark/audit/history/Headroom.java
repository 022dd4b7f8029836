package io.tidemark.audit.history;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The unused amount of one resource, and the watched amounts that it has covered without interruption. */
final class Headroom {
    private static final Comparator<Watch> BY_AMOUNT =
            Comparator.comparingLong(Watch::amount).thenComparingLong(Watch::number);

    private final NavigableSet<Watch> watches = new TreeSet<>(BY_AMOUNT);
    private long value;
    private long maxWatchedAmount = Long.MIN_VALUE;
    private long watchCount;

    record Watch(Headroom headroom, long amount, long number) {
        /** Ends the watch, and returns whether the headroom has covered {@code amount} since its start. */
        boolean end() {
            boolean isCovered = headroom.watches.remove(this);
            headroom.removeUncoveredWatches();
            return isCovered;
        }
    }

    Headroom(long value) {
        this.value = value;
    }

    long get() {
        return value;
    }

    /** Returns the largest watched amount that is still covered, or {@link Long#MIN_VALUE}. */
    long getMaxWatchedAmount() {
        return maxWatchedAmount;
    }

    void add(long amount) {
        value += amount;
        if (value < maxWatchedAmount) {
            removeUncoveredWatches();
        }
    }

    Watch startWatch(long amount) {
        var watch = new Watch(this, amount, ++watchCount);
        watches.add(watch);
        removeUncoveredWatches();
        return watch;
    }

    private void removeUncoveredWatches() {
        while (!watches.isEmpty() && watches.last().amount() > value) {
            watches.pollLast();
        }
        maxWatchedAmount = watches.isEmpty() ? Long.MIN_VALUE : watches.last().amount();
    }
}
