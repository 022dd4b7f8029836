package io.tidemark.replication.log.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bound that a new leader logs on the time between its first entry and the previous one. Replica 0 leads at first. */
class OmittedTimeTest {
    private final RaftGroup group = RaftGroup.startGroup(LogConfig.builder());

    @BeforeEach
    void exchangeProbes() {
        group.runLoad(500, 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void boundCoversTheGapWithLittleExcess(int idleMs) {
        group.runForMs(idleMs);
        group.getLeader().losePower();

        HashChainMachine machine = waitForSuccessor();

        assertThat(machine.omittedNs).isGreaterThan(MILLISECONDS.toNanos(idleMs + 80));
        assertThat(machine.maxOmittedNs).isBetween(machine.omittedNs, machine.omittedNs + MILLISECONDS.toNanos(80));
    }

    @Test
    void boundCoversMessagesThatArriveLate() {
        group.cluster.getNetwork().isolateNode(0);
        group.cluster.getNetwork().isolateNode(1);
        group.runLoad(200, 100);
        group.getNode(0).losePower();
        group.runForMs(3000);
        group.cluster.getNetwork().healPartitions();

        HashChainMachine machine = waitForSuccessor();

        assertThat(machine.maxOmittedNs)
                .isGreaterThanOrEqualTo(machine.omittedNs)
                .isGreaterThan(MILLISECONDS.toNanos(3000));
    }

    @Test
    void restartedGroupLogsNoBound() {
        group.cluster.getNodes().forEach(SimulatedNode::losePower);
        group.cluster.startStoppedNodes();

        assertThat(waitForSuccessor().maxOmittedNs).isNegative();
    }

    private HashChainMachine waitForSuccessor() {
        group.waitUntil(group::hasLeader);
        return group.getLeader().getReplica().getStateMachine();
    }
}
