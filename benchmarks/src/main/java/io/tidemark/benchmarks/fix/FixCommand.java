package io.tidemark.benchmarks.fix;

import io.tidemark.cli.ReplaySchedule;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.ReplayOptions;
import io.tidemark.workload.replay.ReplayReport;
import io.tidemark.workload.tape.Tape;
import io.tidemark.workload.tape.TapeReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The counterpart of {@code tidemark replay} for FIX: the same open-loop generator and the same report. */
@Command(
        name = "fix",
        description = "Play the orders of a tape against a running cluster over FIX, and print the report.")
public final class FixCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The cluster's directory.")
    Path dataDirectory;

    @Option(names = "--tape", required = true, paramLabel = "FILE", description = "The tape.")
    Path tapeFile;

    @Mixin
    ReplaySchedule schedule;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ReplayOptions options = schedule.createOptions();
        Tape tape = TapeReader.read(tapeFile);
        ReplayReport report = Replay.playTape(tape, new FixTarget(ClusterDirectory.open(dataDirectory), tape), options);
        spec.commandLine().getOut().println(report.formatJson(options.partitionCount() > 1));
        return report.getCount(ReplayReport.Count.UNANSWERED) == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
