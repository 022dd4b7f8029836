package io.tidemark.replication.log.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.store.SegmentStore;
import io.tidemark.replication.log.store.SnapshotStore;
import io.tidemark.replication.log.store.WalRecovery;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.replication.simulated.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two replicas' segment stores on one log of eight pages. */
class WriteAheadLogTest {
    private static final long CAPACITY = 32 << 10;
    private static final LogConfig CONFIG = LogConfig.builder()
            .setRetentionBytes(4 << 20)
            .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
            .build();

    private final Scheduler scheduler = new Scheduler();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedDisk logDisk = new SimulatedDisk(scheduler, random);
    private final List<SimulatedDisk> disks =
            List.of(new SimulatedDisk(scheduler, random), new SimulatedDisk(scheduler, random));
    private final List<SegmentStore> stores = new ArrayList<>();
    private final List<WalWriter> writers = new ArrayList<>();
    private WriteAheadLog log;

    @BeforeEach
    void startProcess() throws IOException {
        WalRecovery.emptyLog(logDisk, Map.<Integer, Disk>of(0, disks.get(0), 1, disks.get(1)));
        log = new WriteAheadLog(logDisk, CAPACITY, random);
        stores.clear();
        writers.clear();
        for (SimulatedDisk disk : disks) {
            WalWriter writer = log.createWriter(writers.size(), () -> {});
            writers.add(writer);
            stores.add(new SegmentStore(disk, new SnapshotStore(disk), CONFIG, writer));
        }
        finishDiskTasks();
    }

    @Test
    void syncCallsASharedListenerOnceAndStaysUnreadUntilEachWriterReadsIt() throws IOException {
        var callCount = new AtomicInteger();
        Runnable listener = callCount::incrementAndGet;
        WalWriter first = log.createWriter(2, listener);
        WalWriter second = log.createWriter(3, listener);
        first.tryAppend(0, 0, new byte[8], 0, 8, 8);
        second.tryAppend(0, 0, new byte[8], 0, 8, 8);
        assertThat(first.hasUnreadSync()).isFalse();

        log.writeBatch();
        second.tryAppend(0, 8, new byte[8], 0, 8, 16);

        assertThat(callCount).hasValue(1);
        assertThat(first.readSyncedLogPosition()).isEqualTo(8);
        assertThat(first.hasUnreadSync()).isFalse();
        assertThat(second.hasUnreadSync())
                .as("an append does not hide the sync")
                .isTrue();
    }

    @Test
    void oneSyncMakesTheEntriesOfAllReplicasDurable() throws IOException {
        long segmentSyncCount = disks.get(0).getSyncCount();
        appendEntry(0, 100);
        appendEntry(1, 100);
        log.beginBatch();
        appendEntry(0, 100);
        assertThat(listSyncedIndexes()).containsExactly(0L, 0L);

        log.endBatch();

        assertThat(listSyncedIndexes()).containsExactly(1L, 1L);
        assertThat(disks.get(0).getSyncCount()).isEqualTo(segmentSyncCount);
        restartAfterPowerLoss();
        assertThat(listSyncedIndexes()).containsExactly(1L, 1L);
    }

    @Test
    void tornBatchLosesOnlyItsOwnEntries() throws IOException {
        appendEntry(0, 1_000);
        log.writeBatch();
        appendEntry(1, 1_000);
        appendEntry(0, 1_000);
        log.writeBatch();
        try (DiskFile file = logDisk.openFile(WriteAheadLog.FILE_NAME)) {
            // The sector that ends the first frame of the batch and starts the second.
            byte[] staleSector = new byte[512];
            random.nextBytes(staleSector);
            file.write(2 * WriteAheadLog.PAGE_LENGTH + 1_024, ByteBuffer.wrap(staleSector));
            file.sync();
        }

        restartAfterPowerLoss();

        assertThat(listSyncedIndexes()).containsExactly(1L, 0L);
    }

    @Test
    void damagedFrameCostsOnlyItsReplica() throws IOException {
        for (int position = 0; position < WalFrame.HEADER_LENGTH + 100; position++) {
            disks.forEach(SimulatedDisk::wipe);
            logDisk.wipe();
            startProcess();
            appendEntry(0, 100);
            appendEntry(1, 100);
            log.writeBatch();
            logDisk.flipBit(WriteAheadLog.FILE_NAME, WriteAheadLog.PAGE_LENGTH + position);

            restartAfterPowerLoss();

            assertThat(listSyncedIndexes()).as("damage at byte %d", position).containsExactly(0L, 1L);
        }
    }

    @Test
    void fullLogKeepsRetainedFramesAndTheOthersSyncTheirSegments() throws IOException {
        appendEntry(0, 100);
        log.writeBatch();

        commitEntries(1, 50);

        assertThat(log.getSyncedBatchNumber()).isEqualTo(CAPACITY / WriteAheadLog.PAGE_LENGTH);
        restartAfterPowerLoss();
        assertThat(listSyncedIndexes()).containsExactly(1L, 50L);
    }

    @Test
    void failedReplicaKeepsItsFramesUntilTheyAreSaved() throws IOException {
        appendEntry(0, 100);
        log.writeBatch();
        finishDiskTasks();
        disks.get(0).setWritesFailing(true);
        assertThatIOException().isThrownBy(() -> WalRecovery.retireWriter(logDisk, writers.get(0), disks.get(0)));
        commitEntries(1, 50);
        long batchCount = log.getSyncedBatchNumber();

        disks.get(0).setWritesFailing(false);
        WalRecovery.retireWriter(logDisk, writers.get(0), disks.get(0));
        commitEntries(1, 50);

        assertThat(log.getSyncedBatchNumber()).isEqualTo(batchCount + 50);
        restartAfterPowerLoss();
        assertThat(listSyncedIndexes()).containsExactly(1L, 100L);
    }

