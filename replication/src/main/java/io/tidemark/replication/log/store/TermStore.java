package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import java.io.IOException;

/** The highest term that a replica has seen, saved in the background. Only the event-loop thread may call. */
public final class TermStore {
    private static final String FILE_NAME = "term";

    private final Disk disk;
    private final DiskFile file;
    private final SaveTask saveTask = new SaveTask();
    private long term;
    private long syncedTerm;

    /** Reads the term, which is 0 if the file is missing or damaged. Blocks. */
    public TermStore(Disk disk) {
        this.disk = disk;
        try {
            file = disk.openFile(FILE_NAME);
            term = FileHeader.readFields(file).map(fields -> fields[0]).orElse(0L);
            writeTerm(term);
            disk.syncDirectory();
        } catch (IOException e) {
            throw new StorageException(disk, e);
        }
        syncedTerm = term;
    }

    public long getTerm() {
        return term;
    }

    /** Returns whether {@link #getTerm} survives power loss. */
    public boolean isSynced() {
        return syncedTerm == term;
    }

    /** Adopts {@code newTerm} if it is higher, and starts to save it. */
    public void raiseTerm(long newTerm) {
        if (newTerm > term) {
            boolean isIdle = isSynced();
            term = newTerm;
            if (isIdle) {
                saveTask.start();
            }
        }
    }

    private void writeTerm(long value) throws IOException {
        FileHeader.writeFields(file, value);
        file.sync();
    }

    private final class SaveTask implements Disk.Task {
        private long savedTerm;

        void start() {
            savedTerm = term;
            disk.submitTask(Disk.Queue.COMMIT, this);
        }

        @Override
        public void run() throws IOException {
            writeTerm(savedTerm);
        }

        @Override
        public void onComplete() {
            syncedTerm = savedTerm;
            if (!isSynced()) {
                start();
            }
        }
    }
}
