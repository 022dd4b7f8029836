package io.tidemark.cli;

import io.tidemark.cli.io.OutputFiles;
import io.tidemark.workload.history.HistoryMerge;
import io.tidemark.workload.replay.report.ReplayReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "merge", description = "Combine the files that the partitions of one replay have written.")
final class MergeCommand {
    @Spec
    CommandSpec spec;

    @Command(name = "reports", description = "Add up the counts and the latency histograms.")
    void mergeReports(
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The combined report.")
                    Path outputFile,
            @Parameters(arity = "1..*", paramLabel = "FILE", description = "The report of each partition.")
                    List<Path> inputFiles)
            throws IOException {
        ReplayReport report = ReplayReport.mergeFiles(inputFiles);
        OutputFiles.prepareFiles(inputFiles, outputFile);
        Files.writeString(outputFile, report.formatJson(false));
        ReplayCommand.printSummary(spec.commandLine().getOut(), report);
    }

    @Command(name = "histories", description = "Interleave the rows by time.")
    void mergeHistories(
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The combined history.")
                    Path outputFile,
            @Parameters(arity = "1..*", paramLabel = "FILE", description = "The history of each partition.")
                    List<Path> inputFiles)
            throws IOException {
        OutputFiles.prepareFiles(inputFiles, outputFile);
        HistoryMerge.mergeFiles(inputFiles, outputFile);
    }
}
