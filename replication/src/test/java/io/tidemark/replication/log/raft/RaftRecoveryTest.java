package io.tidemark.replication.log.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.wal.WriteAheadLog;
import io.tidemark.replication.simulated.SimulatedDisk;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that return with an empty, old or damaged disk. Replica 0 leads at the start of each test. */
class RaftRecoveryTest {
    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder());
    private final SimulatedNode<HashChainMachine> first = group.getNode(0);
    private final SimulatedNode<HashChainMachine> second = group.getNode(1);
    private final SimulatedNode<HashChainMachine> third = group.getNode(2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldOrEmptyDiskAndLaggingReplicaWaitForTheOnlyCopy(boolean isWiped) {
        SimulatedDisk.Backup backup = second.getDisk().createBackup();
        group.cluster.getNetwork().isolateNode(third.getId());
        group.runLoad(1000, 100);
        first.crashProcess();
        second.crashProcess();
        group.runForMs(10);
        if (isWiped) {
            second.getDisk().wipe();
        } else {
            second.getDisk().restoreBackup(backup);
        }
        group.cluster.getNetwork().healPartitions();

        second.startProcess();
        assertNoLeaderEmerges();
        third.crashProcess();
        third.startProcess();
        assertNoLeaderEmerges();

        first.startProcess();
        group.waitForConvergence();
        assertThat(third.getReplica().getStateMachine().lastCommandId).isGreaterThan(1000);
    }

    @Test
    void wipedReplicaDoesNotHelpDeposedLeaderToCommit() {
        first.pauseProcess();
        group.cluster.getNetwork().isolateNode(first.getId());
        group.runLoad(1000, 100);
        second.crashProcess();
        second.getDisk().wipe();
        group.runForMs(10);
        group.cluster.getNetwork().healPartitions();
        group.cluster.getNetwork().blockLink(third.getId(), first.getId());
        group.cluster.getNetwork().blockLink(third.getId(), second.getId());
        long appliedIndex = first.getReplica().getAppliedIndex();

        second.startProcess();
        first.resumeProcess();
        assertThat(first.getReplica().isLeader()).isTrue();
        group.runLoad(2000, 100);

        assertThat(first.getReplica().getAppliedIndex()).isEqualTo(appliedIndex);
        group.cluster.healFaults();
        group.waitForConvergence();
    }

    @Test
    void restartedGroupWaitsForAllThreeUnlessOneIsDeclaredLost() {
        group.runLoad(100, 100);
        group.cluster.getNodes().forEach(SimulatedNode::losePower);
        second.startProcess();
        third.startProcess();
        assertNoLeaderEmerges();

        group.config.setLostReplica(first.getId());
        for (var node : List.of(second, third)) {
            node.crashProcess();
            node.startProcess();
        }
        group.waitForConvergence();

        first.startProcess();
        group.waitForConvergence();
        assertThat(first.getReplica().getStateMachine().lastCommandId).isGreaterThan(100);
    }

    @Test
    void entryIsOnTwoDisksWhenItCommits() {
        first.getDisk().setLatency(20_000_000, 20_000_000);
        third.getDisk().setLatency(20_000_000, 20_000_000);

        assertThat(group.commitCommand()).isGreaterThanOrEqualTo(20);
    }

    @Test
    void damagedLogIsRepairedFromPeers() throws IOException {
        group.runLoad(100, 100);
        group.cluster.getNodes().forEach(SimulatedNode::crashProcess);
        damageFirstSegment(first);

        group.cluster.startStoppedNodes();
        group.waitForConvergence();
        group.runForMs(1000);

        assertThat(group.replayDisk(first.getId())).isEqualTo(group.getCommittedEntryCount());
    }

    @Test
    void groupStaysDownWhenEveryCopyOfCommittedEntryIsDamaged() {
        group.runLoad(100, 100);
        group.runForMs(200);
        group.cluster.getNodes().forEach(SimulatedNode::crashProcess);
        group.cluster.getNodes().forEach(RaftRecoveryTest::damageFirstSegment);

        group.cluster.startStoppedNodes();

        assertThatThrownBy(this::assertNoLeaderEmerges)
                .hasStackTraceContaining("has lost committed entries: none of its three logs");
        assertThat(group.hasLeader()).isFalse();
    }

    @Test
    void twoDamagedLogsProveNoLossWhileTheThirdReplicaIsDown() {
        group.runLoad(100, 100);
        group.runForMs(200);
        group.cluster.getNodes().forEach(SimulatedNode::crashProcess);
        for (SimulatedNode<?> node : List.of(first, second)) {
            damageFirstSegment(node);
            node.startProcess();
        }
        assertNoLeaderEmerges();

        group.cluster.startStoppedNodes();

        group.waitForConvergence();
        assertThat(group.hasLeader()).isTrue();
    }

    @Test
    void failedSyncStopsLeaderAndGroupContinues() {
        first.getDisk().failNextSync();
        group.runLoad(100, 100);

        assertThat(first.getStorageFailure()).hasMessageContainingAll("Input/output error", "restart the replica");
        assertThat(group.commitCommand()).isLessThan(5);
    }

    @Test
    void fullDiskStopsReplicaAndGroupContinues() {
        second.getDisk().setWritesFailing(true);
        group.runLoad(200, 10_000);

        assertThat(second.getStorageFailure()).hasMessageContaining("No space left on device");
        assertThat(group.commitCommand()).isLessThan(5);
    }

    private void assertNoLeaderEmerges() {
        assertThat(group.cluster.getScheduler().runUntil(group::hasLeader, TimeUnit.SECONDS.toNanos(10)))
                .isFalse();
    }

    /** Also damages the write-ahead log, whose copy would repair the segment. */
    private static void damageFirstSegment(SimulatedNode<?> node) {
        node.getDisk().flipBit(WriteAheadLog.FILE_NAME, 0);
        node.getDisk().flipBit(node.getDisk().listFiles().get(0), 2001);
    }
}
