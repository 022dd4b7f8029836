package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.HostBundles;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.edit.NodeRelocation;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "move-node",
        description =
                "Give a node, or all nodes of a host, another machine while the cluster trades. This adds, drains or replaces a host.")
final class ClusterMoveNodeCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Parameters(paramLabel = "NODE", arity = "0..1", description = "A process, such as node-1.")
    @Nullable
    String nodeName;

    @Option(names = "--all-from", paramLabel = "HOST", description = "Move every node of this host instead.")
    @Nullable
    String sourceHost;

    @Option(
            names = "--host",
            required = true,
            paramLabel = "HOST",
            description = "The new host. It may be the old name, for a new machine that takes it over.")
    String host;

    @Override
    public Integer call() throws IOException {
        ClusterDirectory cluster = access.openCluster();
        Optional<HostBundles> bundles = HostBundles.findSettings(cluster);
        List<ProcessConfig> processes = selectProcesses(cluster.topology());
        PrintWriter output = spec.commandLine().getOut();
        if (processes.isEmpty()) {
            output.printf("%s has no node.%n", sourceHost);
        } else {
            NodeRelocation.relocateProcesses(cluster.getTopologyFile(), processes, host);
            output.printf(
                    "Assigned %s to %s.%n",
                    processes.stream().map(ProcessConfig::name).collect(Collectors.joining(", ")), host);
        }
        if (bundles.isPresent()) {
            bundles.get().writeBundles(access.openCluster());
            output.printf(
                    """
                    1. Check that the other hosts' nodes are ready, and copy %1$s to %2$s/ on every host.
                    2. Stop and disable the moved nodes on the old machine, if it still runs.
                    3. Install %3$s/ on %4$s, and start tidemark.target there.
                    """,
                    cluster.getTopologyFile(),
                    bundles.get().stateDirectory(),
                    cluster.path().resolve(HostBundles.HOSTS_DIRECTORY).resolve(host),
                    host);
        } else {
            output.println("Stop the moved nodes, if they still run, and run 'cluster start'.");
        }
        output.println("Move no other node until 'cluster status --wait 600' succeeds.");
        return ExitCode.OK;
    }

    private List<ProcessConfig> selectProcesses(Topology topology) {
        if ((nodeName == null) == (sourceHost == null)) {
            throw new InvalidInputException("give either NODE or --all-from");
        }
        if (nodeName != null) {
            return List.of(topology.getProcess(nodeName));
        }
        List<ProcessConfig> processes = topology.processes().stream()
                .filter(process ->
                        topology.listReplicas(process).get(0).address().host().equals(sourceHost))
                .toList();
        // After a completed command, the new host has the nodes.
        if (processes.isEmpty()
                && topology.nodes().stream()
                        .noneMatch(node -> node.address().host().equals(host) && node.incarnation() > 0)) {
            throw new InvalidInputException("--all-from " + sourceHost + " is not a host of the cluster");
        }
        return processes;
    }
}
