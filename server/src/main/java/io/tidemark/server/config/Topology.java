package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.Tls;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.upgrade.PreviousReleases;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A validated topology file. It holds no secret, and its paths are absolute.
 *
 * @param nodes the replicas, indexed by id
 * @param tlsDirectory holds the certificates, or is null if TLS is off
 * @param standby where the standby listens, or null if there is none
 * @param file the topology file, or null if the addresses are not those of a file
 */
public record Topology(
        long clusterId,
        GroupLayout layout,
        List<ReplicaDefinition> nodes,
        List<ProcessConfig> processes,
        Path exchangeFile,
        Path nodeCredentialsFile,
        @Nullable Path tlsDirectory,
        Tuning tuning,
        @Nullable Endpoint standby,
        @Nullable Path file) {

    public static Topology read(Path file) {
        return readAs(file, file);
    }

    /** Returns the topology that a copy of {@code file} at {@code location} has, with that copy's paths. */
    public static Topology readAs(Path file, Path location) {
        return new TopologyReader(file, location).readTopology();
    }

    /** Returns the state machines that replay the log entries of earlier releases. */
    public PreviousReleases createPreviousReleases() {
        return new PreviousReleases(
                exchangeFile, layout, TimeUnit.MILLISECONDS.toNanos(tuning.getLong(Setting.PARK_TIMEOUT_MS)));
    }

    public ReplicaDefinition getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("the topology has no node '" + name + "'; its nodes are "
                        + nodes.get(0).name() + " to "
                        + nodes.get(nodes.size() - 1).name()));
    }

    /** Returns the process that {@code tidemark node --id} starts under {@code name}. */
    public ProcessConfig getProcess(String name) {
        return processes.stream()
                .filter(process -> process.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException(name + " runs in the process "
                        + getProcessOf(getNode(name).id()).name() + "; start that instead"));
    }

    public ProcessConfig getProcessOf(int replicaId) {
        return processes.stream()
                .filter(process -> process.loops().stream().anyMatch(loop -> loop.contains(replicaId)))
                .findFirst()
                .orElseThrow();
    }

    public List<ReplicaDefinition> listReplicas(ProcessConfig process) {
        return process.listReplicaIds().stream().map(nodes::get).toList();
    }

    /** Returns the highest incarnation among the replicas of {@code process}, which differ after a new placement. */
    public int getIncarnation(ProcessConfig process) {
        return listReplicas(process).stream()
                .mapToInt(ReplicaDefinition::incarnation)
                .max()
                .orElseThrow();
    }

    /** Returns how many processes share the cores and, presumably, the disk of {@code node}, including its own. */
    public int countProcessesOnHost(ReplicaDefinition node) {
        return (int) processes.stream()
                .filter(process -> isOnSameHost(nodes.get(process.loops().get(0).get(0)), node))
                .count();
    }

    /**
     * Returns the replica of {@code group} that should lead, so that each role's leaders spread evenly over the hosts,
     * then over their processes, and then over those processes' loops.
     */
    public int getPreferredLeader(int group) {
        return ReplicaIds.getReplica(listPreferredLeaders(group).get(group).id());
    }

    /** Returns 1 and 2 alternately for the groups that prefer one replica number on one host, so that two hosts share them. */
    public int getSuccessorOffset(int group) {
        List<ReplicaDefinition> leaders = listPreferredLeaders(group);
        ReplicaDefinition leader = leaders.get(group);
        long rank = leaders.stream()
                .filter(other -> other.originalHost().equals(leader.originalHost())
                        && ReplicaIds.getReplica(other.id()) == ReplicaIds.getReplica(leader.id()))
                .count();
        return 2 - (int) (rank % 2);
    }

    private List<ReplicaDefinition> listPreferredLeaders(int lastGroup) {
        Map<Object, Integer> leaderCounts = new HashMap<>();
        List<ReplicaDefinition> leaders = new ArrayList<>();
        for (int next = 0; next <= lastGroup; next++) {
            Map<ReplicaDefinition, List<Object>> scopes = new LinkedHashMap<>();
            nodes.subList(ReplicaIds.getNode(next, 0), ReplicaIds.getNode(next + 1, 0))
                    .forEach(node -> scopes.put(node, listLeaderScopes(node)));
            Function<ReplicaDefinition, int[]> counts = node -> scopes.getOrDefault(node, List.of()).stream()
                    .mapToInt(scope -> leaderCounts.getOrDefault(scope, 0))
                    .toArray();
            ReplicaDefinition leader = Collections.min(
                    scopes.keySet(),
                    Comparator.<ReplicaDefinition>comparingInt(node -> counts.apply(node)[0])
                            .thenComparingLong(this::countLaterReplicasOfRoleOnHost)
                            .thenComparing(counts, Arrays::compare));
            listLeaderScopes(leader).forEach(scope -> leaderCounts.merge(scope, 1, Integer::sum));
            leaders.add(leader);
        }
        return leaders;
    }

    /** Returns the context with which a client verifies the nodes, or null if TLS is off. */
    public @Nullable SSLContext createClientTlsContext() {
        return tlsDirectory == null ? null : Tls.createClientContext(ClusterFiles.getAuthorityFile(tlsDirectory));
    }

    /** Returns the context for the listeners and peer connections of {@code node}, or null if TLS is off. */
    public @Nullable SSLContext createNodeTlsContext(ReplicaDefinition node) {
        if (tlsDirectory == null) {
            return null;
        }
        return Tls.createServerContext(
                ClusterFiles.getAuthorityFile(tlsDirectory),
                ClusterFiles.getKeyStoreFile(tlsDirectory, node.address().host()));
    }

    /** Returns the sets of replicas in which {@code node} counts as a leader, the most important first. */
    private List<Object> listLeaderScopes(ReplicaDefinition node) {
        Role role = layout.getRole(node.getGroup());
        ProcessConfig process = getProcessOf(node.id());
        String host = node.originalHost();
        return List.of(
                List.of(host, role),
                List.of(process.name(), role),
                process.getLoop(node.id()),
                List.of(host),
                List.of(process.name()));
    }

    /** A host with fewer of them has fewer further chances to get its share of the leaders. */
    private long countLaterReplicasOfRoleOnHost(ReplicaDefinition node) {
        return nodes.stream()
                .filter(other -> other.getGroup() > node.getGroup()
                        && layout.getRole(other.getGroup()) == layout.getRole(node.getGroup())
                        && other.originalHost().equals(node.originalHost()))
                .count();
    }

    private static boolean isOnSameHost(ReplicaDefinition first, ReplicaDefinition second) {
        return first.address().host().equals(second.address().host());
    }
}
