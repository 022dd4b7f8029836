package io.tidemark.replication.io;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.agrona.LangUtil;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of one {@link Disk.Queue} in order and one at a time, on any threads of an executor. */
final class TaskRunner {
    private final Queue<Disk.Task> submittedTasks = new ConcurrentLinkedQueue<>();
    private final Queue<Disk.Task> finishedTasks = new ConcurrentLinkedQueue<>();
    private final Runnable nextTaskAction = this::runNextTask;
    private final Executor executor;
    private final Runnable wakeUp;

    private volatile boolean isStopped;
    private volatile @Nullable Throwable failure;

    TaskRunner(Executor executor, Runnable wakeUp) {
        this.executor = executor;
        this.wakeUp = wakeUp;
    }

    void submitTask(Disk.Task task) {
        submittedTasks.add(task);
        executor.execute(nextTaskAction);
    }

    void pollCompletions() throws IOException {
        Throwable cause = failure;
        if (cause instanceof IOException e) {
            throw e;
        }
        if (cause != null) {
            LangUtil.rethrowUnchecked(cause);
        }
        for (Disk.Task task = finishedTasks.poll(); task != null; task = finishedTasks.poll()) {
            task.onComplete();
        }
    }

    /** Waits for the running task, and discards the others. */
    void stop() {
        isStopped = true;
        synchronized (this) {
            submittedTasks.clear();
        }
    }

    private void runNextTask() {
        synchronized (this) {
            if (isStopped || failure != null) {
                return;
            }
            try {
                Disk.Task task = submittedTasks.remove();
                task.run();
                finishedTasks.add(task);
            } catch (Throwable e) {
                failure = e;
            }
        }
        wakeUp.run();
    }
}
