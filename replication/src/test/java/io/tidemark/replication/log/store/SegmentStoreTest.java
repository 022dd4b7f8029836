package io.tidemark.replication.log.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.file.FileHeader;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.wal.WalWriter;
import io.tidemark.replication.log.wal.WriteAheadLog;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.replication.simulated.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SegmentStoreTest {
    private static final LogConfig CONFIG = LogConfig.builder()
            .setRetentionBytes(1 << 20)
            .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
            .build();

    private final Scheduler scheduler = new Scheduler();
    private final SimulatedDisk disk = new SimulatedDisk(scheduler, new SplittableRandom(1));
    private SegmentStore store = openStore();

    @Test
    void entriesAreReadableAfterLeavingMemoryAndAfterPowerLoss() {
        for (int count = 0; count < 200; count++) {
            appendEntries(1, 1, 5001);
            syncStore();
        }
        assertPayloads(200, 5001);

        disk.losePower();
        store = openStore();

        assertPayloads(200, 5001);
    }

    @Test
    void readFromAFileEndsBeforeTheEntriesThatOnlyTheBufferHas() {
        LogConfig config =
                LogConfig.builder().setBufferBytes(LogConfig.MIN_BUFFER_BYTES).build();
        store = new SegmentStore(disk, new SnapshotStore(disk), config, createWriterOfFullLog());
        appendEntries(5, 1, 5001);
        syncStore();
        while (store.hasCapacity(5001)) {
            appendEntries(1, 1, 5001);
        }

        assertThat(store.readRecords(1, store.getLastIndex(), 64 << 10, new RecordBatch()))
                .isEqualTo(5);
    }

    @Test
    void openFilesDoNotGrowWithTheSegments() {
        for (int count = 0; count < 200; count++) {
            appendEntries(1, 1, 5001);
            syncStore();
        }
        assertPayloads(200, 5001);
        assertThat(disk.listFiles()).hasSizeGreaterThan(60);
        assertThat(disk.getMaxOpenFileCount()).isLessThanOrEqualTo(4);

        disk.crashProcess();
        store = openStore();
        assertPayloads(200, 5001);
        assertThat(disk.getMaxOpenFileCount()).isLessThanOrEqualTo(4);
    }

    @Test
    void onlyTheActiveLogKeepsItsIndexAndAllFilesStay() {
        LogConfig config = LogConfig.builder()
                .setRetentionBytes(1 << 20)
                .setMinActiveBytes(64 << 10)
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .build();
        var snapshots = new SnapshotStore(disk);
        store = new SegmentStore(disk, snapshots, config, createWriterOfFullLog());
        for (int count = 1; count <= 150; count++) {
            appendEntries(1, 1, 5001);
            syncStore();
            if (count == 100) {
                assertThat(store.getFirstIndex()).as("without a snapshot").isOne();
            }
            if (count >= 100) {
                snapshots.saveSnapshot(count, 1, output -> {}, () -> {});
            }
        }

        assertThat(store.getFirstIndex()).isBetween(135L, 141L);
        assertThat(LongStream.rangeClosed(1, 150)
                        .filter(index -> store.findSegment(index).hasIndex())
                        .min())
                .hasValue(store.getFirstIndex());
        assertThat(disk.listFiles())
                .contains(SegmentStore.formatSegmentName(store.findSegment(1).getSequence()));
    }

    @Test
    void replacedSuffixIsUnsyncedAtFirstAndNeverReturns() {
        appendEntries(10, 1, 100);
        syncStore();

        store.truncateFrom(4);
        appendEntries(2, 2, 100);
        assertThat(store.getSyncedIndex()).isEqualTo(3);
        syncStore();
        disk.losePower();
        store = openStore();

        assertThat(LongStream.rangeClosed(1, store.getLastIndex()).map(store::getTerm))
                .containsExactly(1L, 1L, 1L, 2L, 2L);
    }

    @Test
    void entriesRecoveredAfterFailedSyncSurvivePowerLoss() {
        for (int round = 0; round < 30; round++) {
            appendEntries(1, 1, 700);
            syncStore();
            appendEntries(5, 1, 700);
            runDiskTasks();
            disk.failNextSync();
            assertThatThrownBy(this::syncStore).isInstanceOf(StorageException.class);
            disk.crashProcess();
            long syncedIndex = openStore().getSyncedIndex();

            disk.losePower();
            store = openStore();

            assertThat(store.getLastIndex()).isEqualTo(syncedIndex);
        }
    }

    @Test
    void tornWriteKeepsAllSyncedEntries() {
        int lostEntryCount = 0;
        for (int round = 0; round < 30; round++) {
            appendEntries(1, 1, 700);
            syncStore();
            long syncedIndex = store.getLastIndex();
            appendEntries(5, 1, 700);
            store.startSync();
            disk.losePower();
            store = openStore();

            assertThat(store.getLastIndex()).isBetween(syncedIndex, syncedIndex + 5);
            assertPayloads(store.getLastIndex(), 700);
            lostEntryCount += (int) (syncedIndex + 5 - store.getLastIndex());
        }
        assertThat(lostEntryCount).isPositive();
    }

    @Test
    void entriesRecoveredFromPageCacheSurviveLaterPowerLoss() {
        for (int round = 0; round < 50; round++) {
            appendEntries(1, 1, 700);
            runDiskTasks();
            store.startSync();
            disk.crashProcess();
            long syncedIndex = openStore().getSyncedIndex();

            disk.losePower();
            store = openStore();

            assertThat(store.getLastIndex()).isEqualTo(syncedIndex);
        }
    }

    @Test
    void termSurvivesPowerLossOnceSynced() {
        var terms = new TermStore(disk);
        terms.raiseTerm(4);
        terms.raiseTerm(7);
        runDiskTasks();
        assertThat(terms.isSynced()).isFalse();
        runDiskTasks();
        assertThat(terms.isSynced()).isTrue();

        disk.losePower();

        assertThat(new TermStore(disk).getTerm()).isEqualTo(7);
    }

    @Test
    void fileOfAnotherFormatVersionIsRefusedAndKept() throws IOException {
        appendEntries(1, 1, 100);
        syncStore();
        String name = disk.listFiles().get(0);
        ByteBuffer header = ByteBuffer.allocate(FileHeader.LENGTH)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(Integer.BYTES, 2);
        var checksum = new CRC32C();
        checksum.update(header.position(Integer.BYTES));
        disk.openFile(name).write(0, header.putInt(0, (int) checksum.getValue()).clear());

        assertThatThrownBy(this::openStore).hasMessageContaining("format version 2, expected 1");
        assertThat(disk.listFiles()).contains(name);
    }

    private SegmentStore openStore() {
        return new SegmentStore(disk, new SnapshotStore(disk), CONFIG, createWriterOfFullLog());
    }

    /** A full write-ahead log makes the store sync its own segments. {@code WriteAheadLogTest} covers the other case. */
    private WalWriter createWriterOfFullLog() {
        try {
            var random = new SplittableRandom(1);
            var log = new WriteAheadLog(new SimulatedDisk(scheduler, random), 32 << 10, random);
            WalWriter otherWriter = log.createWriter(1, () -> {});
            long position = 0;
            while (otherWriter.tryAppend(0, position, new byte[1], 0, 1, position + 1)) {
                position++;
            }
            return log.createWriter(0, () -> {});
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private void appendEntries(int count, long term, int length) {
        var payload = new UnsafeBuffer(new byte[length]);
        for (int i = 0; i < count; i++) {
            payload.putLong(length - Long.BYTES, store.getLastIndex() + 1);
            store.appendEntry(term, 0, payload, 0, length);
        }
    }

    private void assertPayloads(long lastIndex, int length) {
        var records = new RecordBatch();
        for (long index = 1; index <= lastIndex; index++) {
            store.readRecords(index, index, 0, records);
            assertThat(records.nextRecord()).isTrue();
            assertThat(records.getBuffer().getLong(records.getPayloadOffset() + length - Long.BYTES))
                    .isEqualTo(index);
        }
    }

    private void syncStore() {
        while (store.getSyncedIndex() < store.getLastIndex()) {
            store.startSync();
            runDiskTasks();
        }
    }

    private void runDiskTasks() {
        scheduler.runFor(TimeUnit.SECONDS.toNanos(1));
        disk.pollCompletions();
    }
}
