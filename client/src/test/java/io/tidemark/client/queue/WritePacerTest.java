package io.tidemark.client.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacerTest {
    private static final long ONE_SECOND_NS = 1_000_000_000;

    private final WritePacer pacer = new WritePacer(0);

    @ParameterizedTest
    @CsvSource({"400000, 10000", "2000000, 2000", "40000000, 2000", "200000000, 1000"})
    void writeRateFollowsTheAnswerTime(long responseTimeNs, int expectedWritesPerSecond) {
        pacer.onWrite(1, 0);
        pacer.onApplied(2, responseTimeNs);

        assertThat(countWrites(ONE_SECOND_NS)).isBetween(expectedWritesPerSecond, expectedWritesPerSecond + 4);
    }

    @Test
    void shortBurstDoesNotWait() {
        assertThat(countWrites(10_000)).isEqualTo(4);
    }

    private int countWrites(long durationNs) {
        int writeCount = 0;
        for (long nowNs = ONE_SECOND_NS; nowNs < ONE_SECOND_NS + durationNs; nowNs += 1_000) {
            if (pacer.isWriteDue(nowNs)) {
                pacer.onWrite(2, nowNs);
                writeCount++;
            }
        }
        return writeCount;
    }
}
