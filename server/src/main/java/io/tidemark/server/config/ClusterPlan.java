package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a new topology file is generated from. Processes are assigned to {@code hosts} round-robin, so with three or more
 * hosts no two replicas of a group share one. The replicas of a host take three consecutive ports each (node, HTTP, FIX),
 * from {@code basePort} to at most {@code basePort + 999}.
 *
 * @param placement null for one process a replica
 */
public record ClusterPlan(
        GroupLayout layout,
        List<String> hosts,
        int basePort,
        boolean usesTls,
        Tuning tuning,
        @Nullable ReplicaPlacement placement) {
    public static final int DEFAULT_BASE_PORT = 7_100;
    public static final int PORTS_PER_NODE = 3;
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int MAX_NODES_PER_HOST = 1_000 / PORTS_PER_NODE;

    public ClusterPlan {
        if (hosts.isEmpty() || Set.copyOf(hosts).size() < hosts.size()) {
            throw new InvalidInputException("hosts must name at least one host, and none twice: " + hosts);
        }
        long[] hostCounts = new long[hosts.size()];
        for (int node = 0; node < layout.getGroupCount() * ReplicaIds.REPLICA_COUNT; node++) {
            hostCounts[getHostIndex(placement, hosts, node)]++;
        }
        int nodesPerHost = (int) Arrays.stream(hostCounts).max().orElseThrow();
        if (nodesPerHost > MAX_NODES_PER_HOST) {
            throw new InvalidInputException(
                    nodesPerHost + " nodes on one host exceed the limit of " + MAX_NODES_PER_HOST);
        }
        int maxBasePort = Endpoint.MAX_PORT + 1 - nodesPerHost * PORTS_PER_NODE;
        if (basePort < 1 || basePort > maxBasePort) {
            throw new InvalidInputException("base port " + basePort + " is not between 1 and " + maxBasePort);
        }
    }

    /** Plans one process for each replica. */
    public ClusterPlan(GroupLayout layout, List<String> hosts, int basePort, boolean usesTls, Tuning tuning) {
        this(layout, hosts, basePort, usesTls, tuning, null);
    }

    /** Plans a cluster on this machine's loopback interface, without TLS. */
    public static ClusterPlan createLocal(GroupLayout layout, int basePort, Tuning tuning) {
        return new ClusterPlan(layout, List.of(LOOPBACK_HOST), basePort, false, tuning);
    }

    String formatTopology(long clusterId) {
        StringBuilder text = new StringBuilder("# Tidemark topology. Every node reads the same file.\n");
        appendKey(text, "version", TopologyReader.VERSION);
        appendString(text, "cluster_id", HexFormat.of().toHexDigits(clusterId));
        appendString(text, "exchange_file", ClusterFiles.EXCHANGE_FILE);
        appendString(text, "data_directory", ClusterFiles.DATA_DIRECTORY);
        // A loopback cluster omits the key, so that TLS becomes required if a host is later edited.
        if (usesTls || !hosts.stream().allMatch(ReplicaDefinition::isLoopbackHost)) {
            appendKey(text, "tls", usesTls);
        }
        text.append("\n[tuning]\n");
        for (Setting setting : tuning.overrides().keySet()) {
            String value = tuning.getText(setting);
            appendKey(
                    text, setting.getKey(), value.matches("[0-9]+|true|false") ? value : TomlTable.quoteString(value));
        }
        for (int node = 0; node < layout.getGroupCount() * ReplicaIds.REPLICA_COUNT; node++) {
            appendNode(text, node);
        }
        return text.toString();
    }

    private void appendNode(StringBuilder text, int node) {
        int hostIndex = getHostIndex(placement, hosts, node);
        long indexOnHost = IntStream.range(0, node)
                .filter(other -> getHostIndex(placement, hosts, other) == hostIndex)
                .count();
        Endpoint address = new Endpoint(hosts.get(hostIndex), basePort + (int) indexOnHost * PORTS_PER_NODE);
        text.append("\n[[nodes]]\n");
        appendString(text, "name", ReplicaDefinition.formatName(layout, node));
        appendString(text, "host", address.host());
        appendKey(text, "port", address.port());
        appendKey(text, "http_port", address.port() + 1);
        if (layout.getRole(ReplicaIds.getGroup(node)) == Role.GATEWAY) {
            appendKey(text, "fix_port", address.port() + 2);
        }
        if (placement != null) {
            text.append(placement.formatKeys(node));
        }
    }

    private static int getHostIndex(@Nullable ReplicaPlacement placement, List<String> hosts, int node) {
        return (placement == null ? node : placement.getProcess(node)) % hosts.size();
    }

    private static void appendString(StringBuilder text, String key, String value) {
        appendKey(text, key, TomlTable.quoteString(value));
    }

    private static void appendKey(StringBuilder text, String key, Object literal) {
        text.append(key).append(" = ").append(literal).append('\n');
    }
}
