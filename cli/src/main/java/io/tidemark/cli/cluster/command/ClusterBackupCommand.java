package io.tidemark.cli.cluster.command;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.recovery.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "backup", description = "Take a consistent, verified backup of a running cluster.")
final class ClusterBackupCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "BACKUP",
            description = "A new or empty directory. It will hold the cluster's credentials.")
    Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long timeUs = Backup.writeBackup(access.openCluster().topology(), outputDirectory);
        spec.commandLine()
                .getOut()
                .printf(
                        "Wrote and verified %s, with the state of %s.%n",
                        outputDirectory, ClusterRecoverCommand.formatTime(timeUs));
        return ExitCode.OK;
    }
}
