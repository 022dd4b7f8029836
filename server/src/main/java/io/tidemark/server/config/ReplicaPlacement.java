package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.NodeIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns replicas to shared processes and their event loops.
 *
 * <p>Groups are placed on few distinct sets of three processes, so that a packet carries the entries of many groups. Each
 * role has its own loops, so that a correction or a sweep of a book never delays an accept.
 */
public final class ReplicaPlacement {
    private static final int SET_SIZE = NodeIds.REPLICA_COUNT;

    private final GroupLayout layout;
    private final int processCount;
    private final int coresPerProcess;
    private final int[] processes;

    public ReplicaPlacement(GroupLayout layout, int processCount, int coresPerProcess) {
        int replicaCount = layout.getGroupCount() * SET_SIZE;
        if (processCount < SET_SIZE || processCount > replicaCount) {
            throw new InvalidInputException("the number of nodes is " + processCount + ", but the " + replicaCount
                    + " replicas need " + SET_SIZE + " to " + replicaCount);
        }
        this.layout = layout;
        this.processCount = processCount;
        this.coresPerProcess = coresPerProcess;
        processes = new int[replicaCount];
        double[] loads = new double[processCount];
        for (Role role : List.of(Role.LEDGER, Role.ENGINE, Role.GATEWAY)) {
            layout.listGroups(role).forEach(group -> placeGroup(group, loads));
        }
    }

    int getProcess(int replicaId) {
        return processes[replicaId];
    }

    int getLoop(int replicaId) {
        Role role = getRole(replicaId);
        int firstLoop = Stream.of(Role.values())
                .takeWhile(earlier -> earlier != role)
                .mapToInt(this::countLoops)
                .sum();
        long rank = IntStream.range(0, replicaId)
                .filter(other -> processes[other] == processes[replicaId] && getRole(other) == role)
                .count();
        return firstLoop + (int) (rank % countLoops(role));
    }

    /** The remaining cores serve the write-ahead log, the kernel's packets and the snapshots. */
    private int countLoops(Role role) {
        return Math.max(1, (int) (coresPerProcess * 0.7 * getShare(role)));
    }

    /** Returns the role's approximate share of a cluster's CPU time. */
    private static double getShare(Role role) {
        return switch (role) {
            case GATEWAY -> 0.6;
            case ENGINE -> 0.3;
            case LEDGER -> 0.1;
        };
    }

    private void placeGroup(int group, double[] loads) {
        List<Integer> members = Collections.min(
                listSets(),
                Comparator.<List<Integer>>comparingDouble(set -> set.stream()
                                .mapToDouble(process -> loads[process])
                                .min()
                                .orElseThrow())
                        .thenComparingDouble(set -> set.stream()
                                .mapToDouble(process -> loads[process])
                                .sum()));
        Role role = layout.getRole(group);
        for (int replica = 0; replica < SET_SIZE; replica++) {
            processes[NodeIds.getNode(group, replica)] = members.get(replica);
            loads[members.get(replica)] +=
                    getShare(role) / layout.listGroups(role).count();
        }
    }

    /** Disjoint sets, except that the last four or five processes share overlapping ones if three does not divide the count. */
    private List<List<Integer>> listSets() {
        int remainder = processCount % SET_SIZE;
        int ringSize = remainder == 0 ? 0 : SET_SIZE + remainder;
        int ringStart = processCount - ringSize;
        List<List<Integer>> sets = new ArrayList<>();
        for (int first = 0; first < ringStart; first += SET_SIZE) {
            sets.add(List.of(first, first + 1, first + 2));
        }
        for (int first = 0; first < ringSize; first++) {
            sets.add(IntStream.range(first, first + SET_SIZE)
                    .mapToObj(index -> ringStart + index % ringSize)
                    .toList());
        }
        return sets;
    }

    private Role getRole(int replicaId) {
        return layout.getRole(NodeIds.getGroup(replicaId));
    }
}
