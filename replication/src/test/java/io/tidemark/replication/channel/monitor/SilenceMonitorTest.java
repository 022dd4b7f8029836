package io.tidemark.replication.channel.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.channel.packet.ChannelConfig;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class SilenceMonitorTest {
    private static final int STOP_TIME_MS = 1_000;
    private static final int DURATION_MS = 10_000;

    private final SilenceMonitor monitor = new SilenceMonitor(ChannelConfig.DEFAULT);

    /** Each link heals just before the loss is due, and delivers packets from the peer's last milliseconds. */
    @Test
    void linksThatHealInTurnPostponeTheLossOnce() {
        int lossTimeMs = findLossTimeMs(timeMs -> {
            if (timeMs <= STOP_TIME_MS) {
                monitor.recordContact(MILLISECONDS.toNanos(timeMs - 5));
            } else if (timeMs >= STOP_TIME_MS + 750 && timeMs < STOP_TIME_MS + 1_300 && timeMs % 100 == 50) {
                monitor.recordContact(MILLISECONDS.toNanos(STOP_TIME_MS - 5) + timeMs);
            }
        });

        assertThat(lossTimeMs - STOP_TIME_MS).isLessThan(1_000);
    }

    @Test
    void peerWhosePacketsAreAllLateIsNotLost() {
        int lossTimeMs = findLossTimeMs(timeMs -> {
            if (timeMs % 100 == 50) {
                monitor.recordContact(MILLISECONDS.toNanos(timeMs - 2_000));
            }
        });

        assertThat(lossTimeMs).isEqualTo(DURATION_MS);
    }

    private int findLossTimeMs(IntConsumer packetSource) {
        for (int timeMs = 0; timeMs < DURATION_MS; timeMs++) {
            packetSource.accept(timeMs);
            if (monitor.pollAction(MILLISECONDS.toNanos(timeMs)) == SilenceMonitor.Action.REPORT_LOSS) {
                return timeMs;
            }
        }
        return DURATION_MS;
    }
}
