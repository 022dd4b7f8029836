package io.tidemark.recovery.checkpoint;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.archive.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The latest consistent cut of some stored logs: no group has received a message that its sender has not sent, and no sender has dropped one
 * that its receiver lacks. The cluster can continue from it as after a power loss.
 *
 * <p>Messages and acknowledgements follow commits, so what all groups had committed at any instant is such a cut, and the logs need no
 * markers. All groups are replayed together, and an entry is applied once its peers have caused it. That reaches the latest cut,
 * unless a snapshot lies beyond it. Such a group starts again from an earlier snapshot (journal/backup-and-recovery.md).
 */
public final class Checkpoint {
    /** Receives a verified archive file. */
    @FunctionalInterface
    public interface ArchiveSink {
        void storeFile(int group, String name, byte[] content) throws IOException;
    }

    final StateFactory factory;
    final IntFunction<List<StoredLog>> logs;
    final List<GroupReplay> groups;

    private Checkpoint(StateFactory factory, IntFunction<List<StoredLog>> logs, List<GroupReplay> groups) {
        this.factory = factory;
        this.logs = logs;
        this.groups = groups;
    }

    /**
     * Replays {@code logs}, which is indexed by group, and changes none.
     *
     * @throws IOException if they have no consistent cut
     */
    public static Checkpoint find(StateFactory factory, IntFunction<List<StoredLog>> logs) throws IOException {
        GroupLayout layout = factory.layout();
        int groupCount = layout.getGroupCount();
        long[] maxSnapshotIndexes = new long[groupCount];
        Arrays.fill(maxSnapshotIndexes, Long.MAX_VALUE);
        List<List<StoredLog>> provenLogs =
                GroupTasks.mapGroups(groupCount, group -> StoredLog.proveMajorityEntries(logs.apply(group)));
        String[] problems = new String[groupCount];
        Arrays.setAll(problems, group -> "no source has a log of " + layout.getGroupName(group));
        while (true) {
            List<GroupReplay> groups = GroupTasks.mapGroups(
                    groupCount,
                    group -> openLongestLog(
                            group, provenLogs.get(group), maxSnapshotIndexes[group], factory, problems[group]));
            ReplayScheduler.advanceGroups(groups);
            boolean isConsistent = true;
            for (GroupReplay replay : groups) {
                for (GroupReplay peer : groups) {
                    if (replay != peer && replay.isAheadOf(peer)) {
                        isConsistent = false;
                        maxSnapshotIndexes[replay.group] = replay.getSnapshotIndex() - 1;
                        problems[replay.group] = "the logs have no common checkpoint: the oldest snapshot in "
                                + replay.log.disk() + " is later than the usable log in " + peer.log.disk() + ". "
                                + describeFirstEnd(groups);
                    }
                }
            }
            if (isConsistent) {
                return new Checkpoint(factory, provenLogs::get, groups);
            }
        }
    }

    /** Returns the last entry of {@code group} that the checkpoint includes. */
    public long getIndex(int group) {
        return groups.get(group).getIndex();
    }

    /** Returns the log from which {@code group} was replayed. */
    public StoredLog getLog(int group) {
        return groups.get(group).log;
    }

    /** Returns the index of the snapshot from which {@code group} was replayed, or 0. */
    public long getSnapshotIndex(int group) {
        return groups.get(group).getSnapshotIndex();
    }

    /** Returns the leaders' Unix times at the groups' last entries. A group without an entry behind its snapshot has none. */
    public LongSummaryStatistics getWallTimesUs() {
        return groups.stream()
                .mapToLong(GroupReplay::getWallTimeUs)
                .filter(timeUs -> timeUs != 0)
                .summaryStatistics();
    }

    /** Names the log that holds this checkpoint back. */
    public String describeFirstEnd() {
        return describeFirstEnd(groups);
    }

    /** A damaged record ends a log like a torn write, so only the operator can tell the two apart. */
    private static String describeFirstEnd(List<GroupReplay> groups) {
        return groups.stream()
                .filter(GroupReplay::hasReachedEnd)
                .min(Comparator.comparingLong(GroupReplay::getWallTimeUs))
                .map(replay -> "The log in " + replay.log.disk() + " ends first, with entry " + replay.getIndex()
                        + "; if that is too early, it is outdated or damaged")
                .orElse("The logs contradict each other before any of them ends");
    }

