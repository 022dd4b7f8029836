package io.tidemark.replication.simulated;

import static java.util.Objects.requireNonNull;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.StoppedReplica;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.wal.WalRecovery;
import io.tidemark.replication.log.wal.WalWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A process with many replicas on one write-ahead log and one transport. As on a real event loop, a replica is polled only
 * for its own input or deadline, and its failure leaves the others running.
 */
final class SharedProcess extends SimulatedProcess {
    private final List<? extends SimulatedNode<?>> clusterNodes;
    private final SimulatedDisk logDisk;
    private final long logCapacity;
    private final Map<Integer, WalWriter> writers = new HashMap<>();
    private final Map<Integer, StoppedReplica> stoppedReplicas = new HashMap<>();
    private @Nullable SimulatedTransport transport;
    private @Nullable SimulatedSharedLog log;

    SharedProcess(
            List<SimulatedNode<?>> nodes,
            List<? extends SimulatedNode<?>> clusterNodes,
            SimulatedNetwork network,
            RandomGenerator random,
            long logCapacity) {
        super(nodes, network, random);
        this.clusterNodes = clusterNodes;
        this.logCapacity = logCapacity;
        logDisk = new SimulatedDisk(scheduler, random);
    }

    SimulatedDisk getLogDisk() {
        return logDisk;
    }

    /** Returns the directory that {@code node} would have after a power loss now, and the recovery of the log. */
    SimulatedDisk recoverSyncedState(SimulatedNode<?> node) {
        SimulatedDisk copy = node.getDisk().copySyncedState();
        try {
            WalRecovery.emptyLog(
                    logDisk.copySyncedState(),
                    mapDisks(other -> other.getId() == node.getId() ? copy : new SimulatedDisk(scheduler, random)));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return copy;
    }

    @Override
    List<SimulatedDisk> listDisks() {
        return Stream.concat(super.listDisks().stream(), Stream.of(logDisk)).toList();
    }

    @Override
    void startReplicas(SimulatedEndpoint endpoint) {
        var newTransport = new SimulatedTransport(clusterNodes, nodes, endpoint);
        transport = newTransport;
        SimulatedSharedLog newLog;
        try {
            newLog = new SimulatedSharedLog(
                    scheduler, logDisk, logCapacity, mapDisks(SimulatedNode::getDisk), random, this::onLogFailure);
        } catch (IOException error) {
            onLogFailure(new StorageException(logDisk, error));
            return;
        }
        log = newLog;
        for (SimulatedNode<?> node : nodes) {
            WalWriter writer = newLog.createWriter(node);
            writers.put(node.getId(), writer);
            node.startReplica(createEnvironment(node, newTransport.createNetwork(node.getId()), writer));
        }
    }

    /** The first node reads the sockets for all. */
    @Override
    long pollNode(SimulatedNode<?> node) {
        SimulatedTransport currentTransport = requireNonNull(transport);
        if (node.getId() == getAddress()) {
            getEndpoint().readEvents(currentTransport);
        }
        StoppedReplica stoppedReplica = stoppedReplicas.get(node.getId());
        if (stoppedReplica != null) {
            currentTransport.readEvents(node.getId(), stoppedReplica);
            return Long.MAX_VALUE;
        }
        currentTransport.readEvents(node.getId(), node.getReplica());
        long deadlineNs = node.getReplica().poll();
        requireNonNull(log).flush();
        return deadlineNs;
    }

    @Override
    void onReplicaFailure(SimulatedNode<?> node) {
        node.removeReplica();
        node.getDisk().crashProcess();
        stoppedReplicas.put(
                node.getId(),
                new StoppedReplica(node.getId(), requireNonNull(transport).createNetwork(node.getId()), scheduler));
        requireNonNull(log).retireWriter(requireNonNull(writers.get(node.getId())), node.getDisk());
    }

    @Override
    void onEnded() {
        super.onEnded();
        if (log != null) {
            log.stop();
        }
        stoppedReplicas.clear();
    }

    private void onLogFailure(StorageException failure) {
        nodes.forEach(node -> node.setStorageFailure(failure));
        crash();
    }

    private Map<Integer, Disk> mapDisks(Function<SimulatedNode<?>, Disk> selector) {
        Map<Integer, Disk> disks = new LinkedHashMap<>();
        nodes.forEach(node -> disks.put(node.getId(), selector.apply(node)));
        return disks;
    }
}
