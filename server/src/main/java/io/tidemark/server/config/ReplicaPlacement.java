package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.io.ReplicaIds;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns replicas to shared processes and their event loops.
 *
 * <p>Groups are placed on few distinct sets of three processes, so that a packet carries the entries of many groups. Each
 * role has its own loops, so that a correction or a sweep of a book never delays an accept.
 */
public final class ReplicaPlacement {
    public static final int MAX_CORE_COUNT = 4_096;

    private static final int SET_SIZE = ReplicaIds.REPLICA_COUNT;

    /** Three to five processes, which take groups in turn. */
    private static final class Ring {
        final int firstProcess;
        final int size;
        int nextIndex;

        Ring(int firstProcess, int size) {
            this.firstProcess = firstProcess;
            this.size = size;
        }

        IntStream listNextProcesses() {
            return IntStream.range(nextIndex, nextIndex + SET_SIZE).map(index -> firstProcess + index % size);
        }
    }

    private final GroupLayout layout;
    private final int coresPerProcess;
    private final int[] processes;

    public ReplicaPlacement(GroupLayout layout, int processCount, int coresPerProcess) {
        this(layout, assignProcesses(layout, processCount), coresPerProcess);
    }

    private ReplicaPlacement(GroupLayout layout, int[] processes, int coresPerProcess) {
        this.layout = layout;
        this.processes = processes;
        this.coresPerProcess = coresPerProcess;
    }

    /** Places the replicas of a new cluster. Returns null for one process a replica. */
    public static @Nullable ReplicaPlacement plan(
            GroupLayout layout, int hostCount, int processCount, int coresPerHost) {
        int replicaCount = layout.getGroupCount() * SET_SIZE;
        if (processCount == replicaCount) {
            return null;
        }
        if (hostCount > 1 && processCount != hostCount) {
            throw new InvalidInputException("--nodes is " + processCount + "; expected " + hostCount
                    + " for one a host, or " + replicaCount + " for one a replica");
        }
        return new ReplicaPlacement(layout, processCount, coresPerHost * hostCount / Math.max(1, processCount));
    }

    /** Like {@link #plan}, but each replica of {@code topology} stays on its host, where its data is. */
    public static @Nullable ReplicaPlacement planMove(Topology topology, int processCount, int coresPerHost) {
        List<String> replicaHosts =
                topology.nodes().stream().map(node -> node.address().host()).toList();
        List<String> hosts = replicaHosts.stream().distinct().toList();
        ReplicaPlacement placement = plan(topology.layout(), hosts.size(), processCount, coresPerHost);
        if (placement == null || hosts.size() == 1) {
            return placement;
        }
        Map<String, Integer> processesByHost = numberHosts(topology, hosts);
        return new ReplicaPlacement(
                topology.layout(),
                replicaHosts.stream().mapToInt(processesByHost::get).toArray(),
                coresPerHost);
    }

    /** A host keeps the name of its shared process, whose directory may hold a write-ahead log. The others get unused names. */
    private static Map<String, Integer> numberHosts(Topology topology, List<String> hosts) {
        Map<String, Integer> processesByHost = new HashMap<>();
        BitSet usedIndexes = new BitSet();
        for (ProcessConfig process : topology.processes()) {
            String host = topology.listReplicas(process).get(0).address().host();
            if (process.isShared() && processesByHost.putIfAbsent(host, process.getIndex()) == null) {
                usedIndexes.set(process.getIndex());
            }
        }
        for (String host : hosts) {
            usedIndexes.set(processesByHost.computeIfAbsent(host, unused -> usedIndexes.nextClearBit(0)));
        }
        return processesByHost;
    }

    /** Returns the lines of the topology file that place a replica. */
    public String formatKeys(int replicaId) {
        return "process = " + TomlTable.quoteString(ProcessConfig.formatName(getProcess(replicaId))) + "\nloop = "
                + getLoop(replicaId) + "\n";
    }

    int getProcess(int replicaId) {
        return processes[replicaId];
    }

    private int getLoop(int replicaId) {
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

    /** The loops leave almost half of the cores to the followers, the write-ahead log and the kernel. */
    private int countLoops(Role role) {
        return Math.max(1, (int) Math.round(0.56 * coresPerProcess * getShare(role)));
    }

    /** Returns the role's approximate share of a cluster's CPU time. */
    private static double getShare(Role role) {
        return switch (role) {
            case GATEWAY -> 0.6;
            case ENGINE -> 0.3;
            case LEDGER -> 0.1;
        };
    }

    /** A group goes to an empty process, else where its role has the fewest replicas, and among those where the load is least. */
    private static int[] assignProcesses(GroupLayout layout, int processCount) {
        int[] processes = new int[layout.getGroupCount() * SET_SIZE];
        if (processCount < SET_SIZE || processCount > processes.length) {
            throw new InvalidInputException("the number of nodes is " + processCount + ", but the " + processes.length
                    + " replicas need " + SET_SIZE + " to " + processes.length);
        }
        List<Ring> rings = listRings(processCount);
        double[] loads = new double[processCount];
        for (Role role : List.of(Role.LEDGER, Role.ENGINE, Role.GATEWAY)) {
            int[] roleCounts = new int[processCount];
            Comparator<Ring> order = Comparator.<Ring, Boolean>comparing(
                            ring -> ring.listNextProcesses().allMatch(process -> loads[process] > 0))
                    .thenComparingInt(ring -> ring.listNextProcesses()
                            .map(process -> roleCounts[process])
                            .sum())
                    .thenComparingDouble(ring -> ring.listNextProcesses()
                            .mapToDouble(process -> loads[process])
                            .sum());
            int[] groups = layout.listGroups(role).toArray();
            for (int group : groups) {
                Ring ring = Collections.min(rings, order);
                int[] members = ring.listNextProcesses().toArray();
                ring.nextIndex += SET_SIZE;
                for (int replica = 0; replica < SET_SIZE; replica++) {
                    processes[ReplicaIds.getNode(group, replica)] = members[replica];
                    roleCounts[members[replica]]++;
                    loads[members[replica]] += getShare(role) / groups.length;
                }
            }
        }
        return processes;
    }

    /** Rings of three, except that the last has four or five processes if three does not divide the count. */
    private static List<Ring> listRings(int processCount) {
        int ringCount = processCount / SET_SIZE;
        return IntStream.range(0, ringCount)
                .mapToObj(index ->
                        new Ring(index * SET_SIZE, SET_SIZE + (index == ringCount - 1 ? processCount % SET_SIZE : 0)))
                .toList();
    }

    private Role getRole(int replicaId) {
        return layout.getRole(ReplicaIds.getGroup(replicaId));
    }
}
