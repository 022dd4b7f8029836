package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "stop", description = "Stop the nodes. Their data stays, and 'cluster start' resumes from it.")
final class ClusterStopCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Override
    public Integer call() throws IOException, InterruptedException {
        spec.commandLine().getOut().printf("Stopped %d nodes.%n", new LocalCluster(access.openCluster()).stopNodes());
        return ExitCode.OK;
    }
}
