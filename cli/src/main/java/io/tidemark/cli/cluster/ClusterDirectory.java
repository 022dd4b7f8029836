package io.tidemark.cli.cluster;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.recovery.directory.CopyLayout;
import io.tidemark.recovery.directory.OutputDirectory;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.UserCredentials;
import io.tidemark.workload.replay.ClusterReplay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The directory that holds a cluster's topology and credentials. {@code path} is a real path. */
public record ClusterDirectory(Path path, Topology topology) {
    private static final int GATEWAYS_PER_SHARD = 12;
    private static final int MAX_SHARD_COUNT = 64;

    public static ClusterDirectory open(Path path) throws IOException {
        if (!isInitialized(path)) {
            throw new InvalidInputException(
                    path + " has no " + ClusterFiles.TOPOLOGY_FILE + "; 'tidemark cluster start' creates a cluster");
        }
        Path realPath = path.toRealPath();
        return new ClusterDirectory(realPath, Topology.read(realPath.resolve(ClusterFiles.TOPOLOGY_FILE)));
    }

    public static ClusterDirectory create(Path path, ClusterPlan plan, Exchange exchange) throws IOException {
        ClusterFiles.generate(path, plan, exchange);
        return open(path);
    }

    /** Refuses a backup, a standby, and what an interrupted recovery has left. */
    public static boolean isInitialized(Path path) {
        OutputDirectory.checkIsComplete(path);
        CopyLayout.checkIsNoCopy(path);
        return Files.exists(path.resolve(ClusterFiles.TOPOLOGY_FILE));
    }

    /** Without a {@code shardCount}, there is one ledger shard for every 12 gateways. */
    public static GroupLayout selectLayout(Exchange exchange, @Nullable Integer shardCount) {
        int gatewayCount = exchange.referenceData().getGatewayCount();
        int selectedCount = Objects.requireNonNullElse(shardCount, (gatewayCount - 1) / GATEWAYS_PER_SHARD + 1);
        Bounds.checkRange("--shards", selectedCount, 1, MAX_SHARD_COUNT);
        return new GroupLayout(gatewayCount, exchange.referenceData().getEngineCount(), selectedCount);
    }

    public Path getTopologyFile() {
        return path.resolve(ClusterFiles.TOPOLOGY_FILE);
    }

    public UserCredentials readCredentials() {
        return UserCredentials.read(path.resolve(ClusterFiles.USER_CREDENTIALS_FILE));
    }

    /** Returns the configuration of the first user with {@code role}. */
    public ClientConfig createClientConfig(UserRole role) {
        List<Endpoint> addresses =
                topology.nodes().stream().map(ReplicaDefinition::address).toList();
        return ClientConfig.create(addresses, List.of(readCredentials().getFirstToken(role)))
                .withTls(topology.createClientTlsContext());
    }

    /** Opens a probe of all nodes, indexed by node id. */
    public NodeProbe openProbe() throws IOException {
        ClientConfig config = createClientConfig(UserRole.OPERATOR);
        return new NodeProbe(config, config.seeds());
    }

    public ClusterReplay connectReplay() throws IOException {
        return new ClusterReplay(
                createClientConfig(UserRole.OPERATOR), readCredentials().getTokens(UserRole.MEMBER));
    }

    /** Returns whether the cluster was created from {@code exchange}. */
    public boolean hasExchange(Exchange exchange) throws IOException {
        return Exchange.readBinaryFile(topology.exchangeFile()).hasOpeningDataOf(exchange);
    }
}
