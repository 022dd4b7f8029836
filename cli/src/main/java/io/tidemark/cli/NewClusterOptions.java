package io.tidemark.cli;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.margin.Exchange;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.Setting;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.Tuning;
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

    public ClusterPlan createPlan(Exchange exchange, List<String> hosts, boolean usesTls) {
        return new ClusterPlan(
                ClusterDirectory.selectLayout(exchange, shardCount),
                hosts,
                Objects.requireNonNullElse(basePort, ClusterPlan.DEFAULT_BASE_PORT),
                usesTls,
                Tuning.parse(settings));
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
