package io.tidemark.audit.ideal;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The unused amount of one resource, and the watched amounts that it has covered without interruption. */
public final class Headroom {
    private static final Comparator<Watch> BY_AMOUNT =
            Comparator.<Watch>comparingLong(watch -> watch.amount).thenComparingLong(watch -> watch.number);

    private final NavigableSet<Watch> watches = new TreeSet<>(BY_AMOUNT);
    private long value;
    private long maxWatchedAmount = Long.MIN_VALUE;
    private long watchCount;

    /** The watches whose amount is still an upper bound. Null until there is one, because most resources have none. */
    private @Nullable NavigableSet<Watch> boundWatches;

    final class Watch {
        private final long number = ++watchCount;
        private final LongSupplier exactAmount;
        private long amount;

        private Watch(long amount, LongSupplier exactAmount) {
            this.amount = amount;
            this.exactAmount = exactAmount;
        }

        /** Ends the watch, and returns whether the headroom has covered the exact amount since its start. */
        boolean end() {
            boolean isCovered = watches.remove(this) || (boundWatches != null && boundWatches.remove(this));
            removeUncoveredWatches();
            return isCovered;
        }
    }

    Headroom(long value) {
        this.value = value;
    }

    public long get() {
        return value;
    }

    /** Returns the largest watched amount or upper bound that is still covered, or {@link Long#MIN_VALUE}. */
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
        var watch = new Watch(amount, () -> amount);
        watches.add(watch);
        removeUncoveredWatches();
        return watch;
    }

    /** Like {@link #startWatch}, but calls {@code exactAmount} only if the headroom falls below {@code upperBound}. */
    Watch startBoundWatch(long upperBound, LongSupplier exactAmount) {
        if (boundWatches == null) {
            boundWatches = new TreeSet<>(BY_AMOUNT);
        }
        var watch = new Watch(upperBound, exactAmount);
        boundWatches.add(watch);
        removeUncoveredWatches();
        return watch;
    }

    /** Replaces each upper bound above {@code limit} by its exact amount. */
    void resolveBoundsAbove(long limit) {
        while (boundWatches != null && getMaxAmount(boundWatches) > limit) {
            Watch watch = boundWatches.last();
            boundWatches.remove(watch);
            watch.amount = watch.exactAmount.getAsLong();
            watches.add(watch);
            updateMaxWatchedAmount();
        }
    }

    private void removeUncoveredWatches() {
        resolveBoundsAbove(value);
        while (getMaxAmount(watches) > value) {
            watches.pollLast();
        }
        updateMaxWatchedAmount();
    }

    private void updateMaxWatchedAmount() {
        maxWatchedAmount = Math.max(getMaxAmount(watches), getMaxAmount(boundWatches));
    }

    private static long getMaxAmount(@Nullable NavigableSet<Watch> watches) {
        return watches == null || watches.isEmpty() ? Long.MIN_VALUE : watches.last().amount;
    }
}
