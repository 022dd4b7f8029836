package io.tidemark.replication.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.replication.log.store.TermStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    private final Semaphore wakeUps = new Semaphore(0);

    @TempDir
    Path directory;

    @Test
    void tasksRunInOrderInBackgroundAndCompleteOnPollingThread() throws Exception {
        List<Thread> threads = new ArrayList<>();
        try (var disk = new FileDisk(directory, wakeUps::release)) {
            disk.submitTask(Disk.Queue.COMMIT, () -> {
                threads.add(Thread.currentThread());
                disk.openFile("old").write(1, ByteBuffer.wrap(new byte[] {7, 8}));
            });
            disk.submitTask(
                    Disk.Queue.COMMIT,
                    Disk.Task.of(() -> disk.renameFile("old", "new"), () -> threads.add(Thread.currentThread())));
            waitForTasks(2);
            disk.pollCompletions();

            assertThat(threads)
                    .extracting(Thread::getName)
                    .containsExactly("task-commit", Thread.currentThread().getName());
            assertThat(disk.openReadOnlyFile("new").read(0, ByteBuffer.allocate(10)))
                    .isEqualTo(3);
        }
        assertThat(directory.resolve("new")).hasBinaryContent(new byte[] {0, 7, 8});
    }

    /** A lowered budget deletes each obsolete snapshot with a task of its own. */
    @Test
    void thousandsOfTasksMayBePending() throws Exception {
        var completedCount = new AtomicInteger();
        try (var disk = new FileDisk(directory, wakeUps::release)) {
            for (int count = 0; count < 5_000; count++) {
                disk.submitTask(Disk.Queue.BULK, Disk.Task.of(() -> {}, completedCount::incrementAndGet));
            }
            waitForTasks(5_000);
            disk.pollCompletions();
        }
        assertThat(completedCount).hasValue(5_000);
    }

    @Test
    void failedTaskStopsReplicaWithDirectoryAndCause() throws Exception {
        try (var disk = new FileDisk(directory, wakeUps::release)) {
            disk.submitTask(Disk.Queue.BULK, () -> {
                throw new IOException("No space left on device");
            });
            waitForTasks(1);

            assertThatThrownBy(disk::pollCompletions)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContainingAll(directory.toString(), "No space left on device");
        }
    }

    @Test
    void termIsSyncedWhileAnotherFileHoldsTheSyncLock() throws Exception {
        var syncLock = new ReentrantLock();
        try (var disk = new FileDisk(directory, wakeUps::release, syncLock, Thread::new, Runnable::run)) {
            var terms = new TermStore(disk);
            syncLock.lock();
            try {
                terms.raiseTerm(1);
                waitForTasks(1);
            } finally {
                syncLock.unlock();
            }
            disk.pollCompletions();

            assertThat(terms.isSynced()).isTrue();
        }
    }

    @Test
    void termIsSyncedWhileACheckpointWaitsForTheSyncLock() throws Exception {
        var syncLock = new ReentrantLock();
        try (var disk = new FileDisk(directory, wakeUps::release, syncLock, Thread::new, Runnable::run)) {
            var terms = new TermStore(disk);
            DiskFile segment = disk.openFile("segment");
            syncLock.lock();
            try {
                disk.submitTask(Disk.Queue.COMMIT, segment::sync);
                terms.raiseTerm(1);
                waitForTasks(1);
            } finally {
                syncLock.unlock();
            }

            disk.pollCompletions();
            assertThat(terms.isSynced()).isTrue();
        }
    }

    /** Each apply starts on the other thread as soon as the completion of the previous one is visible. */
    @Test
    void appliesOnAlternatingThreadsLoseNoCompletion() throws Exception {
        var nextTasks = new AtomicReferenceArray<@Nullable Runnable>(2);
        var submittedCount = new AtomicInteger();
        Executor executor = task -> nextTasks.set(submittedCount.getAndIncrement() % nextTasks.length(), task);
        ExecutorService threads = Executors.newCachedThreadPool();
        IntStream.range(0, nextTasks.length()).forEach(index -> threads.execute(() -> runTasks(nextTasks, index)));
        var finishedCount = new AtomicInteger();
        var completedCount = new AtomicInteger();
        try (var disk = new FileDisk(directory, finishedCount::incrementAndGet, null, Thread::new, executor)) {
            Disk.Task task = Disk.Task.of(() -> {}, completedCount::incrementAndGet);
            long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
            for (int taskCount = 1; System.nanoTime() < endNs; taskCount++) {
                disk.submitTask(Disk.Queue.APPLY, task);
                while (completedCount.get() < taskCount) {
                    boolean isFinished = finishedCount.get() == taskCount;
                    disk.pollCompletions();
                    if (isFinished) {
                        assertThat(completedCount).hasValue(taskCount);
                    }
                }
            }
        } finally {
            threads.shutdownNow();
        }
    }

    @Test
    void closeWaitsForRunningApply() throws Exception {
        var disk = new FileDisk(directory, () -> {}, null, Thread::new, task -> new Thread(task).start());
        var closingThread = new Thread(disk::close);
        var stateAtEndOfApply = new CompletableFuture<Thread.State>();

        disk.submitTask(Disk.Queue.APPLY, () -> {
            closingThread.start();
            while (closingThread.getState() == Thread.State.RUNNABLE) {
                Thread.onSpinWait();
            }
            stateAtEndOfApply.complete(closingThread.getState());
        });

        assertThat(stateAtEndOfApply.get()).isNotEqualTo(Thread.State.TERMINATED);
        closingThread.join();
    }

    private static void runTasks(AtomicReferenceArray<@Nullable Runnable> nextTasks, int index) {
        while (!Thread.currentThread().isInterrupted()) {
            Runnable task = nextTasks.get(index);
            if (task != null) {
                nextTasks.set(index, null);
                task.run();
            }
        }
    }

    private void waitForTasks(int taskCount) throws InterruptedException {
        assertThat(wakeUps.tryAcquire(taskCount, 30, TimeUnit.SECONDS)).isTrue();
    }
}
