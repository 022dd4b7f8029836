package io.tidemark.benchmarks.scenario;

import io.tidemark.benchmarks.load.LoadOptions;
import io.tidemark.benchmarks.load.LoadRun;
import io.tidemark.cli.TrafficArguments;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.csv.ExchangeWriter;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Exits with 1 if a target is missed or the audit fails. */
abstract class ScenarioCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    TrafficArguments traffic = new TrafficArguments();

    @Mixin
    LoadOptions loadOptions = new LoadOptions();

    @Option(
            names = "--write-exchange",
            paramLabel = "DIR",
            description = "Only write the exchange files, for 'tidemark cluster init'.")
    @Nullable
    Path exchangeDirectory;

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Use this running, unused cluster of those files. Only the history is audited, not its logs.")
    @Nullable
    Path clusterDirectory;

    abstract List<WorkloadOptions> listWorkloadOptions();

    /** Plays the tape of {@code run} and adds the scenario's figures. */
    abstract void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException;

    Workload createWorkload(WorkloadOptions options) {
        return WorkloadGenerator.generate(options);
    }

    LoadRun startCluster(Workload workload) throws IOException, InterruptedException {
        return LoadRun.startCluster(workload, loadOptions);
    }

    @Override
    public final Integer call() throws IOException, InterruptedException {
        List<WorkloadOptions> runOptions = listWorkloadOptions();
        if (runOptions.size() > 1 && (exchangeDirectory != null || clusterDirectory != null)) {
            throw new InvalidInputException("--write-exchange and --cluster need --utilization");
        }
        if (exchangeDirectory != null) {
            ExchangeWriter.write(
                    createWorkload(runOptions.get(0)).exchange(), Files.createDirectories(exchangeDirectory));
            return ExitCode.OK;
        }
        FigureTable table = new FigureTable(spec.commandLine().getOut());
        for (WorkloadOptions options : runOptions) {
            table.addHeading("%s: %d gateways, %d engines, %d accounts, %d orders/s for %d s, %d%% utilization, seed %d"
                    .formatted(
                            options.scenario(),
                            options.gatewayCount(),
                            options.engineCount(),
                            options.accountCount(),
                            options.ordersPerSecond(),
                            options.duration().toSeconds(),
                            options.utilizationPercent(),
                            options.seed()));
            try (var run = new ScenarioRun(
                    createWorkload(options), loadOptions, clusterDirectory, this::startCluster, table)) {
                measureFigures(options, run, table);
            }
        }
        return table.areTargetsMet() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
