package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.HostBundles;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.config.ReplicaPlacement;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "place",
        description = "Divide the replicas of a stopped cluster among another number of processes. "
                + "Each keeps its host, ports and data.")
final class ClusterPlaceCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Option(
            names = "--nodes",
            required = true,
            paramLabel = "N",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The number of processes, from 3. On several hosts, that of the hosts or of the replicas.")
    int nodeCount;

    @Option(
            names = "--cores",
            paramLabel = "N",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The cores of each host, which determine the number of event loops. Default: this machine's")
    int coreCount = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException {
        Bounds.checkRange("--cores", coreCount, 1, ReplicaPlacement.MAX_CORE_COUNT);
        ClusterDirectory cluster = access.openCluster();
        Optional<HostBundles> bundles = HostBundles.findSettings(cluster);
        new LocalCluster(cluster).placeReplicas(ReplicaPlacement.planMove(cluster.topology(), nodeCount, coreCount));
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                "Placed %d replicas on %d nodes.%n", cluster.topology().nodes().size(), nodeCount);
        if (bundles.isPresent()) {
            bundles.get().writeBundles(access.openCluster());
            output.printf(
                    """
                    Copy cluster.toml of %s/HOST/ to %s/ on each host, replace systemd/ there, and run:
                      rm /etc/systemd/system/tidemark-*.service
                      cp %2$s/systemd/* /etc/systemd/system/ && systemctl daemon-reload && systemctl start tidemark.target
                    """,
                    access.dataDirectory.resolve(HostBundles.HOSTS_DIRECTORY),
                    bundles.get().stateDirectory());
        }
        return ExitCode.OK;
    }
}
