package io.tidemark.replication;

import static io.tidemark.replication.SequenceMachine.GROUP_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedNetwork;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An entry has no effect on the state or on a channel before its commit. */
class ReplicaCommitTest {
    private static final LogConfig LOG_CONFIG =
            LogConfig.builder().setStandbyLazy(false).build();

    private final SequenceCluster cluster = new SequenceCluster(
            config -> ReplicaConfig.createDefault(config.node(), GROUP_COUNT, LogFactory.fromConfig(LOG_CONFIG)));
    private final SimulatedNetwork network = cluster.simulation.getNetwork();
    private final List<SimulatedNode<SequenceMachine>> nodes = cluster.simulation.getGroupNodes(0);
    private final SimulatedNode<SequenceMachine> leader = cluster.waitForLeader(0);

    @Test
    void messageIsSentOnlyAfterTheCommit() {
        pauseFollowers();
        cluster.sendMessages(0, 1, 1, 8);
        waitUntilLeaderHasSyncedEntry();
        cluster.runForMs(100);
        assertThat(cluster.getMachine(1).receivedCounts[0]).isZero();

        cluster.simulation.healFaults();

        cluster.waitUntil(() -> cluster.getMachine(1).receivedCounts[0] == 1, 20);
    }

    @Test
    void backlogAgeShowsDeliveryOnAChannelThatIsNeverEmpty() {
        SimulatedNode<SequenceMachine> sender = cluster.waitForLeader(1);
        assertThat(sendPeriodicMessages(sender)).isLessThan(MILLISECONDS.toNanos(250));
        assertThat(sender.getReplica().getChannelBacklogBytes()).isPositive();

        pauseFollowers();

        assertThat(sendPeriodicMessages(sender)).isGreaterThan(MILLISECONDS.toNanos(450));
    }

    /** Returns the age of the sender's backlog after 500 ms. */
    private long sendPeriodicMessages(SimulatedNode<SequenceMachine> sender) {
        long ageNs = 0;
        for (int count = 0; count < 25; count++) {
            cluster.sendMessages(1, 0, 1, 8);
            cluster.runForMs(20);
            ageNs = sender.getReplica().sampleChannelBacklogAgeNs();
        }
        return ageNs;
    }

    /** The leader's probe on a new connection carries an acknowledgement. */
    @Test
    void messageIsAcknowledgedOnlyAfterTheCommit() {
        SimulatedNode<SequenceMachine> sender = cluster.waitForLeader(1);
        pauseFollowers();
        cluster.sendMessages(1, 0, 1, 8);
        waitUntilLeaderHasSyncedEntry();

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
        waitUntilLeaderHasSyncedEntry();
        cluster.runForMs(2000);

        network.healPartitions();
        cluster.runForMs(2000);

        assertThat(leader.getReplica().getStateMachine().sentCounts[1]).isZero();
        assertThat(leader.getReplica().getStateMachine().historyHash).isEqualTo(cluster.getMachine(0).historyHash);
    }

    private void waitUntilLeaderHasSyncedEntry() {
        long syncCount = leader.getDisk().getSyncCount();
        cluster.waitUntil(() -> leader.getDisk().getSyncCount() > syncCount, 100);
    }

    private void pauseFollowers() {
        nodes.stream().filter(node -> node.getId() != leader.getId()).forEach(SimulatedNode::pauseProcess);
    }
}
