package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.directory.RestoreRequirement;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "List the nodes with their state, also if some are stopped or paused.")
final class ClusterStatusCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-14s %-16s %-7s %-8s %-8s %-22s %-22s %s%n";

    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Option(names = "--json", description = "Print a JSON array.")
    boolean printsJson;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "First wait until every node is ready, and fail after this time.")
    @Nullable
    Integer waitSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var cluster = new LocalCluster(access.openCluster());
        if (waitSeconds != null) {
            Bounds.checkRange("--wait", waitSeconds, 0, 86_400);
            cluster.awaitAllNodes(Duration.ofSeconds(waitSeconds));
        }
        List<NodeReport> nodes = cluster.listNodes();
        if (nodes.stream().anyMatch(node -> node.state() == NodeReport.State.RESTORE_REQUIRED)) {
            spec.commandLine().getErr().println(RestoreRequirement.STATUS);
        }
        PrintWriter output = spec.commandLine().getOut();
        if (printsJson) {
            output.println(AdminJson.writeIndented(nodes));
            return ExitCode.OK;
        }
        output.printf(ROW_FORMAT, "NODE", "STATE", "LEADER", "PID", "VERSION", "ADDRESS", "HTTP", "PROCESS");
        for (NodeReport node : nodes) {
            output.printf(
                    ROW_FORMAT,
                    node.node(),
                    Codes.getCode(node.state()),
                    node.leader() ? "yes" : "",
                    Objects.toString(node.pid(), ""),
                    Objects.toString(node.version(), ""),
                    node.address(),
                    node.httpAddress(),
                    node.process());
        }
        return ExitCode.OK;
    }
}
