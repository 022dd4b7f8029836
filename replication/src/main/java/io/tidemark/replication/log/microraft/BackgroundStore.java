package io.tidemark.replication.log.microraft;

import static io.tidemark.replication.log.microraft.GroupModel.FACTORY;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.store.RecordBatch;
import io.tidemark.replication.log.store.SegmentStore;
import io.tidemark.replication.log.store.Snapshot;
import io.tidemark.replication.log.store.SnapshotStore;
import io.tidemark.replication.log.store.TermStore;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's storage on the segment, snapshot and term stores. MicroRaft expects a flush to block, which would stall the
 * event loop. Here a flush only starts, and the caller suspends MicroRaft and its output until {@link #pollFlush}.
 */
final class BackgroundStore implements RaftStore {
    private final TermStore terms;
    private final SnapshotStore snapshots;
    private final SegmentStore segments;
    private final Map<Integer, byte[]> chunkByIndex = new TreeMap<>();
    private long chunkSnapshotIndex;
    private boolean isInstallingSnapshot;
    private long requiredSyncIndex;
    private long commitIndex;

    BackgroundStore(Disk disk, LogConfig config) {
        terms = new TermStore(disk);
        snapshots = new SnapshotStore(disk);
        segments = new SegmentStore(disk, snapshots, config);
    }

    /** The vote is not stored. A restarted replica assumes that it has voted for itself, and so never votes twice. */
    RestoredRaftState restoreState(RaftEndpoint endpoint) {
        int term = Math.toIntExact(Math.max(terms.getTerm(), segments.getLastTerm()));
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(endpoint)
                        .setVoting(true)
                        .build(),
                GroupModel.MEMBERS,
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(term)
                        .setVotedFor(endpoint)
                        .build(),
                readSnapshot(),
                readEntries());
    }

    long getCommitIndex() {
        return commitIndex;
    }

    void setCommitIndex(long index) {
        commitIndex = index;
    }

    /** Continues the requested flushes, and returns whether all are complete. */
    boolean pollFlush() {
        if (segments.getSyncedIndex() < requiredSyncIndex) {
            segments.startSync();
            return false;
        }
        return terms.isSynced() && !isInstallingSnapshot;
    }

    @Override
    public void flush() {
        requiredSyncIndex = segments.getLastIndex();
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        terms.raiseTerm(state.getTerm());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            var payload = new UnsafeBuffer((byte[]) entry.getOperation());
            segments.appendEntry(entry.getTerm(), commitIndex, payload, 0, payload.capacity());
        }
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        segments.truncateFrom(index);
        requiredSyncIndex = Math.min(requiredSyncIndex, index - 1);
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        if (chunk.getIndex() != chunkSnapshotIndex) {
            chunkSnapshotIndex = chunk.getIndex();
            chunkByIndex.clear();
        }
        chunkByIndex.put(chunk.getSnapshotChunkIndex(), (byte[]) chunk.getOperation());
        if (chunkByIndex.size() == chunk.getSnapshotChunkCount()) {
            saveSnapshot(chunk.getIndex(), chunk.getTerm(), List.copyOf(chunkByIndex.values()));
            chunkByIndex.clear();
        }
    }

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {
        chunkByIndex.clear();
    }

    /** Does nothing: the segment store trims by its retention budget. */
    @Override
    public void truncateLogEntriesUntil(long index) {}

    /** Does nothing: the membership is fixed. */
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    /** Does nothing: the membership is fixed. */
    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    /** Nothing waits for a snapshot that the local log can reproduce. */
    private void saveSnapshot(long index, int term, List<byte[]> chunks) {
        boolean isReceived = index > segments.getLastIndex() || segments.getTerm(index) != term;
        isInstallingSnapshot |= isReceived;
        Snapshot.StateWriter writer = output -> {
            for (byte[] chunk : chunks) {
                output.write(chunk);
            }
        };
        snapshots.saveSnapshot(index, term, writer, () -> {
            if (isReceived) {
                segments.resetTo(snapshots.getLatest());
                isInstallingSnapshot = false;
            }
        });
    }

    private @Nullable SnapshotEntry readSnapshot() {
        Snapshot snapshot = snapshots.getLatest();
        if (snapshot.index() == 0) {
            return null;
        }
        List<byte[]> contents = new ArrayList<>();
        snapshots.loadSnapshot(snapshot, input -> SnapshotChunks.splitState((InputStream) input, contents::add));
        int term = Math.toIntExact(snapshot.term());
        List<SnapshotChunk> chunks = new ArrayList<>();
        for (byte[] content : contents) {
            chunks.add(GroupModel.createChunk(snapshot.index(), term, chunks.size(), contents.size(), content));
        }
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(snapshot.index())
                .setTerm(term)
                .setSnapshotChunks(chunks)
                .setGroupMembersView(GroupModel.MEMBERS)
                .build();
    }

    private List<LogEntry> readEntries() {
        List<LogEntry> entries = new ArrayList<>();
        var batch = new RecordBatch();
        long index = snapshots.getLatest().index();
        while (index < segments.getLastIndex()) {
            index = segments.readRecords(index + 1, segments.getLastIndex(), 1 << 20, batch);
            while (batch.nextRecord()) {
                byte[] payload = new byte[batch.getPayloadLength()];
                batch.getBuffer().getBytes(batch.getPayloadOffset(), payload);
                entries.add(GroupModel.createEntry(batch.getIndex(), Math.toIntExact(batch.getTerm()), payload));
            }
        }
        return entries;
    }
}
