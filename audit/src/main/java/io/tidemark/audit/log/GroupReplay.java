package io.tidemark.audit.log;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.server.config.ReplicaDefinition;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads the logs of a group's replicas in step, checks that they agree, and applies each committed entry once to the
 * group's checker. It covers the longest unbroken range that the replicas retain between them.
 */
final class GroupReplay {
    private static final int MAJORITY = ReplicaIds.REPLICA_COUNT / 2 + 1;

    /** A running node writes a committed entry to the replica's directory up to 2 s later. The backoffs sum to 3 s. */
    private static final long RESCAN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_RESCAN_COUNT = 6;

    private final ClusterChecker checker;
    private final int group;
    private final ReplicatedState<GroupChecker> state;
    private final IntFunction<Optional<Disk>> disks;
    private final List<ReplicaLog> logs = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private long appliedIndex;
    private long entryCount;
    private boolean isOfEarlierRelease;
    private boolean isMajorityProven;

    private interface Step {
        void run() throws IOException;
    }

    /** One replica's log, positioned at an entry. */
    private static final class ReplicaLog {
        final String name;
        final Disk disk;
        final CommittedLogReader reader;
        final long latestSnapshotIndex;
        long entryIndex;

        ReplicaLog(String name, Disk disk) throws IOException {
            this.name = name;
            this.disk = disk;
            reader = new CommittedLogReader(disk);
            latestSnapshotIndex = reader.findLatestSnapshotIndex();
            advanceEntry();
        }

        void advanceEntry() throws IOException {
            entryIndex = reader.nextEntry() ? reader.getEntry().getIndex() : Long.MAX_VALUE;
        }

        /** Moves to the next stored entry, and returns false if there is none. */
        boolean advanceBeyondCommit() throws IOException {
            advanceEntry();
            for (int attempt = 0; entryIndex == Long.MAX_VALUE && attempt < MAX_RESCAN_COUNT; attempt++) {
                LockSupport.parkNanos(attempt * RESCAN_BACKOFF_NS);
                reader.rescanLog();
                reader.includeUnmarkedEntries();
                advanceEntry();
            }
            return entryIndex != Long.MAX_VALUE;
        }

        boolean coversIndex(long index) {
            return index > reader.getSnapshotIndex() && index <= reader.getCommitIndex();
        }

        UnsafeBuffer getPayload() {
            RecordBatch entry = reader.getEntry();
            return new UnsafeBuffer(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        }
    }

    GroupReplay(
            ClusterChecker checker,
            int group,
            PredecessorFactory predecessorFactory,
            IntFunction<Optional<Disk>> disks) {
        state = new ReplicatedState<>(
                checker.getLayout().getGroupCount(),
                outbox -> checker.createStateMachine(group, outbox),
                predecessorFactory);
        this.checker = checker;
        this.group = group;
        this.disks = disks;
    }

    GroupReplay replayGroup() {
        runStep(() -> {
            openLogs();
            replayEntries();
            checkMajority();
        });
        return this;
    }

    long getEntryCount() {
        return entryCount;
    }

    List<String> getNotes() {
        return notes;
    }

    /** Returns whether an earlier release wrote all entries, so that none was checked. */
    boolean isOfEarlierRelease() {
        return isOfEarlierRelease;
    }

    boolean isMajorityProven() {
        return isMajorityProven;
    }

    long getReceivedPosition(int sourceGroup) {
        return state.getChannels().getReceivedPosition(sourceGroup);
    }

