package io.tidemark.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ReplayerCacheTest {
    private final ReplayerCache<String> cache = new ReplayerCache<>(2, Duration.ZERO, () -> true);

    @Test
    void furtherOwnerEvictsTheLeastRecentlyUsedReplayer() {
        for (String owner : new String[] {"first", "second", "first", "third"}) {
            cache.acquireReplayer(owner);
            cache.releaseReplayer(owner, "replayer of " + owner);
        }

        assertThat(cache.acquireReplayer("first")).isEqualTo("replayer of first");
        assertThat(cache.acquireReplayer("second")).isNull();
    }

    @Test
    void furtherOwnerWaitsWhileAllReplayersAreBusy() throws Exception {
        cache.acquireReplayer("first");
        cache.acquireReplayer("second");
        var acquisition = new FutureTask<>(() -> cache.acquireReplayer("third"));
        var thread = new Thread(acquisition);

        thread.start();
        while (!acquisition.isDone() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }

        assertThat(acquisition).isNotDone();
        cache.releaseReplayer("first", "replayer of first");
        assertThat(acquisition.get()).isNull();
    }

    @Test
    void ownerKeepsItsReplayerBetweenTheChunksOfItsTurn() throws InterruptedException {
        var sharedCache = new ReplayerCache<String>(1, Duration.ofDays(1), () -> true);
        sharedCache.acquireReplayer("first");
        sharedCache.releaseReplayer("first", "copy");
        var competitor = new Thread(() -> {
            sharedCache.acquireReplayer("second");
            sharedCache.releaseReplayer("second", null);
        });
        competitor.start();
        while (competitor.isAlive() && competitor.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }

        assertThat(sharedCache.acquireReplayer("first")).isEqualTo("copy");

        sharedCache.releaseReplayer("first", "copy");
        sharedCache.removeReplayer("first");
        competitor.join();
    }
}
