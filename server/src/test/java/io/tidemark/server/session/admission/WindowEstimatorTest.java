package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with a commit time and a capacity, whose connection has sent 60 requests a millisecond for 5 s. */
class WindowEstimatorTest {
    private static final int BASE = 512;
    private static final int USUAL_COUNT_PER_MS = 60;

    private final WindowEstimator estimator = new WindowEstimator(/* initialSize= */ 0);
    private final Queue<Long> submitTimesMs = new ArrayDeque<>();
    private long nowMs;
    private long waitingCount;
    private long maxWaitingCount;
    private long maxLatencyMs;
    private long lastLatencyMs;

    /** Whether the queue counts toward the commit time. */
    private boolean isDiskTheLimit = true;

    WindowEstimatorTest() {
        runTraffic(5_000, USUAL_COUNT_PER_MS, /* commitMs= */ 3, /* capacityPerMs= */ 100);
    }

    /** B834. */
    @ParameterizedTest
    @ValueSource(ints = {40, 70, 100, 150})
    void slowCommitsOnlyDelayRequests(int commitMs) {
        runTraffic(30_000, USUAL_COUNT_PER_MS, commitMs, 100);

        assertThat(maxWaitingCount / USUAL_COUNT_PER_MS).isLessThan(400 + commitMs);
        assertThat(waitingCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {105, 150, 500})
    void overloadKeepsTheQueueShort(int offeredCountPerMs) {
        runTraffic(10_000, offeredCountPerMs, 3, 100);

        assertThat(maxLatencyMs).isLessThan(100);
        assertThat(waitingCount).isLessThanOrEqualTo(10_000L * (offeredCountPerMs - 99));
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 30, 50})
    void queueBecomesShortAgainAfterTheCapacityHasFallen(int capacityPerMs) {
        runTraffic(5_000, USUAL_COUNT_PER_MS, 3, capacityPerMs);
        assertThat(maxLatencyMs).isLessThan(600);

        runTraffic(1_000, USUAL_COUNT_PER_MS, 3, capacityPerMs);
        assertThat(maxLatencyMs).isLessThan(120);
    }

    /** B962. */
    @ParameterizedTest
    @ValueSource(ints = {15, 30, 50})
    void lackOfCpuTimeLiftsNoBound(int capacityPerMs) {
        isDiskTheLimit = false;

        runTraffic(5_000, USUAL_COUNT_PER_MS, 3, capacityPerMs);

        assertThat(maxLatencyMs).isLessThanOrEqualTo((BASE + 33L * USUAL_COUNT_PER_MS) / capacityPerMs);
    }

    @Test
    void stallAdmitsOnlyAFewCommitsOfRequests() {
        runTraffic(250, USUAL_COUNT_PER_MS, 3, /* capacityPerMs= */ 0);

        assertThat(submitTimesMs).hasSizeLessThan(BASE + 33 * USUAL_COUNT_PER_MS);
    }

    private void runTraffic(int durationMs, int offeredCountPerMs, int commitMs, int capacityPerMs) {
        maxLatencyMs = 0;
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            for (int count = 0;
                    count < capacityPerMs && !submitTimesMs.isEmpty() && nowMs - submitTimesMs.element() >= commitMs;
                    count++) {
                long latencyMs = nowMs - submitTimesMs.remove();
                lastLatencyMs = latencyMs;
                maxLatencyMs = Math.max(maxLatencyMs, latencyMs);
                estimator.recordAppliedRequests(1, MILLISECONDS.toNanos(latencyMs), MILLISECONDS.toNanos(nowMs));
            }
            waitingCount += offeredCountPerMs;
            for (;
                    waitingCount > 0
                            && submitTimesMs.size()
                                    < BASE
                                            + estimator.computeSize(MILLISECONDS.toNanos(
                                                    isDiskTheLimit ? Math.max(commitMs, lastLatencyMs) : commitMs));
                    waitingCount--) {
                submitTimesMs.add(nowMs);
            }
            maxWaitingCount = Math.max(maxWaitingCount, waitingCount);
        }
    }
}
