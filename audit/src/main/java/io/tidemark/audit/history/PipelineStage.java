package io.tidemark.audit.history;

import io.tidemark.audit.promise.Tasks;
import io.tidemark.server.loop.Worker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Runs tasks in order on other threads, a bounded number behind their producer. After a failure, no later task runs. */
final class PipelineStage {
    /** Enough that one slow batch does not stall the stages before it. */
    private static final int MAX_PENDING_COUNT = 4;

    /** Not the common pool, because a task may wait for the next stage. */
    private static final Executor EXECUTOR = Executors.newCachedThreadPool(Worker.createThreadFactory("history-stage"));

    private final Queue<CompletableFuture<Void>> pendingTasks = new ArrayDeque<>();
    private CompletableFuture<Void> lastTask = CompletableFuture.completedFuture(null);

    /** May throw the exception of an earlier task. */
    void submitTask(Runnable task) {
        lastTask = lastTask.thenRunAsync(task, EXECUTOR);
        pendingTasks.add(lastTask);
        if (pendingTasks.size() > MAX_PENDING_COUNT) {
            Tasks.awaitResult(pendingTasks.remove());
        }
    }

    void awaitTasks() {
        Tasks.awaitResult(lastTask);
    }
}
