package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.LocalPorts;
import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.export.PrimaryGuard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "start",
        description = "Start every node that is not running on this machine, and wait until orders can be accepted.")
final class ClusterStartCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--exchange",
            paramLabel = "DIR",
            description = "The exchange's CSV files. Required for a new cluster.")
    @Nullable
    Path exchangeDirectory;

    @Mixin
    ClusterAccess access;

    @Mixin
    NewClusterOptions options;

    @Option(names = "--tls", description = "Use TLS in a new cluster, although it listens on loopback only.")
    boolean usesTls;

    @Option(
            names = "--java-option",
            paramLabel = "OPTION",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "A further JVM option for the nodes. Repeatable.")
    List<String> javaOptions = new ArrayList<>();

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to wait for the nodes.")
    int timeoutSeconds = 240;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        Bounds.checkRange("--timeout", timeoutSeconds, 1, 86_400);
        ClusterDirectory cluster =
                ClusterDirectory.isInitialized(access.dataDirectory) ? openCluster() : createCluster();
        if (cluster.topology().standby() != null) {
            spec.commandLine()
                    .getErr()
                    .printf(
                            "Unless a node runs, the nodes wait for the standby at %s, or for: touch %s%n",
                            cluster.topology().standby(), cluster.path().resolve(PrimaryGuard.CONFIRMATION_FILE));
            spec.commandLine().getErr().flush();
        }
        int startedCount = new LocalCluster(cluster).startMissingNodes(javaOptions, Duration.ofSeconds(timeoutSeconds));
        spec.commandLine()
                .getOut()
                .printf(
                        Locale.ROOT,
                        "Started %d of %d nodes; ready after %.1f s.%n",
                        startedCount,
                        cluster.topology().processes().size(),
                        (System.nanoTime() - startNs) / 1e9);
        return ExitCode.OK;
    }

    private ClusterDirectory openCluster() throws IOException {
        ClusterDirectory cluster = access.openCluster();
        options.checkAgreesWith(cluster);
        if (usesTls && cluster.topology().tlsDirectory() == null) {
            throw new InvalidInputException("--tls is given, but " + cluster.getTopologyFile() + " does not use TLS");
        }
        if (exchangeDirectory != null && !cluster.hasExchange(ExchangeReader.read(exchangeDirectory))) {
            throw new InvalidInputException(
                    "the cluster in " + access.dataDirectory + " was created from a different exchange than "
                            + exchangeDirectory + "; omit --exchange to restart it, or choose another --data");
        }
        return cluster;
    }

    private ClusterDirectory createCluster() throws IOException {
        if (exchangeDirectory == null) {
            throw new InvalidInputException(access.dataDirectory + " holds no cluster, so --exchange is required");
        }
        Exchange exchange = OpeningExchange.readDirectory(
                exchangeDirectory, spec.commandLine().getErr());
        ClusterPlan plan = options.createPlan(exchange, List.of(ClusterPlan.LOOPBACK_HOST), usesTls);
        LocalPorts.checkRangeIsFree(plan.layout(), plan.basePort());
        return ClusterDirectory.create(access.dataDirectory, plan, exchange);
    }
}
