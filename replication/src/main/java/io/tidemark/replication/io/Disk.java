package io.tidemark.replication.io;

import java.io.IOException;
import java.util.List;

/**
 * One flat directory, and the background threads that work on it.
 *
 * <p>File operations block and may be called from any thread. The event loop avoids blocking by wrapping them in a
 * {@link Task}. A created, renamed or deleted name survives power loss only after {@link #syncDirectory}.
 */
public interface Disk {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens a file for reading and writing, and creates it if it does not exist. */
    DiskFile openFile(String name) throws IOException;

    /** Opens an existing file for reading. */
    DiskFile openReadOnlyFile(String name) throws IOException;

    /** Renames atomically, replacing {@code targetName}. Open files stay valid. */
    void renameFile(String sourceName, String targetName) throws IOException;

    /** Deletes a file if it exists. Open files stay valid. */
    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    /** Queues a task. Only the event-loop thread may call. */
    void submitTask(Queue queue, Task task);

    /**
     * Calls {@link Task#onComplete} of the finished tasks. Only the event-loop thread may call.
     *
     * @throws StorageException if a task failed
     */
    void pollCompletions();

    /** The tasks of one queue run one at a time, in submission order. Different queues run concurrently. */
    enum Queue {
        /** The sync that an election waits for. A checkpoint may wait for those of all other replicas of the process. */
        TERM,
        /** Checkpoints, which a commit waits for only if the write-ahead log is full. */
        COMMIT,
        /** Preparation and deletion of files. */
        MAINTENANCE,
        /** Long tasks, such as writing a snapshot. */
        BULK,
        /** A follower's state machine, which needs only CPU time. */
        APPLY
    }

    /** Blocking work. Submission happens before {@link #run}, which happens before {@link #onComplete}. */
    @FunctionalInterface
    interface Task {
        /** Runs on a background thread. An exception stops the replica. */
        void run() throws IOException;

        /** Runs on the event-loop thread after {@link #run} has succeeded. May submit this task again. */
        default void onComplete() {}

        /** Returns a task that runs {@code work} in the background and then {@code completion} on the event loop. */
        static Task of(Task work, Runnable completion) {
            return new Task() {
                @Override
                public void run() throws IOException {
                    work.run();
                }

                @Override
                public void onComplete() {
                    completion.run();
                }
            };
        }
    }
}
