package io.tidemark.recovery.checkpoint;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.file.EntryId;
import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The snapshots and segments of one group: a replica's directory, or one of a backup or a standby.
 *
 * @param replica 0 to 2, or -1 for a copy
 * @param provenIndex the entries up to here are committed, also if no later record marks them so
 */
public record StoredLog(Disk disk, int replica, long provenIndex) {
    private static final int NO_REPLICA = -1;

    public static StoredLog createForCopy(Disk disk) {
        return new StoredLog(disk, NO_REPLICA, Long.MAX_VALUE);
    }

    public static StoredLog createForReplica(Disk disk, int replica) {
        return new StoredLog(disk, replica, /* provenIndex= */ 0);
    }

    /**
     * Returns one group's {@code logs}, with each entry proven that two of its replicas hold. A group that was killed has sent the messages of
     * entries that no record marks, and would otherwise hold every checkpoint back to that time.
     */
    public static List<StoredLog> proveMajorityEntries(List<StoredLog> logs) {
        if (logs.stream().filter(log -> log.replica != NO_REPLICA).count() < 2) {
            return logs;
        }
        List<Set<EntryId>> entries =
                logs.stream().map(StoredLog::readUnmarkedEntries).toList();
        List<StoredLog> result = new ArrayList<>();
        for (int own = 0; own < logs.size(); own++) {
            StoredLog log = logs.get(own);
            long provenIndex = log.provenIndex;
            for (int other = 0; other < logs.size(); other++) {
                for (EntryId entry : entries.get(other)) {
                    if (logs.get(other).replica != log.replica
                            && entries.get(own).contains(entry)) {
                        provenIndex = Math.max(provenIndex, entry.index());
                    }
                }
            }
            result.add(new StoredLog(log.disk, log.replica, provenIndex));
        }
        return result;
    }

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
        reader.includeEntriesUpTo(provenIndex);
        return reader;
    }

    /** Returns none for a copy, and for a damaged log, whose next reader reports that. */
    private Set<EntryId> readUnmarkedEntries() {
        Set<EntryId> entries = new HashSet<>();
        try {
            CommittedLogReader reader = openReader(Long.MAX_VALUE);
            long markedIndex = reader.getCommitIndex();
            reader.includeUnmarkedEntries();
            while (markedIndex < reader.getCommitIndex() && reader.nextEntry()) {
                if (reader.getEntry().getIndex() > markedIndex) {
                    entries.add(new EntryId(
                            reader.getEntry().getIndex(), reader.getEntry().getTerm()));
                }
            }
            return entries;
        } catch (IOException damagedLog) {
            return Set.of();
        }
    }
}
