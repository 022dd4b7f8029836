package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ReplicaPlacement;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Setting;
import io.tidemark.server.config.tuning.Tuning;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that shape a new cluster's topology. */
public final class NewClusterOptions {
    @Option(
            names = "--base-port",
            paramLabel = "N",
            description = "The nodes of a host use ports N to N + 999. Default: " + ClusterPlan.DEFAULT_BASE_PORT)
    @Nullable
    Integer basePort;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "The number of ledger shards. Default: one for every 12 gateways")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "A setting of the topology file's [tuning] table. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The number of processes, from 3, among which the replicas are divided. "
                    + "Default: 3 on one machine, and one for each host otherwise")
    @Nullable
    Integer nodeCount;

    @Option(
            names = "--cores",
            paramLabel = "N",
            description = "The cores of each host, which determine the number of event loops. Default: this machine's")
    @Nullable
    Integer coreCount;

    /** Selects one process for each replica, unless {@code --nodes} was given. */
    public void preferProcessPerReplica(Exchange exchange) {
        if (nodeCount == null) {
            nodeCount = ClusterDirectory.selectLayout(exchange, shardCount).getGroupCount() * ReplicaIds.REPLICA_COUNT;
        }
    }

    public ClusterPlan createPlan(Exchange exchange, List<String> hosts, boolean usesTls) {
        GroupLayout layout = ClusterDirectory.selectLayout(exchange, shardCount);
        return new ClusterPlan(
                layout,
                hosts,
                Objects.requireNonNullElse(basePort, ClusterPlan.DEFAULT_BASE_PORT),
                usesTls,
                Tuning.parse(settings),
                placeReplicas(layout, hosts.size()));
    }

    /** Returns null for one process a replica. */
    @Nullable
    ReplicaPlacement placeReplicas(GroupLayout layout, int hostCount) {
        int replicaCount = layout.getGroupCount() * ReplicaIds.REPLICA_COUNT;
        int processCount = Objects.requireNonNullElse(
                nodeCount, hostCount == 1 ? ReplicaIds.REPLICA_COUNT : Math.min(hostCount, replicaCount));
        int hostCoreCount =
                Objects.requireNonNullElse(coreCount, Runtime.getRuntime().availableProcessors());
        Bounds.checkRange("--cores", hostCoreCount, 1, ReplicaPlacement.MAX_CORE_COUNT);
        return ReplicaPlacement.plan(layout, hostCount, processCount, hostCoreCount);
    }

    /** Refuses an option that contradicts an existing cluster, instead of ignoring it. */
    void checkAgreesWith(ClusterDirectory cluster) {
        Topology topology = cluster.topology();
        checkEqual(
                cluster,
                "--base-port",
                basePort,
                topology.nodes().get(0).address().port());
        checkEqual(cluster, "--shards", shardCount, topology.layout().shardCount());
        if (nodeCount != null && nodeCount != topology.processes().size()) {
            throw new InvalidInputException("--nodes is " + nodeCount + ", but " + cluster.getTopologyFile() + " has "
                    + topology.processes().size() + "; 'tidemark cluster place' changes that");
        }
        Tuning tuning = Tuning.parse(settings);
        for (Setting setting : tuning.overrides().keySet()) {
            checkEqual(
                    cluster,
                    setting.getKey(),
                    tuning.getText(setting),
                    topology.tuning().getText(setting));
        }
    }

    private static void checkEqual(ClusterDirectory cluster, String option, @Nullable Object given, Object existing) {
        if (given != null && !given.equals(existing)) {
            throw new InvalidInputException(
                    option + " is " + given + ", but " + cluster.getTopologyFile() + " has " + existing);
        }
    }
}
