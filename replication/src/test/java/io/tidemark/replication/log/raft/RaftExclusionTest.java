package io.tidemark.replication.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.store.Exclusion;
import io.tidemark.replication.log.store.TermStore;
import io.tidemark.replication.simulated.SimulatedDisk;
import io.tidemark.replication.simulated.SimulatedNetwork;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts while a replica is dead. Replica 0 leads at the start of each test. */
class RaftExclusionTest {
    private static final int OUTAGE_MS = 10_000;
    private static final long STALLED_SYNC_NS = TimeUnit.HOURS.toNanos(1);
    private static final long SLOW_SYNC_NS = TimeUnit.SECONDS.toNanos(2);

    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder());
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final SimulatedNode<HashChainMachine> first = group.getNode(0);
    private final SimulatedNode<HashChainMachine> second = group.getNode(1);
    private final SimulatedNode<HashChainMachine> third = group.getNode(2);

    @ParameterizedTest
    @CsvSource({"0,1,intact", "0,2,old", "0,1,empty", "2,0,intact", "2,0,old", "2,0,empty", "2,1,old", "1,2,empty"})
    void groupResumesWhenSecondReplicaRestarts(int deadReplica, int restartedReplica, String diskState) {
        SimulatedNode<HashChainMachine> restartedNode = group.getNode(restartedReplica);
        SimulatedDisk.Backup backup = restartedNode.getDisk().createBackup();
        group.getNode(deadReplica).losePower();
        group.runLoad(OUTAGE_MS, 100);

        restartedNode.losePower();
        if (diskState.equals("old")) {
            restartedNode.getDisk().restoreBackup(backup);
        } else if (diskState.equals("empty")) {
            restartedNode.getDisk().wipe();
        }
        group.runForMs(1000);
        restartedNode.startProcess();

        assertThat(group.commitCommand()).isLessThan(1000);
        group.getNode(deadReplica).startProcess();
        group.waitForConvergence();
    }

    @Test
    void bothSurvivorsRestartRepeatedly() {
        first.losePower();
        group.runForMs(OUTAGE_MS);

        for (int restart = 0; restart < 3; restart++) {
            List.of(second, third).forEach(SimulatedNode::losePower);
            List.of(second, third).forEach(SimulatedNode::startProcess);
            assertThat(group.commitCommand()).isLessThan(1000);
        }
    }

    @Test
    void readmittedReplicaCountsAgain() {
        network.isolateNode(third.getId());
        group.runLoad(OUTAGE_MS, 100);
        network.healPartitions();
        group.runLoad(300, 100);

        first.crashProcess();

        assertThat(group.commitCommand()).isLessThan(20);
    }

    @Test
    void oldDiskDoesNotReviveEndedExclusion() {
        network.isolateNode(third.getId());
        group.runLoad(OUTAGE_MS, 100);
        SimulatedDisk.Backup backup = first.getDisk().createBackup();
        network.healPartitions();
        group.runLoad(300, 100);
        network.isolateNode(second.getId());
        group.runLoad(1000, 100);

        restoreLeaderWithoutThirdReplica(backup);
    }

    @Test
    void exclusionDoesNotEndWithoutPartner() {
        network.isolateNode(third.getId());
        group.runLoad(OUTAGE_MS, 100);
        SimulatedDisk.Backup backup = first.getDisk().createBackup();
        network.healPartitions();
        network.isolateNode(second.getId());
        int entryCount = group.getCommittedEntryCount();
        group.runLoad(2000, 100);
        assertThat(group.getCommittedEntryCount()).isEqualTo(entryCount);

        third.losePower();
        first.losePower();
        first.getDisk().restoreBackup(backup);
        network.healPartitions();
        first.startProcess();

        group.waitForConvergence();
    }

    @Test
    void excludedReplicaGetsNoVoteEvenWithWholeLog() {
        group.runForMs(1000);
        network.isolateNode(third.getId());
        group.runForMs(OUTAGE_MS);
        first.losePower();
        network.healPartitions();

        assertNoLeaderEmerges();
        first.startProcess();
        group.waitForConvergence();
    }

    @Test
    void exclusionThatPartnerHasNotSyncedDoesNotApply() {
        group.runForMs(1000);
        network.isolateNode(third.getId());
        second.getDisk().setLatency(STALLED_SYNC_NS, STALLED_SYNC_NS);
        group.runForMs(OUTAGE_MS);
        first.losePower();
        second.losePower();
        second.getDisk().setLatency(100_000, 500_000);

        first.startProcess();
        second.startProcess();

        assertNoLeaderEmerges();
    }

    @Test
    void partnerOfAnExclusionIsReplacedInsteadOfDeclaredLost() {
        network.isolateNode(third.getId());
        group.runLoad(OUTAGE_MS, 100);
        group.cluster.getNodes().forEach(SimulatedNode::losePower);
        network.healPartitions();
        group.config.setLostReplica(first.getId());

        second.startProcess();
        third.startProcess();
        assertNoLeaderEmerges();

        first.getDisk().wipe();
        group.config.setLostReplica(LogConfig.NO_REPLICA);
        first.startProcess();

        group.waitForConvergence();
    }

    /** The second and the third replica resume from their exclusion of the first, so nothing may have committed in between. */
    @Test
    void lostDiskAndCopyOfASurvivorLoseNoEntry() {
        first.crashProcess();
        group.runLoad(OUTAGE_MS, 100);
        List.of(second, third).forEach(SimulatedNode::crashProcess);
        SimulatedDisk.Backup backup = second.getDisk().createBackup();
        group.config.setLostReplica(third.getId());
        List.of(first, second).forEach(SimulatedNode::startProcess);
        group.runLoad(OUTAGE_MS, 100);

        group.config.setLostReplica(LogConfig.NO_REPLICA);
        List.of(first, second).forEach(SimulatedNode::losePower);
        second.getDisk().restoreBackup(backup);
        List.of(second, third).forEach(SimulatedNode::startProcess);

        group.waitForConvergence();
    }

    /** The third replica returns with its exclusion of the first, which is then the only one with the latest entries. */
    @ParameterizedTest
    @CsvSource({"empty,1", "empty,10000", "old,1", "old,10000"})
    void replicaThatWasDeclaredLostDoesNotReviveItsExclusion(String diskState, int loadDurationMs) {
        SimulatedDisk.Backup backup = second.getDisk().createBackup();
        first.crashProcess();
        group.runLoad(OUTAGE_MS, 100);
        List.of(second, third).forEach(SimulatedNode::crashProcess);
        declareThirdReplicaLostAsEarlierReleasesDid();
        group.runLoad(loadDurationMs, 100);
        group.config.setLostReplica(LogConfig.NO_REPLICA);
        List.of(first, second).forEach(SimulatedNode::losePower);
        if (diskState.equals("old")) {
            second.getDisk().restoreBackup(backup);
        } else {
            second.getDisk().wipe();
        }

        for (int start = 0; start < 2; start++) {
            List.of(second, third).forEach(SimulatedNode::crashProcess);
            List.of(second, third).forEach(SimulatedNode::startProcess);
            assertNoLeaderEmerges();
        }

        first.startProcess();
        group.waitForConvergence();
    }

    /** With its own disk, the third replica and the copy would be a backup of the whole group. */
    @Test
    void emptiedLostReplicaDoesNotResumeWithACopyFromTheExclusion() {
        first.crashProcess();
        group.runLoad(OUTAGE_MS, 100);
        List.of(second, third).forEach(SimulatedNode::crashProcess);
        SimulatedDisk.Backup backup = second.getDisk().createBackup();
        declareThirdReplicaLostAsEarlierReleasesDid();
        group.config.setLostReplica(LogConfig.NO_REPLICA);
        List.of(first, second).forEach(SimulatedNode::losePower);
        second.getDisk().restoreBackup(backup);
        third.getDisk().wipe();

        for (int start = 0; start < 2; start++) {
            List.of(second, third).forEach(SimulatedNode::crashProcess);
            List.of(second, third).forEach(SimulatedNode::startProcess);
            assertNoLeaderEmerges();
        }
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void groupSurvivesStopOfLeaderAfterBrokenLink(boolean isOutboundBlocked, boolean isInboundBlocked) {
        if (isOutboundBlocked) {
            network.blockLink(first.getId(), second.getId());
        }
        if (isInboundBlocked) {
            network.blockLink(second.getId(), first.getId());
        }
        group.runLoad(OUTAGE_MS, 100);

        first.getReplica().startHandover();
        first.wakeUp();
        group.waitUntil(() -> !first.getReplica().isLeader());
        first.crashProcess();

        assertThat(group.commitCommand()).isLessThan(1000);
    }

    /** The first replica has the longest log, and needs the vote of the second while the third is recovering. */
    @Test
    void groupSurvivesRestartOfThirdReplicaDuringBrokenLink() {
        network.blockLink(first.getId(), second.getId());
        network.blockLink(second.getId(), first.getId());
        group.runLoad(OUTAGE_MS, 100);

        third.crashProcess();
        group.runLoad(1000, 100);
        third.startProcess();

        assertThat(group.commitCommand()).isLessThan(1000);
    }

    @Test
    void responsesOfExcludedReplicaDoNotMakeTheGroupReady() {
        network.isolateNode(third.getId());
        group.runLoad(OUTAGE_MS, 100);
        second.crashProcess();
        network.healPartitions();

        group.runForMs(1200);

        assertThat(List.of(first, third)).noneMatch(node -> node.getReplica().canGroupCommit());
    }

    @Test
    void everyReplicaReportsWhetherTheGroupCanCommit() {
        List.of(second, third).forEach(node -> node.getDisk().setLatency(SLOW_SYNC_NS, SLOW_SYNC_NS));
        group.runLoad(1200, 100);
        assertThat(group.hasLeader()).isTrue();
        assertThat(group.cluster.getNodes()).noneMatch(node -> node.getReplica().canGroupCommit());

        second.getDisk().setLatency(100_000, 500_000);
        group.runLoad(2000, 100);
        assertThat(group.cluster.getNodes()).allMatch(node -> node.getReplica().canGroupCommit());
        group.runForMs(OUTAGE_MS);
        assertThat(group.cluster.getNodes()).allMatch(node -> node.getReplica().canGroupCommit());
    }

    /** Release 0.3.0 ended a survivor's exclusion with a record, which the lost disk lacks. */
    private void declareThirdReplicaLostAsEarlierReleasesDid() {
        var terms = new TermStore(second.getDisk());
        Exclusion active = terms.getExclusion();
        terms.adoptExclusion(
                new Exclusion(active.term(), active.step() + 3, Exclusion.Phase.NONE, LogConfig.NO_REPLICA, 0));
        group.runForMs(10);
        second.crashProcess();
        group.config.setLostReplica(third.getId());
        List.of(first, second).forEach(SimulatedNode::startProcess);
        group.commitCommand();
    }

    /** Only the first and the third replica have the latest entries. */
    private void restoreLeaderWithoutThirdReplica(SimulatedDisk.Backup backup) {
        third.losePower();
        first.losePower();
        first.getDisk().restoreBackup(backup);
        network.healPartitions();
        first.startProcess();

        assertNoLeaderEmerges();
        third.startProcess();
        group.waitForConvergence();
    }

    private void assertNoLeaderEmerges() {
        assertThat(group.cluster.getScheduler().runUntil(group::hasLeader, TimeUnit.SECONDS.toNanos(10)))
                .isFalse();
    }
}
