package io.tidemark.replication.io;

import io.tidemark.protocol.base.Invariant;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.agrona.LangUtil;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/** The thread behind one {@link Disk.Queue}. Unlike an executor it allocates nothing per task. */
final class TaskRunner {
    private static final int MAX_PENDING_TASK_COUNT = 1024;

    private final Queue<Disk.Task> submittedTasks = new OneToOneConcurrentArrayQueue<>(MAX_PENDING_TASK_COUNT);
    private final Queue<Disk.Task> finishedTasks = new OneToOneConcurrentArrayQueue<>(MAX_PENDING_TASK_COUNT);
    private final Runnable wakeUp;
    private final Thread thread;

    private boolean isStarted;
    private int pendingTaskCount;
    private volatile boolean isStopped;
    private volatile @Nullable Throwable failure;

    TaskRunner(ThreadFactory threadFactory, String threadName, Runnable wakeUp) {
        this.wakeUp = wakeUp;
        thread = threadFactory.newThread(this::runTasks);
        thread.setName(threadName);
        thread.setDaemon(true);
    }

    /** Runs {@code task} on {@code executor} instead. No other task may be pending, and {@link #stop} does not wait for it. */
    void submitTask(Disk.Task task, Executor executor) {
        Invariant.check(pendingTaskCount++ == 0, "a shared executor runs one task of a queue at a time");
        executor.execute(() -> runTask(task));
    }

    void submitTask(Disk.Task task) {
        pendingTaskCount++;
        Invariant.check(pendingTaskCount <= MAX_PENDING_TASK_COUNT, "pending disk tasks are bounded");
        submittedTasks.add(task);
        if (isStarted) {
            LockSupport.unpark(thread);
        } else {
            isStarted = true;
            thread.start();
        }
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
            pendingTaskCount--;
            task.onComplete();
        }
    }

    void stop() {
        isStopped = true;
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runTasks() {
        while (!isStopped && failure == null) {
            Disk.Task task = submittedTasks.poll();
            if (task == null) {
                LockSupport.park(this);
            } else {
                runTask(task);
            }
        }
    }

    private void runTask(Disk.Task task) {
        try {
            task.run();
            finishedTasks.add(task);
        } catch (Throwable e) {
            failure = e;
        }
        wakeUp.run();
    }
}
