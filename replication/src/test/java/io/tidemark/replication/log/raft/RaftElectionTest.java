package io.tidemark.replication.log.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.Replica;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedNetwork;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover and its absence, in simulated time. Replica 0 leads at the start of each test. */
class RaftElectionTest {
    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder());
    private final SimulatedNetwork network = group.cluster.getNetwork();
    private final long initialTerm = group.getTerm();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void preferredReplicaLeadsFirst(int replica) {
        assertThat(RaftGroup.startGroup(LogConfig.builder().setPreferredLeader(replica))
                        .getLeader()
                        .getId())
                .isEqualTo(replica);
    }

    @Test
    void killedLeaderIsReplacedWithoutTimeout() {
        group.runLoad(120, 100);
        group.getLeader().crashProcess();

        assertThat(group.commitCommand()).isLessThan(20);
    }

    @Test
    void pausedLeaderIsReplacedAfterOneTimeout() {
        group.runLoad(120, 100);
        group.getLeader().pauseProcess();

        assertThat(group.commitCommand()).isBetween(85, 120);
    }

    /** Bits 0 and 1 block the leader's outgoing links, and bits 2 and 3 its incoming links. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
    void anyPartitionOfLeaderCostsOneTimeoutAtMost(int blockedLinks) {
        group.runLoad(120, 100);
        for (int follower = 1; follower <= 2; follower++) {
            if ((blockedLinks & follower) != 0) {
                network.blockLink(0, follower);
            }
            if (((blockedLinks >> 2) & follower) != 0) {
                network.blockLink(follower, 0);
            }
        }

        assertThat(group.commitCommand()).isLessThan(420);
    }

    @Test
    void leaderThatIsCutOffOrLosesPowerIsReplacedAfterOneTimeout() {
        group.runLoad(120, 100);
        network.isolateNode(group.getLeader().getId());
        assertThat(group.commitCommand()).isLessThan(120);

        network.healPartitions();
        group.runLoad(12_000, 100);
        group.getLeader().losePower();
        assertThat(group.commitCommand()).isLessThan(120);
    }

    /** Figure 8 of the Raft paper: an entry of an earlier term can be overwritten although two replicas have it. */
    @Test
    void entriesOfEarlierTermCommitOnlyWithEntryOfCurrentTerm() {
        // The leader keeps several entries in flight only when the network dominates the commit latency.
        network.setLatency(2_000_000, 0);
        group.runLoad(100, 100);
        group.runForMs(500);
        Replica<HashChainMachine> leader = group.getLeader().getReplica();
        long commitIndex = leader.getCounters().commitIndex();
        int uncommittedCount = 5;
        network.isolateNode(1);
        network.isolateNode(2);
        group.runLoad(uncommittedCount, Replica.MAX_COMMAND_LENGTH);
        group.waitUntil(() -> !leader.isLeader());
        network.breakConnection(0, 1);
        network.healPartitions();
        network.isolateNode(2);

        group.waitUntil(() -> leader.getCounters().commitIndex() > commitIndex);

        assertThat(leader.getCounters().commitIndex()).isGreaterThan(commitIndex + uncommittedCount);
    }

    @Test
    void handoverUnderLoadNeedsNoTimeout() {
        group.runLoad(120, 100);
        group.getLeader().getReplica().startHandover();

        assertThat(group.commitCommand()).isLessThan(10);
        assertThat(group.getLeader().getId()).isNotZero();
    }

    @Test
    void handoverSkipsPausedFollower() {
        group.getNode(1).pauseProcess();
        group.runLoad(120, 100);
        group.getLeader().getReplica().startHandover();

        assertThat(group.commitCommand()).isLessThan(10);
        assertThat(group.getLeader().getId()).isEqualTo(2);
    }

    @Test
    void stallOfWholeMachineCausesNoElection() {
        group.cluster.getNodes().forEach(SimulatedNode::pauseProcess);
        group.runForMs(5000);
        group.getNode(1).resumeProcess();
        group.getNode(2).resumeProcess();
        group.runForMs(200);
        group.getNode(0).resumeProcess();
        group.runLoad(1000, 100);

        assertThat(group.getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void repeatedDelaysExtendTimeoutTemporarily() {
        for (int stall = 0; stall < 6; stall++) {
            group.cluster.getNodes().forEach(SimulatedNode::pauseProcess);
            group.runForMs(120);
            group.cluster.getNodes().forEach(SimulatedNode::resumeProcess);
            group.runLoad(50, 100);
        }
        group.getNode(0).pauseProcess();
        group.runForMs(700);
        group.getNode(0).resumeProcess();
        group.runLoad(50, 100);
        assertThat(group.getTerm()).isEqualTo(initialTerm);

        group.runForMs(10_000);
        group.getNode(0).pauseProcess();

        assertThat(group.commitCommand()).isLessThan(150);
    }

    /** The followers never stall here, so only the gaps between the heartbeats can extend their timeout. */
    @Test
    void repeatedDelaysOfLeaderAloneExtendTimeoutTemporarily() {
        for (int pauseMs : new int[] {80, 80, 80, 80, 80, 80, 220}) {
            group.getNode(0).pauseProcess();
            group.runForMs(pauseMs);
            group.getNode(0).resumeProcess();
            group.runLoad(50, 100);
        }
        assertThat(group.getTerm()).isEqualTo(initialTerm);

        group.runForMs(10_000);
        group.getNode(0).pauseProcess();

        assertThat(group.commitCommand()).isLessThan(150);
    }

    @Test
    void stallOfAllDisksCausesNoElection() {
        group.cluster.getNodes().forEach(node -> node.getDisk().setLatency(2_000_000_000, 2_000_000_000));
        group.runLoad(5000, 100);

        assertThat(group.getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void returningFollowerDoesNotDeposeLeader() {
        network.isolateNode(1);
        group.runLoad(2000, 100);
        network.healPartitions();
        group.runLoad(500, 100);
        network.breakConnection(0, 2);
        group.runLoad(500, 100);
        group.getNode(1).crashProcess();
        group.getNode(1).startProcess();
        group.waitForConvergence();

        assertThat(group.getTerm()).isEqualTo(initialTerm);
    }

    @Test
    void leaderWithStalledDiskHandsOverWhenItsBufferIsFull() {
        group.getLeader().getDisk().setLatency(60_000_000_000L, 60_000_000_000L);
        group.runLoad(200, 10_000);

        assertThat(group.getLeader().getId()).isNotZero();
        assertThat(group.commitCommand()).isLessThan(5);
    }
}