    /**
     * Checks that the log produces every message that the other groups have applied, up to {@code receivedPositions}. A correct log may
     * need entries that were not marked as committed, or not yet written, when it was opened. So this can advance the state.
     */
    void checkCompleteness(long[] receivedPositions) {
        runStep(() -> {
            ReplicaLog log = Collections.max(
                    logs,
                    Comparator.<ReplicaLog>comparingLong(replica -> replica.reader.getCommitIndex())
                            .thenComparingLong(replica -> replica.reader.getLastStoredIndex()));
            for (int receiver = 0; receiver < receivedPositions.length; receiver++) {
                while (state.getChannels().getSentPosition(receiver) < receivedPositions[receiver]) {
                    if (!log.advanceBeyondCommit()) {
                        throw new Violation(
                                AuditedPromise.DURABILITY,
                                "the log lacks committed entries on all replicas: %s has applied %d bytes of its messages, but it produces only %d"
                                        .formatted(
                                                checker.getLayout().getGroupName(receiver),
                                                receivedPositions[receiver],
                                                state.getChannels().getSentPosition(receiver)));
                    }
                    appliedIndex = log.entryIndex;
                    applyEntry(state, log.getPayload());
                }
            }
        });
    }

    private void runStep(Step step) {
        String name = checker.getLayout().getGroupName(group);
        try {
            step.run();
        } catch (Violation violation) {
            throw violation.withLocation(name + ", log entry " + appliedIndex);
        } catch (IOException error) {
            throw new UncheckedIOException(name + ": " + error.getMessage(), error);
        }
    }

    private void openLogs() throws IOException {
        for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
            int node = ReplicaIds.getNode(group, replica);
            String name = ReplicaDefinition.formatName(checker.getLayout(), node);
            try {
                ReplicaLog log = new ReplicaLog(
                        name, disks.apply(node).orElseThrow(() -> new IOException("its directory is missing")));
                if (log.reader.getLastStoredIndex() == 0) {
                    throw new IOException("its log is empty");
                }
                logs.add(log);
            } catch (IOException error) {
                notes.add(name + " was not compared: " + error.getMessage());
            }
        }
        if (logs.isEmpty()) {
            throw new Violation(
                    AuditedPromise.DURABILITY, "no replica has a readable log: " + String.join("; ", notes));
        }
    }

    private void replayEntries() throws IOException {
        CommittedLogReader start = selectStart();
        start.loadSnapshot(state::readSnapshot);
        state.getStateMachine().setChannelPositions(state.getChannels());
        appliedIndex = start.getSnapshotIndex();
        while (true) {
            ReplicaLog next = Collections.min(logs, Comparator.comparingLong(log -> log.entryIndex));
            long index = next.entryIndex;
            checkSnapshots(state, index);
            if (index == Long.MAX_VALUE) {
                isOfEarlierRelease = state.isAwaitingUpgrade();
                return;
            }
            UnsafeBuffer payload = next.getPayload();
            checkAgreement(next, payload);
            if (index > appliedIndex) {
                appliedIndex = index;
                if (state.isUpgradeEntry(payload, 0)) {
                    upgradeState(state);
                }
                applyEntry(state, payload);
                entryCount++;
            }
            for (ReplicaLog log : logs) {
                if (log.entryIndex == index) {
                    log.advanceEntry();
                }
            }
        }
    }

    /** The checks know today's rules only, so they start here as they would from a snapshot. */
    private static void upgradeState(ReplicatedState<GroupChecker> state) {
        state.upgradeState();
        state.getStateMachine().setChannelPositions(state.getChannels());
    }

    private static void applyEntry(ReplicatedState<?> state, UnsafeBuffer payload) {
        try {
            state.applyEntry(payload, 0, payload.capacity());
        } catch (AssertionError brokenInvariant) {
            throw new Violation(
                    AuditedPromise.DURABILITY, "the entry cannot be applied: " + brokenInvariant.getMessage());
        }
    }

    /** Returns the replica with the oldest snapshot from which the entries continue up to the newest commit. */
    private CommittedLogReader selectStart() {
        List<CommittedLogReader> readers = logs.stream()
                .map(log -> log.reader)
                .sorted(Comparator.comparingLong(CommittedLogReader::getCommitIndex)
                        .reversed())
                .toList();
        CommittedLogReader start = readers.get(0);
        for (CommittedLogReader reader : readers) {
            if (reader.getSnapshotIndex() < start.getSnapshotIndex()
                    && reader.getCommitIndex() >= start.getSnapshotIndex()) {
                start = reader;
            }
        }
        return start;
    }

