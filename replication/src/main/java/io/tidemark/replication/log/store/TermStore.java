package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.file.FileHeader;
import java.io.IOException;

/**
 * The highest term and the latest {@link Exclusion} that a replica has seen, saved together in the background. Only the
 * event-loop thread may call.
 */
public final class TermStore {
    private static final String FILE_NAME = "term";

    private final Disk disk;
    private final DiskFile file;
    private final SaveTask saveTask = new SaveTask();
    private long term;
    private Exclusion exclusion = Exclusion.INITIAL;
    private boolean isSynced = true;

    /** Reads the file. If it is missing or damaged, the term is 0 and no replica is excluded. Blocks. */
    public TermStore(Disk disk) {
        this.disk = disk;
        try {
            file = disk.openFile(FILE_NAME);
            FileHeader.readFields(file).ifPresent(this::decodeFields);
            writeFile(term, exclusion);
            disk.syncDirectory();
        } catch (IOException e) {
            throw new StorageException(disk, e);
        }
    }

    public long getTerm() {
        return term;
    }

    public Exclusion getExclusion() {
        return exclusion;
    }

    /** Returns whether {@link #getTerm} and {@link #getExclusion} survive power loss. */
    public boolean isSynced() {
        return isSynced;
    }

    /** Adopts {@code newTerm} if it is higher, and starts to save it. */
    public void raiseTerm(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            startSave();
        }
    }

    /** Adopts {@code newExclusion} if it is later, and starts to save it. */
    public void adoptExclusion(Exclusion newExclusion) {
        if (newExclusion.isLaterThan(exclusion)) {
            exclusion = newExclusion;
            startSave();
        }
    }

    private void startSave() {
        if (isSynced) {
            isSynced = false;
            saveTask.start();
        }
    }

    /** Release 0.1.0 left the fields behind the term at 0, which is a record that excludes no replica. */
    private void decodeFields(long[] fields) {
        term = fields[0];
        if (fields[1] > 0) {
            exclusion = new Exclusion(
                    fields[1], fields[2], Exclusion.Phase.fromCode(fields[3]), (int) fields[4], fields[5]);
        }
    }

    private void writeFile(long savedTerm, Exclusion saved) throws IOException {
        FileHeader.writeFields(
                file, savedTerm, saved.term(), saved.step(), saved.phase().code, saved.replica(), saved.index());
        // When a node is lost, the elections of all its groups wait for these syncs.
        file.syncUrgently();
    }

    private final class SaveTask implements Disk.Task {
        private long savedTerm;
        private Exclusion savedExclusion = Exclusion.INITIAL;

        void start() {
            savedTerm = term;
            savedExclusion = exclusion;
            disk.submitTask(Disk.Queue.TERM, this);
        }

        @Override
        public void run() throws IOException {
            writeFile(savedTerm, savedExclusion);
        }

        @Override
        public void onComplete() {
            isSynced = savedTerm == term && savedExclusion.equals(exclusion);
            if (!isSynced) {
                start();
            }
        }
    }
}
