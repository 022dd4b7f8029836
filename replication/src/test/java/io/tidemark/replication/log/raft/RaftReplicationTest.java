package io.tidemark.replication.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.store.CommittedLogReader;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commit path, snapshots and catch-up, in simulated time. Replica 0 leads at the start of each test. */
class RaftReplicationTest {
    private static final int RETENTION_BYTES = 2 << 20;

    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder().setRetentionBytes(RETENTION_BYTES));

    @Test
    void commitCostsLittleMoreThanTwoSyncs() {
        long initialSyncCount = countSyncs();
        int initialEntryCount = group.getCommittedEntryCount();
        group.runLoad(1000, 100);

        assertThat((double) (countSyncs() - initialSyncCount) / (group.getCommittedEntryCount() - initialEntryCount))
                .isBetween(2.0, 2.15);
    }

    @Test
    void idleGroupDoesNotSync() {
        group.runForMs(1000);
        long syncCount = countSyncs();
        group.runForMs(10_000);

        assertThat(countSyncs()).isEqualTo(syncCount);
    }

    @Test
    void severalEntriesShareOneRoundTrip() {
        RaftGroup distantGroup = RaftGroup.startGroup(LogConfig.builder());
        distantGroup.cluster.getNetwork().setLatency(10_000_000, 0);
        distantGroup.runLoad(500, 100);

        assertThat(distantGroup.commitCommand()).isBetween(20, 25);
    }

    @Test
    void followerDoesNotCommitOnItsOwnSync() {
        RaftGroup distantGroup = startDistantGroup();
        distantGroup.getLeader().getDisk().setLatency(200_000_000, 200_000_000);
        assertThat(distantGroup.commitCommand()).isGreaterThanOrEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneSlowDiskDoesNotDelayCommits(int replica) {
        group.runLoad(100, 100);
        group.getNode(replica).getDisk().setLatency(100_000_000, 100_000_000);

        assertThat(group.commitCommand()).isLessThanOrEqualTo(2);
        assertThat(IntStream.range(0, 500).map(round -> group.commitCommand()).filter(latencyMs -> latencyMs > 1))
                .hasSizeLessThan(5);
    }

    @Test
    void snapshotsKeepEveryDiskWithinBudgetAndReadable() throws IOException {
        RaftGroup group = RaftGroup.startGroup(LogConfig.builder().setRetentionBytes(RETENTION_BYTES));
        for (int round = 0; round < 20; round++) {
            int entryCount = group.getCommittedEntryCount();
            group.runLoad(250, 2000);
            for (var node : group.cluster.getNodes()) {
                // One snapshot may have been added since the last trim.
                assertThat(countRetainedBytes(node)).isLessThan(RETENTION_BYTES + 300_000);
                assertThat(group.replayDisk(node.getId())).isGreaterThan(entryCount);
                assertThat(node.getReplica().getCounters().loadedSnapshotCount())
                        .isZero();
            }
        }
        assertThat(new CommittedLogReader(group.getLeader().getDisk()).getSnapshotIndex())
                .isPositive();
    }

    /** The write-ahead log holds entries of all retained segments. */
    @Test
    void restartOpensFewFilesAtOnce() {
        var node = group.getNode(2);
        group.runLoad(2000, 2000);

        node.crashProcess();
        node.startProcess();
        group.waitForConvergence();

        assertThat(node.getDisk().getMaxOpenFileCount()).isLessThanOrEqualTo(8);
    }

    @Test
    void wipedReplicaCatchesUpFromSnapshotUnderLoad() {
        var node = group.getNode(2);
        node.crashProcess();
        node.getDisk().wipe();
        group.runLoad(2000, 2000);

        node.startProcess();
        group.runLoad(300, 2000);

        assertThat(node.getReplica().isRecovering()).isFalse();
        assertThat(node.getReplica().getCounters().loadedSnapshotCount()).isOne();
    }

    @Test
    void wipedReplicaCopiesTheRetainedLogUnderLoadDespiteACrash() throws IOException {
        var node = group.getNode(2);
        node.crashProcess();
        node.getDisk().wipe();
        group.runLoad(2000, 2000);
        node.startProcess();
        group.waitUntil(() -> node.getDisk().listFiles().stream().anyMatch(name -> name.startsWith("segment-copy-")));
        node.losePower();
        node.startProcess();

        while (node.getReplica().isHistoryIncomplete()) {
            group.runLoad(10, 100);
        }

        assertThat(new CommittedLogReader(node.getDisk()).getSnapshotIndex())
                .isLessThanOrEqualTo(new CommittedLogReader(group.getLeader().getDisk()).getSnapshotIndex());
        assertThat(countRetainedBytes(node)).isLessThan(RETENTION_BYTES + 300_000);
    }

    @Test
    void replicaFollowsItsLeaderWhileItLoadsSnapshot() {
        var node = group.getNode(2);
        group.runLoad(2000, 2000);
        node.crashProcess();
        node.startProcess();
        node.getDisk().setLatency(1_000_000_000, 1_000_000_000);

        group.runForMs(500);
        assertThat(node.getReplica().getLeaderReplica()).isZero();
        assertThat(node.getReplica().getCounters().loadedSnapshotCount()).isZero();

        node.getDisk().setLatency(100_000, 500_000);
        group.waitForConvergence();
        assertThat(node.getReplica().getCounters().loadedSnapshotCount()).isOne();
    }

    @Test
    void wipedReplicaCatchesUpWhenTransferOutlastsSnapshotInterval() {
        RaftGroup distantGroup = startDistantGroup(LogConfig.builder().setRetentionBytes(RETENTION_BYTES), 1_500_000);
        var node = distantGroup.getNode(2);
        node.crashProcess();
        node.getDisk().wipe();
        distantGroup.runLoad(2000, 2000);

        node.startProcess();
        distantGroup.runLoad(5000, 2000);

        assertThat(node.getReplica().isRecovering()).isFalse();
    }

    /** At one chunk for each round trip, the transfer would outlast a whole budget of entries. */
    @Test
    void wipedReplicaCatchesUpBehindALongRoundTrip() {
        RaftGroup distantGroup = startDistantGroup(LogConfig.builder().setRetentionBytes(RETENTION_BYTES), 4_000_000);
        var node = distantGroup.getNode(2);
        node.crashProcess();
        node.getDisk().wipe();
        distantGroup.cluster.getNetwork().setSendDelay(2, TimeUnit.MILLISECONDS.toNanos(100));
        distantGroup.runLoad(5000, 500);

        node.startProcess();
        distantGroup.runLoad(20_000, 500);

        assertThat(node.getReplica().isRecovering()).isFalse();
    }

    @Test
    void loweredBudgetShrinksTheSegments() {
        RaftGroup largeGroup = RaftGroup.startGroup(LogConfig.builder().setRetentionBytes(64L * RETENTION_BYTES));
        largeGroup.runLoad(2000, 2000);
        largeGroup.config.setRetentionBytes(RETENTION_BYTES);
        largeGroup.cluster.getNodes().forEach(SimulatedNode::crashProcess);
        largeGroup.cluster.startStoppedNodes();

        largeGroup.runLoad(5000, 2000);

        assertThat(countRetainedBytes(largeGroup.getLeader())).isLessThan(RETENTION_BYTES + 300_000);
    }

    /** The third replica applies nothing, so it saves no snapshot. Its transfer outlasts several snapshots of the leader. */
    @Test
    void interruptedTransferContinuesWhenItsSourceHasANewerSnapshot() {
        RaftGroup distantGroup = startDistantGroup(
                LogConfig.builder().setRetentionBytes(8 << 20).setBatchesFollowerApplies(true), 1_500_000);
        var node = distantGroup.getNode(2);
        node.getDisk().setApplyLatency(TimeUnit.HOURS.toNanos(1));
        distantGroup.cluster.getNetwork().setSendDelay(2, TimeUnit.MILLISECONDS.toNanos(100));

        for (int round = 0; round < 15; round++) {
            distantGroup.runLoad(1500, 600);
            distantGroup.cluster.getNetwork().breakConnection(0, 2);
        }

        assertThat(node.getDisk().listFiles()).anyMatch(name -> name.startsWith("snapshot-"));
    }

    @Test
    void followerWithStalledDiskDefersSnapshotsByOneBudgetAtMost() {
        group.getNode(2).getDisk().setLatency(60_000_000_000L, 60_000_000_000L);

        for (int round = 0; round < 20; round++) {
            group.runLoad(200, 2000);
            assertThat(countRetainedBytes(group.getLeader())).isLessThan(RETENTION_BYTES + 500_000);
        }
    }

    @Test
    void leaderStopsInsteadOfSendingDamagedSnapshot() {
        var leader = group.getLeader();
        group.runLoad(2000, 2000);
        group.runForMs(1000);
        leader.getDisk().listFiles().stream()
                .filter(name -> name.startsWith("snapshot-"))
                .forEach(name -> leader.getDisk().flipBit(name, 1000));
        group.getNode(2).crashProcess();
        group.getNode(2).getDisk().wipe();
        group.getNode(2).startProcess();
        group.runForMs(1000);

        assertThat(leader.getStorageFailure()).hasMessageContainingAll("snapshot-", "is damaged");
        leader.startProcess();
        group.waitForConvergence();
    }

    /** Returns an idle group whose hops take 10 ms. */
    private static RaftGroup startDistantGroup() {
        return startDistantGroup(LogConfig.builder(), 0);
    }

    private static RaftGroup startDistantGroup(LogConfig.Builder config, int snapshotLength) {
        var distantGroup = new RaftGroup(1, config, snapshotLength);
        distantGroup.cluster.getNetwork().setLatency(10_000_000, 0);
        distantGroup.cluster.startStoppedNodes();
        distantGroup.waitForConvergence();
        distantGroup.runForMs(1000);
        return distantGroup;
    }

    /** The write-ahead log has a fixed size, and is no part of the budget. */
    private static long countRetainedBytes(SimulatedNode<?> node) {
        return node.getDisk().getUsedBytes() - RaftGroup.LOG_CAPACITY;
    }

    private long countSyncs() {
        return group.cluster.getNodes().stream()
                .mapToLong(node -> node.getDisk().getSyncCount())
                .sum();
    }
}
