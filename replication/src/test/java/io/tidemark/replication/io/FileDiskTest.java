package io.tidemark.replication.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.replication.log.store.TermStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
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

    private void waitForTasks(int taskCount) throws InterruptedException {
        assertThat(wakeUps.tryAcquire(taskCount, 30, TimeUnit.SECONDS)).isTrue();
    }
}
