package io.tidemark.protocol.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** At 100 a millisecond, a period drains 5,000. The average is a quarter lower just after a period has ended. */
class DrainRateTest {
    private final DrainRate rate = new DrainRate();
    private long nowNs;

    @Test
    void windowGrowsWithTheFirstProgress() {
        rate.recordProgress(400, nowNs);
        assertThat(rate.getAmountPerPeriod()).isEqualTo(100);
    }

    @Test
    void steadyRateIsWhatOnePeriodDrains() {
        drainQueue(100, 2_000);
        assertThat(rate.getAmountPerPeriod()).isBetween(3_750L, 5_000L);
    }

    @Test
    void rateBeforeAnIdlePeriodIsForgotten() {
        drainQueue(1_000, 2_000);
        nowNs += MILLISECONDS.toNanos(60_000);
        drainQueue(100, 5);
        assertThat(rate.getAmountPerPeriod()).isEqualTo(100);
    }

    /** A receiver that acknowledges in large steps must not count as faster than it is, or its steps would grow. */
    @Test
    void progressAfterAStallIsSpreadOverTheStall() {
        for (int step = 0; step < 20; step++) {
            nowNs += MILLISECONDS.toNanos(1_000);
            rate.recordProgress(100_000, nowNs);
        }
        assertThat(rate.getAmountPerPeriod()).isBetween(5_000L, 5_100L);
    }

    private void drainQueue(long amountPerMs, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            rate.recordProgress(amountPerMs, nowNs);
        }
    }
}
