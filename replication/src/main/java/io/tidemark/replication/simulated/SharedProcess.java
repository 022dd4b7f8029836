package io.tidemark.replication.simulated;

import static java.util.Objects.requireNonNull;

import io.tidemark.replication.io.StoppedReplica;
import io.tidemark.replication.io.StorageException;
import io.tidemark.replication.log.wal.WalWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private final Map<Integer, WalWriter> writers = new HashMap<>();
    private final Map<Integer, StoppedReplica> stoppedReplicas = new HashMap<>();
    private @Nullable SimulatedTransport transport;

    SharedProcess(
            List<SimulatedNode<?>> nodes,
            List<? extends SimulatedNode<?>> clusterNodes,
            SimulatedNetwork network,
            RandomGenerator random,
            long logCapacity) {
        super(nodes, network, random);
        this.clusterNodes = clusterNodes;
        setLogCapacity(logCapacity);
        logDisk = new SimulatedDisk(scheduler, random);
        logDisk.setWakeUp(this::pollLogDisk);
    }

    @Override
    SimulatedDisk getLogDisk() {
        return logDisk;
    }

    @Override
    List<SimulatedDisk> listDisks() {
        return Stream.concat(super.listDisks().stream(), Stream.of(logDisk)).toList();
    }

    @Override
    void startReplicas(SimulatedEndpoint endpoint) {
        var newTransport = new SimulatedTransport(clusterNodes, nodes, endpoint);
        transport = newTransport;
        for (SimulatedNode<?> node : nodes) {
            WalWriter writer = getLog().createWriter(node);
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
        getLog().flush();
        return deadlineNs;
    }

    @Override
    void onReplicaFailure(SimulatedNode<?> node) {
        node.removeReplica();
        node.getDisk().crashProcess();
        stoppedReplicas.put(
                node.getId(),
                new StoppedReplica(node.getId(), requireNonNull(transport).createNetwork(node.getId()), scheduler));
        getLog().retireWriter(requireNonNull(writers.get(node.getId())), node.getDisk());
    }

    @Override
    void onEnded() {
        super.onEnded();
        stoppedReplicas.clear();
    }

    private void pollLogDisk() {
        try {
            logDisk.pollCompletions();
        } catch (StorageException failure) {
            onLogFailure(failure);
        }
    }
}