    /** Returns the lowest number of an archive file that the shard {@code group} retains. */
    public int getFirstArchiveNumber(int group) {
        ArchiveState archive = getArchive(group);
        return archive.isStarted() ? archive.getFirstDay().firstSegment() : 0;
    }

    /**
     * Passes on each archive file that a shard's state refers to.
     *
     * @param disks the directories that may have a group's files
     * @throws IOException if none has an intact copy of one
     */
    public void readArchives(IntFunction<List<Disk>> disks, ArchiveSink sink) throws IOException {
        GroupTasks.mapGroups(groups.size(), group -> {
            if (factory.layout().getRole(group) == Role.LEDGER) {
                GroupReplay replay = groups.get(group);
                ArchiveState archive = getArchive(group);
                for (int number = getFirstArchiveNumber(group); number < archive.getStoredSegmentEnd(); number++) {
                    ArchiveSegment segment = replay.archiveSegments.get(number);
                    sink.storeFile(
                            group,
                            SegmentFile.formatName(number),
                            segment != null
                                    ? SegmentFile.encodeSegment(segment)
                                    : readArchiveFile(
                                            group, disks.apply(group), number, archive.getFingerprint(number)));
                }
            }
            return group;
        });
    }

    /** Like {@link #readArchives}, but reads no file. */
    public void checkArchivesExist(IntFunction<List<Disk>> disks) throws IOException {
        for (int group : factory.layout().listGroups(Role.LEDGER).toArray()) {
            Set<Integer> numbers =
                    new HashSet<>(groups.get(group).archiveSegments.keySet());
            for (Disk disk : disks.apply(group)) {
                numbers.addAll(SegmentFile.listNumbers(disk));
            }
            int endNumber = getArchive(group).getStoredSegmentEnd();
            for (int number = getFirstArchiveNumber(group); number < endNumber; number++) {
                if (!numbers.contains(number)) {
                    throw new IOException("the archive of " + factory.layout().getGroupName(group) + " lacks "
                            + SegmentFile.formatName(number));
                }
            }
        }
    }

    private ArchiveState getArchive(int group) {
        return ((Ledger) groups.get(group).readStateMachine()).getArchive();
    }

    private byte[] readArchiveFile(int group, List<Disk> disks, int number, long fingerprint) throws IOException {
        String name = SegmentFile.formatName(number);
        List<String> problems = new ArrayList<>(List.of(
                "no source has an intact " + name + " of " + factory.layout().getGroupName(group)));
        for (Disk disk : disks) {
            try (SegmentFile segment = SegmentFile.open(disk, number, fingerprint);
                    DiskFile file = disk.openReadOnlyFile(name)) {
                ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(segment.verifyBlocks()));
                file.read(0, content);
                return content.array();
            } catch (IOException error) {
                problems.add(disk + ": " + error.getMessage());
            }
        }
        throw new IOException(String.join("; ", problems));
    }

    private static GroupReplay openLongestLog(
            int group, List<StoredLog> logs, long maxSnapshotIndex, StateFactory factory, String problem)
            throws IOException {
        StoredLog longestLog = null;
        CommittedLogReader longestReader = null;
        List<String> problems = new ArrayList<>(List.of(problem));
        for (StoredLog log : logs) {
            try {
                CommittedLogReader reader = log.openReader(maxSnapshotIndex);
                // An empty directory says nothing about the group, and would move the cut back to the first entry.
                if (reader.getLastStoredIndex() > 0
                        && reader.getSnapshotIndex() <= maxSnapshotIndex
                        && (longestReader == null || reader.getCommitIndex() > longestReader.getCommitIndex())) {
                    longestLog = log;
                    longestReader = reader;
                }
            } catch (IOException error) {
                problems.add(error.getMessage());
            }
        }
        if (longestLog == null || longestReader == null) {
            throw new IOException(String.join("; ", problems));
        }
        return new GroupReplay(group, longestLog, longestReader, factory);
    }
}
