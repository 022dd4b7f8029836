package io.tidemark.replication.channel.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.channel.packet.ChannelConfig;
import org.junit.jupiter.api.Test;

/** The sender appends 400 bytes a millisecond, so the limit of 75 ms is about 30,000 bytes. */
class CongestionMonitorTest {
    private static final int BYTES_PER_MS = 400;

    private final CongestionMonitor monitor =
            new CongestionMonitor(ChannelConfig.DEFAULT.withMinCongestedBytes(4_096), 0);
    private long ackPosition;
    private long endPosition;
    private long nowNs;
    private boolean wasCongested;

    @Test
    void secondStallAtTheEndOfACatchUpIsNoCongestion() {
        runTraffic(2_000, BYTES_PER_MS);
        runTraffic(800, 0);
        while (endPosition - ackPosition > 110_000) {
            runTraffic(1, 2 * BYTES_PER_MS);
        }

        runTraffic(300, 0);
        runTraffic(1_000, 2 * BYTES_PER_MS);

        assertThat(wasCongested).isFalse();
    }

    @Test
    void slowReceiverIsCongestedSoonAfterACompletedCatchUp() {
        runTraffic(2_000, BYTES_PER_MS);
        runTraffic(800, 0);
        runTraffic(2_000, 2 * BYTES_PER_MS);

        runTraffic(500, BYTES_PER_MS / 2);

        assertThat(wasCongested).isTrue();
    }

    /** B961: an average channel of the full size carries 40 bytes a millisecond. */
    @Test
    void thinChannelIsCongestedByASlowReceiverButNotBySlowCommits() {
        assertThat(findThinCongestionMs(/* ackDelayMs= */ 5, /* drainedBytesPerMs= */ 20))
                .isBetween(300, 1_000);
        assertThat(findThinCongestionMs(/* ackDelayMs= */ 250, /* drainedBytesPerMs= */ 80))
                .isEqualTo(-1);
    }

    /** Returns how long after 3 s of prompt acknowledgements the channel is congested, or -1. */
    private static int findThinCongestionMs(int ackDelayMs, int drainedBytesPerMs) {
        var thinMonitor = new CongestionMonitor(ChannelConfig.DEFAULT, 0);
        long thinAckPosition = 0;
        for (int timeMs = 0; timeMs < 13_000; timeMs++) {
            thinAckPosition = timeMs < 3_000
                    ? 40L * timeMs
                    : Math.max(
                            thinAckPosition,
                            Math.min(thinAckPosition + drainedBytesPerMs, 40L * (timeMs - ackDelayMs)));
            thinMonitor.update(thinAckPosition, 40L * (timeMs + 1), MILLISECONDS.toNanos(timeMs));
            if (thinMonitor.isCongested()) {
                return timeMs - 3_000;
            }
        }
        return -1;
    }

    private void runTraffic(int durationMs, int drainedBytesPerMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += MILLISECONDS.toNanos(1);
            endPosition += BYTES_PER_MS;
            ackPosition = Math.min(endPosition, ackPosition + drainedBytesPerMs);
            monitor.update(ackPosition, endPosition, nowNs);
            wasCongested |= monitor.isCongested();
        }
    }
}
