package io.tidemark.audit.history;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The unused amount of one resource, and its minimum over any period during which it is watched. */
final class Headroom {
    private long value;
    private long changeCount;
    private int watchCount;

    /** Values by change number, without those that a later value undercuts. They therefore increase. */
    private final NavigableMap<Long, Long> suffixMinima = new TreeMap<>();

    Headroom(long value) {
        this.value = value;
    }

    long get() {
        return value;
    }

    boolean isWatched() {
        return watchCount > 0;
    }

    void add(long amount) {
        value += amount;
        if (isWatched()) {
            while (!suffixMinima.isEmpty() && suffixMinima.lastEntry().getValue() >= value) {
                suffixMinima.pollLastEntry();
            }
            suffixMinima.put(++changeCount, value);
        }
    }

    /** Starts a period, and returns the argument for the {@link #endWatch} that ends it. */
    long startWatch() {
        watchCount++;
        add(0);
        return changeCount;
    }

    /** Returns the lowest value of the period. */
    long endWatch(long start) {
        long minimum = suffixMinima.ceilingEntry(start).getValue();
        if (--watchCount == 0) {
            suffixMinima.clear();
        }
        return minimum;
    }
}