    private void checkAgreement(ReplicaLog reference, UnsafeBuffer payload) {
        for (ReplicaLog log : logs) {
            if (log != reference
                    && log.coversIndex(reference.entryIndex)
                    && (log.entryIndex != reference.entryIndex || !hasEqualBytes(log.getPayload(), payload))) {
                throw new Violation(
                        AuditedPromise.DURABILITY,
                        "%s and %s have committed different entries at index %d"
                                .formatted(reference.name, log.name, reference.entryIndex));
            }
        }
    }

    /** Agrona's {@code equals} compares one byte at a time, which took a third of the replay. */
    private static boolean hasEqualBytes(UnsafeBuffer first, UnsafeBuffer second) {
        return Arrays.equals(copyBytes(first), copyBytes(second));
    }

    private static byte[] copyBytes(UnsafeBuffer buffer) {
        byte[] bytes = new byte[buffer.capacity()];
        buffer.getBytes(0, bytes);
        return bytes;
    }

    /** Compares the replayed state with the snapshots that replicas took before the entry {@code nextIndex}. */
    private void checkSnapshots(ReplicatedState<?> state, long nextIndex) throws IOException {
        for (ReplicaLog log : logs) {
            if (log.latestSnapshotIndex >= Math.max(1, appliedIndex)
                    && log.latestSnapshotIndex < nextIndex
                    && log.latestSnapshotIndex <= log.reader.getCommitIndex()) {
                var expected = new ByteArrayOutputStream();
                state.writeSnapshot(new DataOutputStream(expected));
                var isCompared = new AtomicBoolean();
                log.reader.loadSnapshotIfIntact(log.latestSnapshotIndex, input -> {
                    isCompared.set(true);
                    for (byte expectedByte : expected.toByteArray()) {
                        if (input.readByte() != expectedByte) {
                            throw new Violation(
                                    AuditedPromise.DURABILITY,
                                    "the snapshot of " + log.name + " differs from the state that the log produces");
                        }
                    }
                });
                if (!isCompared.get()) {
                    notes.add(
                            "the snapshot of %s at entry %d was not compared: it is damaged, or was replaced during the audit"
                                    .formatted(log.name, log.latestSnapshotIndex));
                }
            }
        }
    }

    private boolean lacksMajority(List<ReplicaLog> shortLogs) {
        return !shortLogs.isEmpty() && logs.size() - shortLogs.size() < MAJORITY;
    }

    private List<ReplicaLog> selectShortLogs(List<ReplicaLog> candidates) throws IOException {
        List<ReplicaLog> shortLogs = new ArrayList<>();
        for (ReplicaLog log : candidates) {
            if (new CommittedLogReader(log.disk).getLastStoredIndex() < appliedIndex) {
                shortLogs.add(log);
            }
        }
        return shortLogs;
    }

    private void checkMajority() throws IOException {
        List<ReplicaLog> shortLogs = logs.stream()
                .filter(log -> log.reader.getLastStoredIndex() < appliedIndex)
                .toList();
        // A running replica may store the entry after it was opened.
        for (int attempt = 0; attempt < MAX_RESCAN_COUNT && (attempt == 0 || lacksMajority(shortLogs)); attempt++) {
            LockSupport.parkNanos(attempt * RESCAN_BACKOFF_NS);
            shortLogs = selectShortLogs(shortLogs);
        }
        for (ReplicaLog log : shortLogs) {
            notes.add("%s is behind: its log ends at entry %d of %d"
                    .formatted(log.name, log.reader.getLastStoredIndex(), appliedIndex));
        }
        isMajorityProven = logs.size() - shortLogs.size() >= MAJORITY;
        // With two readable replicas, the unreadable one may hold what one of them lacks.
        if (!isMajorityProven && logs.size() != MAJORITY) {
            throw new Violation(
                    AuditedPromise.DURABILITY,
                    "the entry is committed, but only one replica holds it: " + String.join("; ", notes));
        }
    }
}
