package io.tidemark.margin;

import io.tidemark.reference.model.MarginMath;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Tells for how long a gross margin that was computed at earlier marks still bounds the current one. Not thread-safe. */
public final class MarginGrowth {
    /** A lot margin may grow by its value divided by this. */
    private static final int GROWTH_DIVISOR = 8;

    /** By contract, at most any lot margin since {@link #firstValidVersion}. */
    private long[] lowestMargins = {};

    private long maxLotMargin;
    private long version;
    private long firstValidVersion;

    /** Follows new terms. */
    public void resetMargins(PortfolioCalculator portfolio, int contractCount) {
        lowestMargins = IntStream.range(0, contractCount)
                .mapToLong(portfolio::getLotMargin)
                .toArray();
        maxLotMargin = LongStream.of(lowestMargins).max().orElse(0);
        firstValidVersion = ++version;
    }

    public void onLotMargin(int contract, long cents) {
        version++;
        maxLotMargin = Math.max(maxLotMargin, cents);
        boolean hasOutgrown = cents > addGrowth(lowestMargins[contract]);
        if (hasOutgrown || cents < lowestMargins[contract]) {
            lowestMargins[contract] = cents;
        }
        firstValidVersion = hasOutgrown ? version : firstValidVersion;
    }

    /** Returns a positive number that changes with the lot margins and the terms. */
    public long getVersion() {
        return version;
    }

    /** Returns an upper bound of the gross margin of lots that had {@code grossCents} at {@code valuedVersion}, and of {@code addedLots} more. */
    public long computeBound(long valuedVersion, long grossCents, long addedLots) {
        return valuedVersion < firstValidVersion
                ? MarginMath.capCents(Long.MAX_VALUE)
                : addGrowth(grossCents) + MarginMath.capCents(MarginMath.multiplySaturated(addedLots, maxLotMargin));
    }

    private static long addGrowth(long cents) {
        return cents + cents / GROWTH_DIVISOR;
    }
}
