package io.tidemark.replication.simulated;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.NodeEnvironment;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.log.wal.WalWriter;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The process of one replica on its own host: its sockets and its two clocks. It can be started any number of times. */
class SimulatedProcess {
    final List<SimulatedNode<?>> nodes;
    final Scheduler scheduler;
    final RandomGenerator random;
    private final SimulatedNetwork network;
    private @Nullable SimulatedEndpoint endpoint;
    private boolean isPaused;
    private long clockOffsetNs;
    private long wallClockOffsetUs = 1_800_000_000_000_000L;

    SimulatedProcess(List<SimulatedNode<?>> nodes, SimulatedNetwork network, RandomGenerator random) {
        this.nodes = nodes;
        this.network = network;
        this.random = random;
        scheduler = network.getScheduler();
    }

    /** Returns the id under which the {@link SimulatedNetwork} knows this process. */
    final int getAddress() {
        return nodes.get(0).getId();
    }

    final boolean isRunning() {
        return endpoint != null;
    }

    final boolean isPaused() {
        return isPaused;
    }

    final long getClockOffsetNs() {
        return clockOffsetNs;
    }

    /** Starts on the disks as they are. The monotonic clock has a new origin. */
    final void start() {
        clockOffsetNs = random.nextLong(1L << 50);
        endpoint = network.attachEndpoint(getAddress(), this::onSocketEvent);
        startReplicas(endpoint);
    }

    final void crash() {
        if (endpoint != null) {
            endpoint.crashProcess();
        }
        listDisks().forEach(SimulatedDisk::crashProcess);
        onEnded();
    }

    final void losePower() {
        if (endpoint != null) {
            endpoint.losePower();
        }
        listDisks().forEach(SimulatedDisk::losePower);
        onEnded();
    }

    final void setPaused(boolean isPaused) {
        this.isPaused = isPaused && isRunning();
        if (!isPaused) {
            nodes.forEach(SimulatedNode::wakeUp);
        }
    }

    final void shiftClocks(long monotonicShiftNs, long wallShiftUs) {
        Invariant.check(monotonicShiftNs >= 0, "monotonic clock moves forward", monotonicShiftNs);
        clockOffsetNs += monotonicShiftNs;
        wallClockOffsetUs += wallShiftUs;
        nodes.forEach(SimulatedNode::wakeUp);
    }

    final SimulatedEndpoint getEndpoint() {
        return requireNonNull(endpoint, "process is not running");
    }

    final NodeEnvironment createEnvironment(
            SimulatedNode<?> node, Network replicaNetwork, @Nullable WalWriter walWriter) {
        return new NodeEnvironment(
                () -> scheduler.nanoTime() + clockOffsetNs,
                () -> scheduler.nanoTime() / 1000 + wallClockOffsetUs,
                replicaNetwork,
                node.getDisk(),
                random,
                () -> 0,
                walWriter);
    }

    List<SimulatedDisk> listDisks() {
        return nodes.stream().map(SimulatedNode::getDisk).toList();
    }

    void startReplicas(SimulatedEndpoint newEndpoint) {
        nodes.get(0).startReplica(createEnvironment(nodes.get(0), newEndpoint, null));
    }

    private void onSocketEvent() {
        nodes.get(0).wakeUp();
    }

    /** Runs one iteration of the event loop for {@code node}, and returns its next deadline. */
    long pollNode(SimulatedNode<?> node) {
        getEndpoint().readEvents(node.getReplica());
        return node.getReplica().poll();
    }

    void onReplicaFailure(SimulatedNode<?> node) {
        crash();
    }

    void onEnded() {
        endpoint = null;
        isPaused = false;
        nodes.forEach(SimulatedNode::removeReplica);
    }
}
