package io.tidemark.simulation.fault;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.replication.io.ReplicaIds;
import java.util.List;
import java.util.stream.IntStream;

/** Which groups run and which can communicate under a set of faults. It is derived from the faults alone. */
record SimulatedTopology(GroupLayout layout, List<LongFault> faults) {

    enum Link {
        CONNECTED,
        /** A group is down, or all traffic in one direction is blocked. */
        CUT,
        /** The checks require neither that messages arrive nor that they do not. */
        UNDEFINED
    }

    boolean isUp(int group) {
        return faults.stream().noneMatch(fault -> fault.isWithinGroup(group) && !fault.isOfSingleNodes());
    }

    Link getLink(int group, int otherGroup) {
        if (!isUp(group) || !isUp(otherGroup)) {
            return Link.CUT;
        }
        List<LongFault> cuts = faults.stream()
                .filter(fault -> group != otherGroup && fault.isBetweenGroups(group, otherGroup))
                .toList();
        if (cuts.stream().anyMatch(cut -> !cut.isOfSingleNodes())) {
            return Link.CUT;
        }
        return cuts.isEmpty() || countBlockedRoutes(group, otherGroup) < ReplicaIds.REPLICA_COUNT
                ? Link.CONNECTED
                : Link.UNDEFINED;
    }

    /**
     * Returns an upper bound for either direction. There is one route through each node of the receiving group. A fault
     * can block one on its way to that node, and one between that node and the leader.
     */
    private long countBlockedRoutes(int group, int otherGroup) {
        return faults.stream()
                        .filter(fault -> fault.isBetweenGroups(group, otherGroup))
                        .count()
                + faults.stream()
                        .filter(fault -> fault.isWithinGroup(group) || fault.isWithinGroup(otherGroup))
                        .count();
    }

    boolean isConnected(int group, int otherGroup) {
        return getLink(group, otherGroup) == Link.CONNECTED;
    }

    int countLinks(int group, Role role, Link link) {
        return (int) layout.listGroups(role)
                .filter(other -> getLink(group, other) == link)
                .count();
    }

    /** Returns whether the shard has no reason to attribute a gateway's silence to itself, and can reclaim its credit. */
    boolean canReclaim(int shardGroup) {
        int gatewayCount = countLinks(shardGroup, Role.GATEWAY, Link.CONNECTED);
        return countLinks(shardGroup, Role.ENGINE, Link.CONNECTED) == layout.engineCount()
                && countLinks(shardGroup, Role.GATEWAY, Link.UNDEFINED) == 0
                && layout.listGroups(Role.LEDGER)
                        .filter(peer -> getLink(shardGroup, peer) != Link.CUT)
                        .allMatch(peer ->
                                layout.gatewayCount() - countLinks(peer, Role.GATEWAY, Link.CUT) <= 2 * gatewayCount);
    }

    /** Returns whether some shard gets no renewals from the gateway, and cannot tell that it is itself at fault. */
    boolean mayBeFenced(int gateway) {
        return layout.listGroups(Role.LEDGER).anyMatch(shard -> !isConnected(shard, gateway) && !isCutOff(shard));
    }

    private boolean isCutOff(int shardGroup) {
        IntStream peers = layout.listGroups(Role.LEDGER).filter(peer -> isConnected(shardGroup, peer));
        return countLinks(shardGroup, Role.GATEWAY, Link.CUT) == layout.gatewayCount()
                && (countLinks(shardGroup, Role.ENGINE, Link.CUT) == layout.engineCount()
                        || peers.anyMatch(peer -> countLinks(peer, Role.GATEWAY, Link.CONNECTED) > 0));
    }
}
