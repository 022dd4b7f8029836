package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;

/**
 * Tells the catch-up after a stall or a failover, in any group, from an overload. Both saturate the cluster, but a catch-up only
 * admits the requests that were due at the gateway's rate from before the back pressure.
 */
final class LoadBaseline {
    private static final long PERIOD_NS = MILLISECONDS.toNanos(100);

    /** The baseline is the median of this many periods without back pressure, so a stall or the start of a flood does not move it. */
    private static final int SAMPLE_COUNT = 13;

    /** The comparison starts this many periods before the back pressure, to include its cause. It ends after as many without any. */
    private static final int ONSET_PERIOD_COUNT = 6;

    /** An overload fills a queue of 200 ms before any back pressure, so it is further ahead of the baseline than this. */
    private static final long MAX_LEAD_NS = MILLISECONDS.toNanos(150);

    /** The lag behind the baseline estimates how long a cancel waits in its socket. */
    private static final long MAX_LAG_NS = MILLISECONDS.toNanos(600);

    /** The newest {@link #ONSET_PERIOD_COUNT} do not count yet, or a mild overload would be the baseline once it has filled a queue. */
    private final long[] samples = new long[SAMPLE_COUNT + ONSET_PERIOD_COUNT];

    /** The total of the admitted requests at the start of each recent period. */
    private final long[] totalsByPeriod = new long[ONSET_PERIOD_COUNT + 1];

    private int sampleIndex;
    private long period = Long.MIN_VALUE / 2;
    private long backPressurePeriod = Long.MIN_VALUE / 2;
    private long onsetNs;
    private long onsetTotal;
    private long countPerPeriod;
    private boolean isCatchUp;

    /** {@code admittedTotal} counts the gateway's requests. The caller passes it before each admission. */
    void recordTotal(long admittedTotal, long nowNs) {
        long newPeriod = Math.floorDiv(nowNs, PERIOD_NS);
        for (period = Math.max(period, newPeriod - samples.length - 1); period < newPeriod; period++) {
            if (period != backPressurePeriod) {
                sampleIndex = (sampleIndex + 1) % samples.length;
                samples[sampleIndex] = admittedTotal - totalsByPeriod[getIndex(period)];
            }
            totalsByPeriod[getIndex(period + 1)] = admittedTotal;
        }
    }

    /** Notes a command that waits, and returns whether the baseline explains all back pressure since its onset. */
    boolean recordBackPressure(long admittedTotal, long nowNs) {
        if (period - backPressurePeriod > ONSET_PERIOD_COUNT) {
            onsetNs = (period - ONSET_PERIOD_COUNT) * PERIOD_NS;
            onsetTotal = totalsByPeriod[getIndex(period - ONSET_PERIOD_COUNT)];
            long[] sortedSamples = new long[SAMPLE_COUNT];
            Arrays.setAll(sortedSamples, index -> samples[(sampleIndex + 1 + index) % samples.length]);
            Arrays.sort(sortedSamples);
            countPerPeriod = sortedSamples[SAMPLE_COUNT / 2];
            isCatchUp = countPerPeriod > 0;
        }
        backPressurePeriod = period;
        if (isCatchUp) {
            long lagNs = nowNs - onsetNs - (admittedTotal - onsetTotal) * PERIOD_NS / countPerPeriod;
            isCatchUp = -MAX_LEAD_NS < lagNs && lagNs < MAX_LAG_NS;
        }
        return isCatchUp;
    }

    /** Returns the baseline in requests per second during a catch-up, and otherwise 0. */
    long getCatchUpRate() {
        return isCatchUp ? countPerPeriod * SECONDS.toNanos(1) / PERIOD_NS : 0;
    }

    private int getIndex(long recentPeriod) {
        return Math.floorMod(recentPeriod, totalsByPeriod.length);
    }
}
