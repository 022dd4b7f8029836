package io.tidemark.replication.channel.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrainRateTest {
    private final DrainRate rate = new DrainRate();
    private long nowNs;

    @Test
    void rateIsKnownSoonAfterTheStart() {
        drainQueue(100, 100);
        assertThat(getAmountPerMs()).isBetween(98L, 102L);
    }

    @Test
    void rateIsKnownSoonAfterAnIdlePeriod() {
        drainQueue(1000, 2000);
        nowNs += MILLISECONDS.toNanos(60_000);
        drainQueue(100, 100);
        assertThat(getAmountPerMs()).isBetween(98L, 102L);
    }

    @Test
    void progressAfterAStallIsSpreadOverTheStall() {
        drainQueue(100, 2000);
        nowNs += MILLISECONDS.toNanos(1000);
        rate.recordProgress(100_000, nowNs);
        assertThat(getAmountPerMs()).isBetween(98L, 102L);
    }

    private void drainQueue(long amountPerMs, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            rate.recordProgress(amountPerMs, nowNs);
        }
    }

    private long getAmountPerMs() {
        return rate.computeQueueLength(MILLISECONDS.toNanos(1));
    }
}
