package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopTest {
    private int completedCount;

    /** The loop has no deadline, so one lost wake-up blocks it for ever. */
    @Test
    void noWakeUpIsLost() throws IOException {
        try (EventLoop loop = new EventLoop()) {
            submitRoundTrips(loop, Worker.create("test-worker", loop), 20_000);
            loop.run();
        }
        assertThat(completedCount).isEqualTo(20_000);
    }

    @Test
    void loopWaitsForAFractionalDeadlineWithoutSpinning() throws IOException {
        try (EventLoop loop = new EventLoop()) {
            long deadlineNs = loop.nanoTime() + 50_900_000;
            loop.addPoller(nowNs -> {
                if (nowNs >= deadlineNs) {
                    loop.stop();
                }
                return deadlineNs;
            });
            loop.run();
            assertThat(loop.getIterationCount()).isLessThanOrEqualTo(3);
        }
    }

    @Test
    void pollingLoopLosesNoWakeUpAndBlocksOnceItIsIdle() throws IOException {
        try (EventLoop loop = new EventLoop()) {
            loop.setWaitStrategy(WaitStrategy.selectStrategy(
                    /* isGateway= */ true, /* isPinned= */ false, /* hasSpareCapacity= */ true));
            Worker worker = Worker.create("test-worker", loop);
            int taskCount = 100;
            long[] idleEndNs = {Poller.NO_DEADLINE};
            long[] idleIterationCount = {0};
            int[] submittedCount = {0};
            loop.addPoller(nowNs -> {
                if (completedCount == taskCount) {
                    idleEndNs[0] = Math.min(idleEndNs[0], nowNs + 200_000_000);
                    idleIterationCount[0]++;
                } else if (submittedCount[0] == completedCount) {
                    submittedCount[0]++;
                    LockSupport.parkNanos(1_000_000);
                    worker.submit(() -> 1, count -> completedCount += count);
                }
                if (nowNs >= idleEndNs[0]) {
                    loop.stop();
                }
                return idleEndNs[0];
            });

            loop.run();

            assertThat(idleIterationCount[0]).isLessThan(15);
        }
    }

    @Test
    void failureOfBackgroundWorkEndsTheLoop() throws IOException {
        try (EventLoop loop = new EventLoop()) {
            Worker.create("test-worker", loop).submit(() -> List.of().iterator().next(), result -> {});

            assertThatThrownBy(loop::run).isInstanceOf(NoSuchElementException.class);
        }
    }

    private void submitRoundTrips(EventLoop loop, Worker worker, int remainingCount) {
        if (remainingCount == 0) {
            loop.stop();
            return;
        }
        worker.submit(() -> remainingCount - 1, nextCount -> {
            completedCount++;
            submitRoundTrips(loop, worker, nextCount);
        });
    }
}
