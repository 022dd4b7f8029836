package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.HostBundles;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.io.ReplicaIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = "Write the topology, credentials, TLS keys and systemd units of a cluster on several hosts.")
final class ClusterInitCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--exchange", required = true, paramLabel = "DIR", description = "The exchange's CSV files.")
    Path exchangeDirectory;

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "At least three host names or IP addresses.")
    List<String> hosts;

    @Mixin
    ClusterAccess access;

    @Mixin
    NewClusterOptions options;

    @Option(names = "--no-tls", description = "Send tokens and orders unencrypted.")
    boolean omitsTls;

    @Mixin
    BundleOptions bundleOptions;

    @Override
    public Integer call() throws IOException {
        if (hosts.size() < ReplicaIds.REPLICA_COUNT) {
            throw new InvalidInputException("--hosts has " + hosts.size() + " entries, but the "
                    + ReplicaIds.REPLICA_COUNT + " replicas of a group need a host each");
        }
        HostBundles bundles = bundleOptions.createBundles();
        Exchange exchange = OpeningExchange.readDirectory(
                exchangeDirectory, spec.commandLine().getErr());
        var cluster =
                ClusterDirectory.create(access.dataDirectory, options.createPlan(exchange, hosts, !omitsTls), exchange);
        bundles.writeBundles(cluster);
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote %d nodes for %d hosts. %s",
                        cluster.topology().processes().size(),
                        hosts.size(),
                        bundles.describeInstallation(access.dataDirectory));
        return ExitCode.OK;
    }
}
