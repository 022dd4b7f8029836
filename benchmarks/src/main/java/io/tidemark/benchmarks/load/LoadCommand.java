package io.tidemark.benchmarks.load;

import io.tidemark.cli.WorkloadArguments;
import io.tidemark.margin.opening.ExchangeReader;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.tape.Tape;
import io.tidemark.workload.tape.TapeReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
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

    @Mixin
    NodeFault nodeFault = new NodeFault();

    @Option(
            names = "--exchange",
            paramLabel = "DIR",
            description = "Play this exchange and its tape.csv instead of generating them.")
    @Nullable
    Path exchangeDirectory;

    @Option(
            names = "--run-beside",
            paramLabel = "COMMAND",
            description = "Start this shell command with the tape, such as a backup of the cluster in $DATA."
                    + " After the run, its input is closed and its end awaited.")
    @Nullable
    String sideCommand;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the report of 'tidemark replay'.")
    @Nullable
    Path reportFile;

    @Option(names = "--limits", description = ProtectedExchange.DESCRIPTION)
    boolean setsLimits;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Workload workload = exchangeDirectory == null
                ? WorkloadGenerator.generate(workloadArguments.createBuilder().build())
                : new Workload(
                        ExchangeReader.read(exchangeDirectory),
                        TapeReader.read(exchangeDirectory.resolve(Workload.TAPE_FILE_NAME)));
        Tape tape = workload.tape();
        Bounds.checkRange("tape row count", tape.getRowCount(), 1, Integer.MAX_VALUE);
        long middleSecond = Math.round(tape.getTimeUs(tape.getRowCount() - 1)
                / 2e6
                / options.schedule.createOptions().speed());
        try (LoadRun run = nodeFault.startCluster(workload, options)) {
            if (setsLimits) {
                run.executeCommands(
                        ProtectedExchange.listCommands(workload.exchange().referenceData()));
            }
            var fault = new FutureTask<>(nodeFault.prepareFault(run, middleSecond));
            List<Process> sideProcesses = new CopyOnWriteArrayList<>();
            LoadResult result = run.playTape(
                    (second, answeredCount) -> {
                        if (sideCommand != null && sideProcesses.isEmpty()) {
                            sideProcesses.add(
                                    startProcess(sideCommand, run.getCluster().path()));
                        }
                    },
                    fault,
                    unaudited -> spec.commandLine().getErr().println("before the audit: " + unaudited.formatLine()));
            for (Process process : sideProcesses) {
                process.getOutputStream().close();
                if (process.waitFor() != 0) {
                    throw new IOException("the command of --run-beside has failed");
                }
            }
            if (reportFile != null) {
                Files.writeString(reportFile, result.report().formatJson(/* includesHistograms= */ false));
            }
            spec.commandLine()
                    .getErr()
                    .println("stages, mean/p99: " + result.figures().stageTimes());
            spec.commandLine().getErr().println(result.formatDetails());
            fault.get().lines().forEach(spec.commandLine().getOut()::println);
            spec.commandLine().getOut().println(result.formatLine());
            return result.listFailures().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    private static Process startProcess(String command, Path clusterDirectory) {
        var builder = new ProcessBuilder("bash", "-c", command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE);
        builder.environment().put("DATA", clusterDirectory.toString());
        try {
            return builder.start();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
