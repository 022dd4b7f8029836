package io.tidemark.simulation.fault;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.simulation.SimulatedExchange;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A fault that lasts until it is ended.
 *
 * @param nodes the nodes that are stopped or paused, or one end of the blocked links
 * @param peerNodes the other end of the blocked links
 */
record LongFault(Kind kind, List<Integer> nodes, List<Integer> peerNodes) {

    enum Kind {
        STOP,
        PAUSE,
        /** Blocks the traffic from {@code nodes} to {@code peerNodes}. */
        ONE_WAY_CUT,
        CUT
    }

    /** Draws a stop or a pause of all nodes of {@code group}. */
    static LongFault drawLoss(RandomGenerator random, int group) {
        return new LongFault(random.nextBoolean() ? Kind.STOP : Kind.PAUSE, listNodes(IntStream.of(group)), List.of());
    }

    /** Draws a fault of {@code group}: of all its nodes or its leader, and towards one group, one role or all groups. */
    static LongFault drawFault(RandomGenerator random, SimulatedExchange exchange, int group) {
        GroupLayout layout = exchange.getLayout();
        SimulatedCluster<?> cluster = exchange.getCluster();
        List<Integer> nodes = listNodes(IntStream.of(group));
        int leader = findLeader(cluster, group);
        int peer = (group + random.nextInt(1, layout.getGroupCount())) % layout.getGroupCount();
        Kind processKind = random.nextBoolean() ? Kind.STOP : Kind.PAUSE;
        return switch (random.nextInt(14)) {
            case 0, 1, 2 -> new LongFault(processKind, nodes, List.of());
            case 3 -> new LongFault(processKind, listNodes(layout.listGroups(layout.getRole(group))), List.of());
            case 4 -> new LongFault(processKind, List.of(leader), List.of());
            case 5, 6 -> drawCut(random, nodes, listOtherNodes(IntStream.range(0, layout.getGroupCount()), group));
            case 7 -> {
                Role role = layout.getRole(peer);
                yield drawCut(random, nodes, listOtherNodes(layout.listGroups(role), group));
            }
            case 8, 9 -> drawCut(random, nodes, listNodes(IntStream.of(peer)));
            case 10 -> {
                int replica = ReplicaIds.getReplica(leader);
                yield drawCut(
                        random,
                        listHostNodes(layout, replica),
                        listHostNodes(layout, drawOtherReplica(random, replica)));
            }
            case 11, 12 -> drawCut(random, List.of(leader), List.of(findLeader(cluster, peer)));
            default -> {
                int replica = drawOtherReplica(random, ReplicaIds.getReplica(leader));
                yield drawCut(random, List.of(leader), List.of(ReplicaIds.getNode(group, replica)));
            }
        };
    }

    boolean isCut() {
        return kind == Kind.CUT || kind == Kind.ONE_WAY_CUT;
    }

    boolean isCutBetweenReplicas() {
        return isCut() && isWithinGroup(ReplicaIds.getGroup(nodes.get(0)));
    }

    /** Returns whether the fault concerns at most one node of each group, so that all keep a majority. */
    boolean isOfSingleNodes() {
        return nodes.stream().map(ReplicaIds::getGroup).distinct().count() == nodes.size();
    }

    /** Returns whether the fault can change the leader of {@code group}. */
    boolean isWithinGroup(int group) {
        return containsGroup(nodes, group) && (!isCut() || containsGroup(peerNodes, group));
    }

    boolean isBetweenGroups(int group, int otherGroup) {
        return (containsGroup(nodes, group) && containsGroup(peerNodes, otherGroup))
                || (containsGroup(nodes, otherGroup) && containsGroup(peerNodes, group));
    }

    String describeFault(GroupLayout layout) {
        return kind + " of " + describeNodes(nodes, layout)
                + (isCut() ? " to " + describeNodes(peerNodes, layout) : "");
    }

    private static LongFault drawCut(RandomGenerator random, List<Integer> nodes, List<Integer> peerNodes) {
        return switch (random.nextInt(3)) {
            case 0 -> new LongFault(Kind.ONE_WAY_CUT, nodes, peerNodes);
            case 1 -> new LongFault(Kind.ONE_WAY_CUT, peerNodes, nodes);
            default -> new LongFault(Kind.CUT, nodes, peerNodes);
        };
    }

    private static int drawOtherReplica(RandomGenerator random, int replica) {
        return (replica + random.nextInt(1, ReplicaIds.REPLICA_COUNT)) % ReplicaIds.REPLICA_COUNT;
    }

    /** Lists the nodes that share a host where three hosts run the whole cluster. */
    private static List<Integer> listHostNodes(GroupLayout layout, int replica) {
        return IntStream.range(0, layout.getGroupCount())
                .mapToObj(group -> ReplicaIds.getNode(group, replica))
                .toList();
    }

    private static int findLeader(SimulatedCluster<?> cluster, int group) {
        return cluster.findLeader(group).map(node -> node.getId()).orElse(ReplicaIds.getNode(group, 0));
    }

    private static List<Integer> listOtherNodes(IntStream groups, int excludedGroup) {
        return listNodes(groups.filter(group -> group != excludedGroup));
    }

    private static List<Integer> listNodes(IntStream groups) {
        return groups.flatMap(group -> IntStream.range(ReplicaIds.getNode(group, 0), ReplicaIds.getNode(group + 1, 0)))
                .boxed()
                .toList();
    }

    private static boolean containsGroup(List<Integer> nodes, int group) {
        return nodes.stream().anyMatch(node -> ReplicaIds.getGroup(node) == group);
    }

    private String describeNodes(List<Integer> nodes, GroupLayout layout) {
        Stream<String> groupNames =
                nodes.stream().map(ReplicaIds::getGroup).distinct().map(layout::getGroupName);
        return (isOfSingleNodes() ? "nodes " + nodes + " in " : "") + groupNames.collect(Collectors.joining(", "));
    }
}
