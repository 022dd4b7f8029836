package io.tidemark.replication;

import static io.tidemark.replication.SequenceMachine.GROUP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedNetwork;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaSpeculationTest {
    private static final LogConfig LOG_CONFIG = LogConfig.builder()
            .setStandbyLazy(false)
            .setRetentionBytes(64 << 10)
            .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
            .build();

    private final SequenceCluster cluster = new SequenceCluster(
            config -> ReplicaConfig.createDefault(config.node(), GROUP_COUNT, LogFactory.fromConfig(LOG_CONFIG)));
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private final List<SimulatedNode<SequenceMachine>> nodes = cluster.simulation.getGroupNodes(0);
    private final SimulatedNode<SequenceMachine> leader = cluster.waitForLeader(0);

    @BeforeEach
    void enableSpeculation() {
        leader.getReplica().enableSpeculation(SpeculationListener.NONE);
    }

    /** The entry exceeds the snapshot interval, so the successor requests a snapshot before its first commit. */
    @Test
    void deposedLeaderSavesNoSnapshotOfAnUncommittedEntry() {
        SimulatedNode<SequenceMachine> successor = nodes.get((leader.getId() + 2) % nodes.size());
        network.blockLink(leader.getId(), (leader.getId() + 1) % nodes.size());
        DirectBuffer command = SequenceMachine.createSendCommand(1, 1, 8);
        var paddedCommand = new UnsafeBuffer(new byte[2 * (int) LOG_CONFIG.getSnapshotIntervalBytes()]);
        // Zero bytes would not be stored.
        paddedCommand.setMemory(0, paddedCommand.capacity(), (byte) 1);
        paddedCommand.putBytes(0, command, 0, command.capacity());
        cluster.submitCommand(0, paddedCommand);
        cluster.waitUntil(leader.getReplica()::isSpeculative, 100);
        leader.pauseProcess();
        cluster.waitUntil(() -> successor.getReplica().getLeaderReplica() == successor.getId(), 2000);

        leader.resumeProcess();
        cluster.waitUntil(
                () -> leader.getDisk().listFiles().stream().anyMatch(name -> name.matches("snapshot-[0-9]+")), 2000);
        nodes.forEach(SimulatedNode::crashProcess);
        cluster.simulation.healFaults();
        cluster.runForMs(3000);

        assertThat(leader.getReplica().getCounters().loadedSnapshotCount()).isOne();
        assertThat(leader.getReplica().getStateMachine().sentCounts[1]).isOne();
    }

    @Test
    void messageIsSentOnlyAfterTheCommit() {
        pauseFollowers();
        cluster.sendMessages(0, 1, 1, 8);
        cluster.runForMs(100);
        assertThat(leader.getReplica().isSpeculative()).isTrue();
        assertThat(cluster.getMachine(1).receivedCounts[0]).isZero();

        cluster.simulation.healFaults();

        cluster.waitUntil(() -> cluster.getMachine(1).receivedCounts[0] == 1, 20);
    }

    /** The leader's probe on a new connection carries an acknowledgement. */
    @Test
    void messageIsAcknowledgedOnlyAfterTheCommit() {
        SimulatedNode<SequenceMachine> sender = cluster.waitForLeader(1);
        pauseFollowers();
        cluster.sendMessages(1, 0, 1, 8);
        cluster.waitUntil(leader.getReplica()::isSpeculative, 100);

        network.breakConnection(sender.getId(), leader.getId());
        cluster.runForMs(100);
        assertThat(sender.getReplica().getChannelBacklogBytes()).isPositive();

        cluster.simulation.healFaults();
        cluster.waitUntil(() -> sender.getReplica().getChannelBacklogBytes() == 0, 1000);
    }

    @Test
    void replacedEntryLeavesNoEffectInTheState() {
        network.isolateNode(leader.getId());
        cluster.sendMessages(0, 1, 1, 8);
        cluster.waitUntil(leader.getReplica()::isSpeculative, 100);
        cluster.runForMs(2000);

        network.healPartitions();
        cluster.runForMs(2000);

        assertThat(leader.getReplica().getStateMachine().sentCounts[1]).isZero();
        assertThat(leader.getReplica().getStateMachine().historyHash).isEqualTo(cluster.getMachine(0).historyHash);
    }

    private void pauseFollowers() {
        nodes.stream().filter(node -> node.getId() != leader.getId()).forEach(SimulatedNode::pauseProcess);
    }
}
