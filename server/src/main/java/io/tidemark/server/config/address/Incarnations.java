package io.tidemark.server.config.address;

import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The highest incarnation of each process that this process knows, from its topology at the start or from a handshake. Peers refuse a lower
 * one, so a replaced process cannot vote beside its successor. The successor recovers from both peers of a group, which have therefore
 * refused the old one before it takes part. Thread-safe.
 */
public final class Incarnations {
    private final AtomicInteger[] valuesByReplica;

    public Incarnations(Topology topology) {
        valuesByReplica = new AtomicInteger[topology.nodes().size()];
        for (ProcessConfig process : topology.processes()) {
            var value = new AtomicInteger(topology.getIncarnation(process));
            process.listReplicaIds().forEach(replicaId -> valuesByReplica[replicaId] = value);
        }
    }

    /** Each replica has its own process. */
    public Incarnations(int... incarnations) {
        valuesByReplica =
                IntStream.of(incarnations).mapToObj(AtomicInteger::new).toArray(AtomicInteger[]::new);
    }

    public int getReplicaCount() {
        return valuesByReplica.length;
    }

    public int getIncarnation(int replicaId) {
        return valuesByReplica[replicaId].get();
    }

    /** Records the incarnation of an authenticated peer. */
    public void raiseIncarnation(int replicaId, int incarnation) {
        valuesByReplica[replicaId].accumulateAndGet(incarnation, Math::max);
    }
}
