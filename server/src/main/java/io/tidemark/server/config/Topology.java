package io.tidemark.server.config;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Tls;
import java.nio.file.Path;
import java.util.List;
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

    public NodeConfig getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvalidInputException("the topology has no node '" + name + "'; its nodes are "
                        + nodes.get(0).name() + " to "
                        + nodes.get(nodes.size() - 1).name()));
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
