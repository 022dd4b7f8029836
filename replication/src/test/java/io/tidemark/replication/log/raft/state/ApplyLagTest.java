package io.tidemark.replication.log.raft.state;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.raft.HashChainMachine;
import io.tidemark.replication.log.raft.RaftGroup;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that acknowledge entries without applying them. Replica 0 is preferred, and leads at the start of each test. */
class ApplyLagTest {
    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder().setBatchesFollowerApplies(true));

    @Test
    void preferredReplicaThatDoesNotApplyGetsNoHandover() {
        SimulatedNode<HashChainMachine> preferred = group.getNode(0);
        preferred.crashProcess();
        group.commitCommand();
        preferred.startProcess();
        group.waitForConvergence();
        group.runForMs(1000);

        preferred.getDisk().setApplyLatency(HOURS.toNanos(1));
        group.commitCommand();

        for (int elapsedMs = 0; elapsedMs < 30_000; elapsedMs++) {
            group.runForMs(1);
            assertThat(preferred.getReplica().getLeaderReplica()).isNotZero();
        }
    }

    /** The replica has the longest log, so the other survivor cannot win before it has received that log. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void electedReplicaThatDoesNotApplyHandsOver(int replica) {
        group.getNode(replica).getDisk().setApplyLatency(HOURS.toNanos(1));
        group.cluster.getNetwork().blockLink(0, 3 - replica);
        group.runLoad(60, 100);

        group.getNode(0).crashProcess();

        assertThat(group.commitCommand()).isLessThan(1000);
    }

    @Test
    void followerLagsUntilItAppliesAgain() {
        SimulatedNode<HashChainMachine> follower = group.getNode(1);
        follower.getDisk().setApplyLatency(SECONDS.toNanos(4));
        group.commitCommand();

        group.runForMs(3000);
        assertThat(follower.getReplica().isLagging()).isTrue();

        follower.getDisk().resetApplyLatency();
        group.runForMs(1500);
        assertThat(follower.getReplica().isLagging()).isFalse();
    }

    @Test
    void followerThatAppliesTooSlowlyLagsWithoutInterruption() {
        SimulatedNode<HashChainMachine> follower = group.getNode(1);
        follower.getDisk().setApplyLatency(MILLISECONDS.toNanos(200));
        group.runLoad(10_000, 1000);

        for (int round = 0; round < 500; round++) {
            group.runLoad(20, 1000);
            assertThat(follower.getReplica().isLagging()).isTrue();
        }
    }

    @Test
    void followerLagsWhileItsDiskAcceptsNoEntries() {
        group.getNode(1).getDisk().setLatency(HOURS.toNanos(1), HOURS.toNanos(1));

        group.runLoad(4000, 1000);

        assertThat(group.getNode(1).getReplica().isLagging()).isTrue();
    }

    @Test
    void loadAndPausesCauseNoLag() {
        group.runLoad(1000, 1000);
        group.cluster.getNodes().forEach(SimulatedNode::pauseProcess);
        group.runForMs(10_000);
        group.cluster.getNodes().forEach(SimulatedNode::resumeProcess);

        for (int round = 0; round < 1000; round++) {
            group.runLoad(5, 1000);
            assertThat(group.cluster.getNodes())
                    .noneMatch(node -> node.getReplica().isLagging());
        }
    }
}
