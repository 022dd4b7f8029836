package io.tidemark.benchmarks.load;

import io.tidemark.cli.WorkloadArguments;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Exits with 1 if a run fails one of the conditions in {@link LoadResult#listFailures}. */
@Command(
        name = "load",
        description = "Generate a workload, play it on a new local cluster, audit it and print one line.")
public final class LoadCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadArguments workloadArguments = new WorkloadArguments();

    @Mixin
    LoadOptions options = new LoadOptions();

    @Option(
            names = "--kill-leader",
            paramLabel = "GROUP",
            description = "Send SIGKILL to the leader of a group, such as gateway-0, in the middle of the tape.")
    @Nullable
    String killedGroup;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the report of 'tidemark replay'.")
    @Nullable
    Path reportFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        WorkloadOptions workloadOptions = workloadArguments.createBuilder().build();
        long killSecond = workloadOptions.duration().toSeconds() / 2;
        try (LoadRun run = LoadRun.startCluster(WorkloadGenerator.generate(workloadOptions), options)) {
            ProcessHandle leader = killedGroup == null ? null : run.findLeader(killedGroup);
            LoadResult result = run.playTape((second, answeredCount) -> {
                if (leader != null && second == killSecond) {
                    leader.destroyForcibly();
                }
            });
            if (reportFile != null) {
                Files.writeString(reportFile, result.report().formatJson(/* includesHistograms= */ false));
            }
            spec.commandLine().getOut().println(result.formatLine());
            return result.listFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