    @Test
    void idleReplicaRetainsNothingAfterARefusedFrame() throws IOException {
        appendEntry(1, 3_000);
        appendEntry(0, 3_000);
        log.writeBatch();
        // The log now takes the bytes that the running checkpoint also writes.
        stores.get(0).startSync();
        log.writeBatch();
        finishDiskTasks();
        long batchCount = log.getSyncedBatchNumber();

        commitEntries(1, 50);

        assertThat(log.getSyncedBatchNumber()).isEqualTo(batchCount + 50);
    }

    @Test
    void powerLossRightAfterTheRecoveryLosesNothing() throws IOException {
        for (long index = 1; index <= 10; index++) {
            appendEntry(0, 100);
            log.writeBatch();
            WalRecovery.emptyLog(logDisk, Map.of(0, disks.get(0), 1, disks.get(1)));

            restartAfterPowerLoss();

            assertThat(listSyncedIndexes()).containsExactly(index, 0L);
        }
    }

    /** B520 and B960: the padding of each later page repeats the frame of the older segment. */
    @Test
    void recoveryWritesAndSyncsEachSegmentOnce() throws IOException {
        var disk = new SimulatedDisk(scheduler, random);
        for (int sequence = 1; sequence <= 2; sequence++) {
            disk.openFile(SegmentStore.formatSegmentName(sequence)).close();
        }
        byte[] content = new byte[64];
        for (long batch = 0; batch < 6; batch++) {
            assertThat(log.tryAppend(writers.get(0), 2, batch * content.length, content, 0, content.length))
                    .isTrue();
            if (batch < 2) {
                assertThat(log.tryAppend(writers.get(0), 1, batch * content.length, content, 0, content.length))
                        .isTrue();
            }
            log.writeBatch();
        }

        WalRecovery.emptyLog(logDisk, Map.of(0, disk));

        assertThat(disk.getSyncCount()).isEqualTo(2);
        assertThat(disk.getWriteCount()).isEqualTo(2);
    }

    @Test
    void logWithEntriesOfAnotherReplicaIsNotEmptied() throws IOException {
        appendEntry(0, 100);
        appendEntry(1, 100);
        log.writeBatch();

        assertThatIOException()
                .isThrownBy(() -> WalRecovery.emptyLog(logDisk, Map.of(0, disks.get(0))))
                .withMessageContaining("replica with id 1");

        restartAfterPowerLoss();
        assertThat(listSyncedIndexes()).containsExactly(1L, 1L);
    }

    @Test
    void syncedEntriesSurvivePowerLossAtAnyStep() throws IOException {
        for (int round = 0; round < 150; round++) {
            if (round % 10 == 0) {
                disks.forEach(SimulatedDisk::wipe);
                logDisk.wipe();
                startProcess();
            }
            runRandomSteps(random.nextInt(300));
            List<Long> syncedIndexes = listSyncedIndexes();

            restartAfterPowerLoss();

            for (int replica = 0; replica < stores.size(); replica++) {
                assertThat(stores.get(replica).getLastIndex())
                        .as("last index of replica %d in round %d", replica, round)
                        .isGreaterThanOrEqualTo(syncedIndexes.get(replica));
            }
        }
    }

    private void runRandomSteps(int stepCount) throws IOException {
        boolean isWriting = false;
        for (int step = 0; step < stepCount; step++) {
            int replica = random.nextInt(stores.size());
            int length = random.nextInt(Long.BYTES, 16 << random.nextInt(10));
            if (random.nextInt(3) == 0 && stores.get(replica).hasCapacity(length)) {
                appendEntry(replica, length);
            } else if (random.nextInt(4) == 0) {
                scheduler.runFor(random.nextInt(200_000));
                disks.get(replica).pollCompletions();
                stores.get(replica).startSync();
            } else if (isWriting) {
                log.endBatch();
                isWriting = false;
            } else if (log.hasPendingFrames()) {
                log.beginBatch();
                isWriting = true;
            }
        }
    }

    private void commitEntries(int replica, int entryCount) throws IOException {
        for (int i = 0; i < entryCount; i++) {
            appendEntry(replica, 100);
            log.writeBatch();
            finishDiskTasks();
            assertThat(listSyncedIndexes().get(replica))
                    .isEqualTo(stores.get(replica).getLastIndex());
        }
    }

    private void appendEntry(int replica, int length) {
        var payload = new UnsafeBuffer(new byte[length]);
        payload.putLong(0, computePayload(replica, stores.get(replica).getLastIndex() + 1));
        stores.get(replica).appendEntry(/* term= */ 1, /* commitIndex= */ 0, payload, 0, length);
        stores.get(replica).startSync();
    }

    private List<Long> listSyncedIndexes() {
        stores.forEach(SegmentStore::pollSharedSyncs);
        return stores.stream().map(SegmentStore::getSyncedIndex).toList();
    }

    private void finishDiskTasks() {
        scheduler.runFor(TimeUnit.SECONDS.toNanos(1));
        disks.forEach(SimulatedDisk::pollCompletions);
    }

    private void restartAfterPowerLoss() throws IOException {
        logDisk.losePower();
        disks.forEach(SimulatedDisk::losePower);
        startProcess();
        var records = new RecordBatch();
        for (int replica = 0; replica < stores.size(); replica++) {
            for (long index = 1; index <= stores.get(replica).getLastIndex(); index++) {
                stores.get(replica).readRecords(index, index, 0, records);
                assertThat(records.nextRecord()).isTrue();
                assertThat(records.getBuffer().getLong(records.getPayloadOffset()))
                        .isEqualTo(computePayload(replica, index));
            }
        }
    }

    private static long computePayload(int replica, long index) {
        return 2 * index + replica;
    }
}
