package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Tls;
import io.tidemark.replication.NodeIds;
import io.tidemark.upgrade.PreviousRelease;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A validated topology file. It holds no secret, and its paths are absolute.
 *
 * @param nodes indexed by node id
 * @param tlsDirectory holds the certificates, or is null if TLS is off
 */
public record Topology(
        long clusterId,
        GroupLayout layout,
        List<NodeConfig> nodes,
        Path exchangeFile,
        Path nodeCredentialsFile,
        @Nullable Path tlsDirectory,
        Tuning tuning) {

    public static Topology read(Path file) {
        return new TopologyReader(file).readTopology();
    }

    /** Returns the state machines that replay the log entries of release 0.1.0. */
    public PreviousRelease createPreviousRelease() {
        return new PreviousRelease(
                exchangeFile, layout, TimeUnit.MILLISECONDS.toNanos(tuning.getLong(Setting.PARK_TIMEOUT_MS)));
    }

    public NodeConfig getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("the topology has no node '" + name + "'; its nodes are "
                        + nodes.get(0).name() + " to "
                        + nodes.get(nodes.size() - 1).name()));
    }

    /** Returns how many nodes share the cores and, presumably, the disk of {@code node}, including itself. */
    public int countNodesOnHost(NodeConfig node) {
        return listNodesOnHost(node).size();
    }

    public List<NodeConfig> listNodesOnHost(NodeConfig node) {
        String host = node.address().host();
        return nodes.stream()
                .filter(other -> other.address().host().equals(host))
                .toList();
    }

    /** Returns the replica of {@code group} that should lead at first, so that leaders spread evenly over the hosts. */
    public int getPreferredLeader(int group) {
        Map<String, Integer> leaderCounts = new HashMap<>();
        NodeConfig leader = nodes.get(0);
        for (int next = 0; next <= group; next++) {
            leader = Collections.min(
                    nodes.subList(NodeIds.getNode(next, 0), NodeIds.getNode(next + 1, 0)),
                    Comparator.comparing(
                            node -> leaderCounts.getOrDefault(node.address().host(), 0)));
            leaderCounts.merge(leader.address().host(), 1, Integer::sum);
        }
        return NodeIds.getReplica(leader.id());
    }

    /** Returns the context with which a client verifies the nodes, or null if TLS is off. */
    public @Nullable SSLContext createClientTlsContext() {
        return tlsDirectory == null ? null : Tls.createClientContext(ClusterFiles.getAuthorityFile(tlsDirectory));
    }

    /** Returns the context for the listeners and peer connections of {@code node}, or null if TLS is off. */
    public @Nullable SSLContext createNodeTlsContext(NodeConfig node) {
        if (tlsDirectory == null) {
            return null;
        }
        return Tls.createServerContext(
                ClusterFiles.getAuthorityFile(tlsDirectory),
                ClusterFiles.getKeyStoreFile(tlsDirectory, node.address().host()));
    }
}
