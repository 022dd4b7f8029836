package io.tidemark.replication;

import static io.tidemark.replication.SequenceMachine.GROUP_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;

/** A running simulated cluster of {@link SequenceMachine}s. */
public final class SequenceCluster {
    public final SimulatedCluster<SequenceMachine> simulation;

    public SequenceCluster(UnaryOperator<ReplicaConfig> configure) {
        this(1, configure);
    }

    public SequenceCluster(long seed, UnaryOperator<ReplicaConfig> configure) {
        LogFactory logFactory = LogFactory.fromConfig(LogConfig.builder()
                .setRetentionBytes(1 << 20)
                .setBufferBytes(LogConfig.MIN_BUFFER_BYTES)
                .build());
        simulation = new SimulatedCluster<>(
                seed,
                GROUP_COUNT,
                (node, environment) -> new Replica<>(
                        configure.apply(ReplicaConfig.createDefault(node, GROUP_COUNT, logFactory)),
                        SequenceMachine::new,
                        environment));
        simulation.startStoppedNodes();
        runForMs(3000);
    }

    public SimulatedNode<SequenceMachine> waitForLeader(int group) {
        waitUntil(() -> simulation.findLeader(group).isPresent(), 10_000);
        return simulation.findLeader(group).orElseThrow();
    }

    public SequenceMachine getMachine(int group) {
        return waitForLeader(group).getReplica().getStateMachine();
    }

    public ReplicaCounters getCounters(int group) {
        return waitForLeader(group).getReplica().getCounters();
    }

    boolean submitCommand(int group, DirectBuffer command) {
        var leader = simulation.findLeader(group);
        leader.ifPresent(SimulatedNode::wakeUp);
        return leader.isPresent() && leader.get().getReplica().submit(command, 0, command.capacity());
    }

    public void sendMessages(int sourceGroup, int destinationGroup, int messageCount, int messageLength) {
        submitCommand(sourceGroup, SequenceMachine.createSendCommand(destinationGroup, messageCount, messageLength));
    }

    public void runForMs(long durationMs) {
        simulation.getScheduler().runFor(MILLISECONDS.toNanos(durationMs));
    }

    public void waitUntil(BooleanSupplier condition, long timeoutMs) {
        assertThat(simulation.getScheduler().runUntil(condition, MILLISECONDS.toNanos(timeoutMs)))
                .as("condition holds within %d ms", timeoutMs)
                .isTrue();
    }
}
