package io.tidemark.recovery.checkpoint;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;

/** Advances all groups on all cores until each is at its end or waits for a peer. The result does not depend on their order. */
final class ReplayScheduler {
    private final List<GroupReplay> groups;
    private final AtomicInteger taskCount;
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    private ReplayScheduler(List<GroupReplay> groups) {
        this.groups = groups;
        taskCount = new AtomicInteger(groups.size());
    }

    static void advanceGroups(List<GroupReplay> groups) throws IOException {
        var scheduler = new ReplayScheduler(groups);
        groups.forEach(scheduler::submitTask);
        try {
            scheduler.completion.join();
        } catch (CompletionException error) {
            if (error.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw error;
        }
    }

    private void submitTask(GroupReplay replay) {
        ForkJoinPool.commonPool().execute(() -> {
            try {
                replay.applyCausedEntries(groups);
                for (GroupReplay unblocked : replay.removeUnblockedPeers()) {
                    taskCount.incrementAndGet();
                    submitTask(unblocked);
                }
                if (taskCount.decrementAndGet() == 0) {
                    completion.complete(true);
                }
            } catch (IOException | RuntimeException | Error error) {
                completion.completeExceptionally(error);
            }
        });
    }
}
