package io.tidemark.protocol.flow;

import java.util.concurrent.TimeUnit;

/**
 * The amount that a queue drains in one period, as a moving average. A window of that size holds one period of work on any hardware.
 * The average changes only with progress, so it keeps its value during a stall.
 */
public final class DrainRate {
    /** The queueing delay of a full window. */
    public static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The average covers this many periods. So a window grows by this part of its size in each round trip. */
    private static final int PERIOD_COUNT = 4;

    private long recentAmount;
    private long period;
    private boolean hasProgress;

    public DrainRate() {}

    /** Assumes {@code amountPerPeriod} at the first progress, however late that is. */
    public DrainRate(long amountPerPeriod) {
        recentAmount = PERIOD_COUNT * amountPerPeriod;
    }

    public void recordProgress(long amount, long nowNs) {
        long newPeriod = Math.floorDiv(nowNs, PERIOD_NS);
        period = hasProgress ? period : newPeriod;
        hasProgress = true;
        // The progress after a long silence is spread over it.
        long spreadAmount = amount * PERIOD_COUNT / Math.max(PERIOD_COUNT, newPeriod - period);
        for (; period < newPeriod && getAmountPerPeriod() > 0; period++) {
            recentAmount -= getAmountPerPeriod();
        }
        period = newPeriod;
        recentAmount += spreadAmount;
    }

    public long getAmountPerPeriod() {
        return recentAmount / PERIOD_COUNT;
    }
}
