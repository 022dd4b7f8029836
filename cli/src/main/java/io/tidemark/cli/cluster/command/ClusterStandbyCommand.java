package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.recovery.Standby;
import io.tidemark.reference.model.Bounds;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "standby",
        description = "Follow all logs of a cluster from another site, until this process is stopped.")
final class ClusterStandbyCommand implements Callable<Integer> {
    @Mixin
    ClusterAccess access;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "STANDBY",
            description = "The standby's directory, from which 'cluster recover' promotes it.")
    Path outputDirectory;

    @Option(
            names = "--verification-interval",
            paramLabel = "SECONDS",
            description = "How often to verify the copy by a replay, and delete its older files.")
    int verificationIntervalSeconds = 300;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Bounds.checkRange("--verification-interval", verificationIntervalSeconds, 1, 86_400);
        Standby.followCluster(
                access.openCluster().topology(), outputDirectory, Duration.ofSeconds(verificationIntervalSeconds));
        return ExitCode.OK;
    }
}
