package io.tidemark.benchmarks.failover;

import io.tidemark.benchmarks.load.LoadOptions;
import io.tidemark.benchmarks.load.LoadResult;
import io.tidemark.benchmarks.load.LoadRun;
import io.tidemark.cli.WorkloadArguments;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.replay.report.ReplayReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "failover",
        description =
                "Measure what clients see under load when leaders are starved of CPU, killed, paused or hand over, "
                        + "and when followers are slow or dead. The faults determine the duration.")
public final class FailoverCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    WorkloadArguments workloadArguments = new WorkloadArguments();

    @Mixin
    LoadOptions options = new LoadOptions();

    @Option(names = "--repeats", paramLabel = "N", description = "Trials of each fault of each role's leader.")
    int repeatCount = 3;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Bounds.checkRange("--repeats", repeatCount, 0, 100);
        Workload generated = WorkloadGenerator.generate(workloadArguments
                .createBuilder()
                .duration(FaultSchedule.computeDuration(repeatCount))
                .build());
        var workload = new Workload(DepositProbe.extendExchange(generated.exchange()), generated.tape());
        try (LoadRun run = LoadRun.startCluster(workload, options);
                var deposits = new DepositProbe(run.getCluster());
                NodeProbe probe = run.getCluster().openProbe()) {
            var schedule = new FaultSchedule(run, deposits, probe);
            var faults = new FutureTask<>(() -> {
                schedule.injectFaults(System.nanoTime(), repeatCount);
                return schedule;
            });
            LoadResult result = run.playTape((second, answeredCount) -> {
                if (second == 0) {
                    new Thread(faults, "fault-schedule").start();
                }
            });
            PrintWriter output = spec.commandLine().getOut();
            faults.get().printFigures(output, result.report());
            long unansweredCount = result.report().getCount(ReplayReport.Count.UNANSWERED);
            output.printf(
                    Locale.ROOT,
                    "%,.0f new orders/s, %d unanswered, rejects %s, audit %s%n",
                    result.report().getOrdersPerSecond(),
                    unansweredCount,
                    result.report().getRejectsByReason(),
                    result.audit().isPresent() ? "passed" : "skipped");
            return unansweredCount == 0 && schedule.isComplete() ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
