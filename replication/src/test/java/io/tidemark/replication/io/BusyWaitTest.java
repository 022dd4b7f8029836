package io.tidemark.replication.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyWaitTest {
    private static final long POLL_NS = 10_000;
    private static final long SHORT_WAIT_NS = 100_000;
    private static final long LONG_WAIT_NS = 50_000_000;

    private long nowNs;
    private long workTimeNs;

    @Test
    void pollsOnlyWhileWaitsAreShort() {
        BusyWait busyWait = createBusyWait(true);

        assertThat(measurePollTimeNs(busyWait, SHORT_WAIT_NS, 1)).isZero();
        assertThat(measurePollTimeNs(busyWait, SHORT_WAIT_NS, 30)).isEqualTo(SHORT_WAIT_NS);
        assertThat(measurePollTimeNs(busyWait, LONG_WAIT_NS, 1)).isEqualTo(500_000);
        assertThat(measurePollTimeNs(busyWait, LONG_WAIT_NS, 1)).isZero();
    }

    @Test
    void disabledInstanceNeverPolls() {
        assertThat(measurePollTimeNs(createBusyWait(false), SHORT_WAIT_NS, 30)).isZero();
    }

    private BusyWait createBusyWait(boolean isEnabled) {
        return new BusyWait(isEnabled, () -> nowNs, () -> {
            nowNs += POLL_NS;
            return nowNs >= workTimeNs;
        });
    }

    /** Waits {@code waitCount} times, and returns for how long the last wait polled. */
    private long measurePollTimeNs(BusyWait busyWait, long waitNs, int waitCount) {
        long pollTimeNs = 0;
        for (int i = 0; i < waitCount; i++) {
            long startNs = nowNs;
            workTimeNs = startNs + waitNs;
            assertThat(busyWait.beginWait(Long.MAX_VALUE)).isEqualTo(nowNs >= workTimeNs);
            pollTimeNs = nowNs - startNs;
            nowNs = workTimeNs;
            busyWait.endWait();
        }
        return pollTimeNs;
    }
}
