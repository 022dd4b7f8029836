package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.HostBundles;
import io.tidemark.recovery.LossReport;
import io.tidemark.recovery.Recovery;
import io.tidemark.recovery.checkpoint.LostFill;
import io.tidemark.recovery.checkpoint.LostInterval;
import io.tidemark.recovery.directory.OutputDirectory;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "recover", description = "Write a new, halted cluster from a backup, a standby or surviving replicas.")
final class ClusterRecoverCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "SOURCE",
            description =
                    "A backup, a standby, or the directory of the stopped cluster or of one of its hosts."
                            + " Repeatable: each group's longest log counts, and each other file comes from the first that has it.")
    List<Path> sources;

    @Mixin
    ClusterAccess access;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Replaces the cluster's hosts, in the order of its topology file.")
    List<String> hosts = new ArrayList<>();

    @Option(
            names = "--primary-is-off",
            description = "Asserts that no node of the first site runs. Required to recover from a standby.")
    boolean isPrimaryOff;

    @Mixin
    BundleOptions bundleOptions;

    static String formatTime(long timeUs) {
        return Instant.ofEpochMilli(TimeUnit.MICROSECONDS.toMillis(timeUs)).toString();
    }

    @Override
    public Integer call() throws IOException {
        HostBundles bundles = bundleOptions.createBundles();
        Recovery.Result result;
        boolean hasBundles;
        try (OutputDirectory output = OutputDirectory.create(access.dataDirectory)) {
            result = Recovery.recoverCluster(sources, hosts, isPrimaryOff, output.getPath());
            hasBundles = hasSeveralHosts(result.topology());
            if (hasBundles) {
                var cluster = new ClusterDirectory(output.getPath(), result.topology());
                bundles.writeBundles(cluster);
                HostBundles.linkReplicaFiles(cluster);
            }
            output.markComplete();
        }
        printResult(result, spec.commandLine().getOut());
        if (hasBundles) {
            spec.commandLine().getOut().print(bundles.describeInstallation(access.dataDirectory));
        }
        return ExitCode.OK;
    }

    private static boolean hasSeveralHosts(Topology topology) {
        return topology.nodes().stream()
                        .map(node -> node.address().host())
                        .distinct()
                        .count()
                > 1;
    }

    private void printResult(Recovery.Result result, PrintWriter output) {
        Path directory = access.dataDirectory;
        LongSummaryStatistics timesUs = result.checkpointTimesUs();
        LostInterval lost = result.lost();
        output.printf("Recovered the cluster into %s.%n", directory);
        if (timesUs.getCount() > 0) {
            output.printf(
                    "Its groups have the state of %s to %s. Whatever followed is lost.%n",
                    formatTime(timesUs.getMin()), formatTime(timesUs.getMax()));
        }
        output.println(result.firstEnd() + ".");
        output.printf(
                "The sources hold %d later trades (%s) and %d later transfers and commands (%s)%s.%n",
                lost.fills().stream().mapToLong(LostFill::tradeId).distinct().count(),
                directory.resolve(LossReport.FILLS_FILE),
                lost.changes().size(),
                directory.resolve(LossReport.CHANGES_FILE),
                lost.endTimeUs() == 0 ? "" : ", up to " + formatTime(lost.endTimeUs()));
        output.println("No source has anything else, so check the withdrawals since that state against the bank.");
        output.println(
                "The cluster starts with its orders cancelled, and refuses orders and withdrawals until 'desk resume --market'.");
        if (result.hasNewAuthority()) {
            output.printf(
                    "A host had no key store, so all are new: give every client %s.%n",
                    directory.resolve("tls/ca.pem"));
        }
    }
}
