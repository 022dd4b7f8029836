package io.tidemark.replication.simulated;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.store.WalRecovery;
import io.tidemark.replication.log.wal.WalWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The process of one replica on its own host: its sockets, its two clocks, and a write-ahead log in the replica's directory. It can
 * be started any number of times.
 */
class SimulatedProcess {
    final List<SimulatedNode<?>> nodes;
    final Scheduler scheduler;
    final RandomGenerator random;
    private final SimulatedNetwork network;
    private @Nullable SimulatedEndpoint endpoint;
    private @Nullable SimulatedSharedLog log;

    /** Small enough to wrap around and to fill up. */
    private long logCapacity = 128 << 10;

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

    final void setLogCapacity(long logCapacity) {
        this.logCapacity = logCapacity;
    }

    /** Starts on the disks as they are. The monotonic clock has a new origin. */
    final void start() {
        clockOffsetNs = random.nextLong(1L << 50);
        endpoint = network.attachEndpoint(getAddress(), this::onSocketEvent);
        try {
            log = new SimulatedSharedLog(
                    scheduler, getLogDisk(), logCapacity, mapDisks(SimulatedNode::getDisk), random, this::onLogFailure);
        } catch (IOException error) {
            onLogFailure(new StorageException(getLogDisk(), error));
            return;
        }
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

    final long getWallTimeUs() {
        return scheduler.nanoTime() / 1000 + wallClockOffsetUs;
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

    final SimulatedSharedLog getLog() {
        return requireNonNull(log, "process has not started");
    }

    /** Returns the directory that {@code node} would have after a power loss now, and the recovery of the log. */
    final SimulatedDisk recoverSyncedState(SimulatedNode<?> node) {
        SimulatedDisk copy = node.getDisk().copySyncedState();
        try {
            WalRecovery.emptyLog(
                    getLogDisk().copySyncedState(),
                    mapDisks(other -> other.getId() == node.getId() ? copy : new SimulatedDisk(scheduler, random)));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return copy;
    }

    final NodeEnvironment createEnvironment(SimulatedNode<?> node, Network replicaNetwork, WalWriter walWriter) {
        return new NodeEnvironment(
                () -> scheduler.nanoTime() + clockOffsetNs,
                this::getWallTimeUs,
                replicaNetwork,
                node.getDisk(),
                random,
                () -> 0,
                walWriter);
    }

    SimulatedDisk getLogDisk() {
        return nodes.get(0).getDisk();
    }

    List<SimulatedDisk> listDisks() {
        return nodes.stream().map(SimulatedNode::getDisk).toList();
    }

    void startReplicas(SimulatedEndpoint newEndpoint) {
        SimulatedNode<?> node = nodes.get(0);
        node.startReplica(createEnvironment(node, newEndpoint, getLog().createWriter(node)));
    }

    private void onSocketEvent() {
        nodes.get(0).wakeUp();
    }

    /** Runs one iteration of the event loop for {@code node}, and returns its next deadline. */
    long pollNode(SimulatedNode<?> node) {
        getEndpoint().readEvents(node.getReplica());
        long deadlineNs = node.getReplica().poll();
        getLog().flush();
        return deadlineNs;
    }

    void onReplicaFailure(SimulatedNode<?> node) {
        crash();
    }

    void onEnded() {
        endpoint = null;
        isPaused = false;
        nodes.forEach(SimulatedNode::removeReplica);
        if (log != null) {
            log.stop();
        }
    }

    final void onLogFailure(StorageException failure) {
        nodes.forEach(node -> node.setStorageFailure(failure));
        crash();
    }

    private Map<Integer, Disk> mapDisks(Function<SimulatedNode<?>, Disk> selector) {
        Map<Integer, Disk> disks = new LinkedHashMap<>();
        nodes.forEach(node -> disks.put(node.getId(), selector.apply(node)));
        return disks;
    }
}
