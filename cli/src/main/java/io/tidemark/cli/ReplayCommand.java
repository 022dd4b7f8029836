package io.tidemark.cli;

import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.cli.io.OutputFiles;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.workload.replay.ClusterReplay;
import io.tidemark.workload.replay.Replay;
import io.tidemark.workload.replay.driver.ReplayOptions;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.replay.report.ReplayReport.Count;
import io.tidemark.workload.tape.Tape;
import io.tidemark.workload.tape.TapeReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "replay", description = "Play a tape open-loop through the client library, and measure the answers.")
final class ReplayCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess access;

    @Option(names = "--tape", required = true, paramLabel = "FILE", description = "The requests, as .csv or .csv.gz.")
    Path tapeFile;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Record everything sent and received, as .csv or .csv.gz.")
    @Nullable
    Path historyFile;

    @Option(names = "--report", paramLabel = "FILE", description = "Write the counts and latencies as JSON.")
    @Nullable
    Path reportFile;

    @Mixin
    ReplaySchedule schedule;

    @Option(
            names = "--echo",
            description =
                    "Send nothing to the cluster: answer each request in this process, to measure the load generator alone.")
    boolean usesEcho;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ReplayOptions options = schedule.createOptions();
        if (usesEcho && historyFile != null) {
            throw new InvalidInputException("--echo writes no --history");
        }
        ClusterDirectory cluster = access.openCluster();
        Tape tape = TapeReader.read(tapeFile);
        ClusterReplay replay = cluster.connectReplay();
        OutputFiles.prepareFiles(List.of(tapeFile), historyFile, reportFile);
        ReplayReport report = usesEcho
                ? replay.playAgainstEcho(tape, options)
                : replay.playTape(tape, options, historyFile, Replay.ProgressListener.NONE);
        if (reportFile != null) {
            Files.writeString(reportFile, report.formatJson(options.partitionCount() > 1));
        }
        printSummary(spec.commandLine().getOut(), report);
        return ExitCode.OK;
    }

    /** Prints the main figures, and then throws if a request is unanswered. */
    static void printSummary(PrintWriter output, ReplayReport report) {
        output.printf(
                Locale.ROOT,
                "%,d requests, %,d new orders (%,.0f/s), %,d accepted, %,d fills%n",
                report.getCount(Count.REQUESTS),
                report.getCount(Count.ORDERS),
                report.getOrdersPerSecond(),
                report.getCount(Count.ACCEPTED),
                report.getCount(Count.FILLS));
        output.printf(
                Locale.ROOT,
                "%.3f%% of credit checks answered from local slices, %,d ledger requests%n",
                100 * report.getSliceHitRatio(),
                report.getCount(Count.LEDGER_REQUESTS));
        report.getRejectsByReason()
                .forEach((reason, count) -> output.printf(Locale.ROOT, "%,d new orders rejected: %s%n", count, reason));
        report.getOtherRejectsByReason()
                .forEach((reason, count) ->
                        output.printf(Locale.ROOT, "%,d other requests rejected: %s%n", count, reason));
        output.printf("%-12s %9s %9s %9s %9s %17s%n", "latency (ms)", "p50", "p99", "p99.9", "max", "worst second p99");
        for (LatencyKind kind : LatencyKind.values()) {
            LatencyDistribution latency = report.getLatency(kind);
            if (latency.getCount() > 0) {
                output.printf(
                        Locale.ROOT,
                        "%-12s %9.2f %9.2f %9.2f %9.2f %17.2f%n",
                        Codes.getCode(kind),
                        latency.getPercentileUs(50) / 1e3,
                        latency.getPercentileUs(99) / 1e3,
                        latency.getPercentileUs(99.9) / 1e3,
                        latency.getPercentileUs(100) / 1e3,
                        latency.getWorstSecondP99Us() / 1e3);
            }
        }
        if (report.getCount(Count.UNANSWERED) > 0) {
            throw new CommandFailedException(
                    report.getCount(Count.UNANSWERED) + " requests are unanswered, and their outcome is unknown");
        }
    }
}
