package io.tidemark.server.peer;

import io.tidemark.protocol.Role;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.util.BitSet;
import java.util.List;

/**
 * Which connection of one event loop carries the messages for each replica. A loop's address is the lowest id of its
 * replicas, whose port it shares.
 *
 * <p>A loop stays connected to its <em>partners</em>, the loops with the other replicas of its groups, so that a commit crosses
 * no queue between threads. A message to another group shares the packets to a partner in its destination's process,
 * or else takes the {@link SharedConnections}.
 */
public final class PeerRoutes {
    /** The next hop of a replica in this process. */
    static final int LOCAL = -1;

    private final int[] nextHops;
    private final BitSet partners = new BitSet();
    private boolean hasUniformPartners = true;

    /** {@code replicaIds} are those on the loop. */
    public PeerRoutes(Topology topology, List<Integer> replicaIds) {
        nextHops = new int[topology.nodes().size()];
        ProcessConfig ownProcess = topology.getProcessOf(replicaIds.get(0));
        for (int replicaId : replicaIds) {
            for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
                int peer = ReplicaIds.getNode(ReplicaIds.getGroup(replicaId), replica);
                int address = topology.getProcessOf(peer).getLoop(peer).get(0);
                partners.set(address, peer != replicaId);
                hasUniformPartners &= address == ReplicaIds.getNode(ReplicaIds.getGroup(replicaIds.get(0)), replica);
            }
        }
        for (ProcessConfig process : topology.processes()) {
            List<Integer> addresses =
                    process.loops().stream().map(loop -> loop.get(0)).toList();
            for (List<Integer> loop : process.loops()) {
                int address = loop.get(0);
                int nextHop = partners.get(address)
                        ? address
                        : addresses.stream()
                                .filter(partners::get)
                                .findFirst()
                                .orElse(findSharedAddress(topology, process));
                loop.forEach(replicaId -> nextHops[replicaId] = process.equals(ownProcess) ? LOCAL : nextHop);
            }
        }
    }

    /**
     * Returns the loop that owns the {@link SharedConnections} of {@code process}. It is an engine's if there is one, which no
     * accept waits for and no correction delays.
     */
    public static int findSharedAddress(Topology topology, ProcessConfig process) {
        return process.loops().stream()
                .map(loop -> loop.get(0))
                .filter(address -> topology.layout().getRole(ReplicaIds.getGroup(address)) == Role.ENGINE)
                .findFirst()
                .orElse(process.loops().get(0).get(0));
    }

    public boolean isPartner(int address) {
        return partners.get(address);
    }

    /** Returns whether all groups of this loop have their replicas on the same three loops, in the same order. */
    public boolean hasUniformPartners() {
        return hasUniformPartners;
    }

    int getReplicaCount() {
        return nextHops.length;
    }

    int getNextHop(int replicaId) {
        return nextHops[replicaId];
    }
}
