package io.tidemark.benchmarks.load;

import io.tidemark.cli.ReplaySchedule;
import io.tidemark.cli.cluster.command.NewClusterOptions;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.workload.replay.driver.ReplayOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that makes a {@link LoadRun}. */
public final class LoadOptions {
    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Where to create the run's temporary directory. It must be on a disk, not in memory.")
    Path parentDirectory = Path.of("target");

    @Mixin
    NewClusterOptions cluster = new NewClusterOptions();

    @Option(names = "--tls", description = "Use TLS on every connection.")
    boolean usesTls;

    @Option(
            names = "--java-option",
            paramLabel = "OPTION",
            description = "A further JVM option for the nodes. Repeatable.")
    List<String> javaOptions = new ArrayList<>();

    @Mixin
    ReplaySchedule schedule = new ReplaySchedule();

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Divide the members among N clients, each with its own connections to the gateways.")
    int clientCount = 1;

    @Option(names = "--skip-audit", description = "Record no history and skip the audit. Such a run does not count.")
    boolean skipsAudit;

    @Option(names = "--keep", description = "Keep the temporary directory with the logs and the history.")
    boolean keepsFiles;

    public ReplayOptions createReplayOptions() {
        return schedule.createOptions();
    }

    public int getClientCount() {
        return clientCount;
    }

    public GroupLayout selectLayout(Exchange exchange) {
        return createPlan(exchange, ClusterPlan.LOOPBACK_HOST).layout();
    }

    /** For a fault that must affect one group only. {@code --nodes} takes precedence. */
    public void preferProcessPerReplica(Exchange exchange) {
        cluster.preferProcessPerReplica(exchange);
    }

    ClusterPlan createPlan(Exchange exchange, String host) {
        return cluster.createPlan(exchange, List.of(host), usesTls);
    }

    public boolean isAuditSkipped() {
        return skipsAudit;
    }
}
