package io.tidemark.recovery.checkpoint;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The snapshots and segments of one group: a replica's directory, or one of a backup or a standby.
 *
 * @param isCommitted whether all entries are committed, and not only those that a later record marks so
 */
public record StoredLog(Disk disk, boolean isCommitted) {
    /** Opens a reader at the latest usable snapshot up to {@code maxSnapshotIndex}, or else at the oldest state. */
    public CommittedLogReader openReader(long maxSnapshotIndex) throws IOException {
        List<Long> indexes = new ArrayList<>(CommittedLogReader.listSnapshotIndexes(disk));
        Collections.reverse(indexes);
        for (long index : indexes) {
            if (index <= maxSnapshotIndex) {
                try {
                    CommittedLogReader reader = openReaderFrom(index);
                    if (reader.getSnapshotIndex() <= maxSnapshotIndex) {
                        return reader;
                    }
                } catch (IOException damagedSnapshot) {
                    // The last attempt reports the damage, unless an earlier snapshot replaces this one.
                }
            }
        }
        return openReaderFrom(0);
    }

    private CommittedLogReader openReaderFrom(long minSnapshotIndex) throws IOException {
        var reader = new CommittedLogReader(disk, minSnapshotIndex);
        if (isCommitted) {
            reader.includeUnmarkedEntries();
        }
        return reader;
    }
}
