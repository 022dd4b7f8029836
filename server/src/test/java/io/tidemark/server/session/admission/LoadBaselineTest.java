package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The usual load is 10 requests a millisecond. */
class LoadBaselineTest {
    private final LoadBaseline baseline = new LoadBaseline();
    private long admittedTotal;
    private long nowNs = -MILLISECONDS.toNanos(3_050);

    @BeforeEach
    void admitUsualLoad() {
        admitFreely(2_000, 10);
    }

    @Test
    void stallAndFailoverAreACatchUpUntilTheirBacklogIsAdmitted() {
        nowNs += MILLISECONDS.toNanos(200);

        assertThat(admitWithBackPressure(300, 12)).isTrue();
        assertThat(admitWithBackPressure(350, 0)).isTrue();
        assertThat(admitWithBackPressure(2_450, 12)).isTrue();
        assertThat(baseline.getCatchUpRate()).isEqualTo(10_000);
        assertThat(admitWithBackPressure(800, 12)).isFalse();
    }

    @Test
    void floodThatHasFilledAQueueIsNoCatchUpEvenIfNothingPassesAfterwards() {
        admitFreely(400, 15);

        assertThat(admitWithBackPressure(1, 0)).isFalse();
        assertThat(admitWithBackPressure(300, 0)).isFalse();
        assertThat(baseline.getCatchUpRate()).isZero();
    }

    @Test
    void floodThatTakesASecondToFillAQueueIsNoCatchUp() {
        admitFreely(1_000, 14);

        assertThat(admitWithBackPressure(1, 0)).isFalse();
    }

    @Test
    void lostCapacityIsNoCatchUpOnceRequestsWaitForOver600Ms() {
        assertThat(admitWithBackPressure(1_100, 5)).isTrue();
        assertThat(admitWithBackPressure(200, 5)).isFalse();
    }

    @Test
    void idleGatewayHasNoBaseline() {
        nowNs += MILLISECONDS.toNanos(60_000);

        assertThat(admitWithBackPressure(1, 0)).isFalse();
    }

    private void admitFreely(int durationMs, int countPerMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            baseline.recordTotal(admittedTotal, nowNs);
            admittedTotal += countPerMs;
        }
    }

    /** Returns whether the last millisecond counts as a catch-up. */
    private boolean admitWithBackPressure(int durationMs, int countPerMs) {
        boolean isCatchUp = false;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            admitFreely(1, countPerMs);
            isCatchUp = baseline.recordBackPressure(admittedTotal, nowNs);
        }
        return isCatchUp;
    }
}
