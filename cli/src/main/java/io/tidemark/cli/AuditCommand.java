package io.tidemark.cli;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.ClusterAudit;
import io.tidemark.audit.history.RejectCounts;
import io.tidemark.audit.log.CheckedInterval;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.cli.cluster.ClusterAccess;
import io.tidemark.cli.io.CommandFailedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "audit", description = "Check the replicas' logs and a client history against every promise.")
final class AuditCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ClusterAccess cluster;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description =
                    "A history written by replay. It is compared with the logs, and its false rejects are counted.")
    @Nullable
    Path historyFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try {
            printReport(ClusterAudit.run(cluster.openCluster().topology(), historyFile));
            return ExitCode.OK;
        } catch (Violation violation) {
            throw new CommandFailedException("audit failed: " + violation.getMessage());
        }
    }

    private void printReport(AuditReport report) {
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                Locale.ROOT,
                "Replayed %,d log entries of %d groups: %,d account events, %,d transfers%n",
                report.entryCount(),
                report.groupCount(),
                report.interval().eventCount(),
                report.activity().transferCount());
        CheckedInterval interval = report.interval();
        output.printf(
                "The logs of all groups cover %s to %s%s%n",
                formatTime(interval.startUs()),
                formatTime(interval.endUs()),
                interval.isWholeHistory() ? ", the cluster's whole history" : ". Earlier orders were not checked");
        report.archive()
                .ifPresent(archive -> output.printf(
                        Locale.ROOT,
                        "The archive covers trading days %d to %d, from %s: %,d fills, %,d transfers, %,d reconciled statements%n",
                        archive.firstTradingDay(),
                        archive.lastTradingDay(),
                        formatTime(archive.completeFromUs()),
                        archive.fillCount(),
                        archive.transferCount(),
                        archive.statementCount()));
        for (AuditedPromise promise : AuditedPromise.values()) {
            boolean isChecked = !report.uncheckedPromises().contains(promise);
            output.printf("  %-8s %s%n", isChecked ? "ok" : "skipped", promise.getDescription());
        }
        report.falseRejects().ifPresent(falseRejects -> {
            output.println("False rejects: " + formatCounts(falseRejects.getTotal()));
            falseRejects.countsByMember().forEach((member, counts) -> {
                if (counts.falseRejectCount() + counts.contendedRejectCount() > 0) {
                    output.println("  " + member + ": " + formatCounts(counts));
                }
            });
        });
        report.notes().forEach(note -> output.println("Note: " + note));
        output.println("Audit passed");
    }

    private static String formatTime(long timeUs) {
        return Instant.ofEpochMilli(TimeUnit.MICROSECONDS.toMillis(timeUs)).toString();
    }

    private static String formatCounts(RejectCounts counts) {
        return String.format(
                Locale.ROOT,
                "%,d of %,d orders (%.2f per 100,000), and %,d rejects under contention",
                counts.falseRejectCount(),
                counts.orderCount(),
                100_000 * counts.getFalseRejectRatio(),
                counts.contendedRejectCount());
    }
}
