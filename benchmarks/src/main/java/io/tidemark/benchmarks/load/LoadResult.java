package io.tidemark.benchmarks.load;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.RejectCounts;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.replay.report.LatencyDistribution;
import io.tidemark.workload.replay.report.LatencyKind;
import io.tidemark.workload.replay.report.ReplayReport;
import io.tidemark.workload.replay.report.ReplayReport.Count;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The outcome of a {@link LoadRun}. It counts if it was audited and {@link #listFailures} is empty. */
public record LoadResult(
        Duration startDuration,
        Duration auditDuration,
        ReplayReport report,
        ClusterFigures figures,
        OptionalLong offBookP99Us,
        Optional<AuditReport> audit) {
    private static final double MAX_FALSE_REJECT_RATIO = 1e-5;
    private static final Duration CORRECTION_CYCLE = Duration.ofSeconds(2);
    private static final long MAX_FINAL_MEDIAN_US = 100_000;

    /** A new order causes about this many bytes of messages between groups. */
    private static final int CHANNEL_BYTES_PER_ORDER = 150;

    /** Names each condition of a counted run that this one fails. */
    public List<String> listFailures() {
        List<String> failures = new ArrayList<>();
        if (report.getCount(Count.UNANSWERED) > 0) {
            failures.add(report.getCount(Count.UNANSWERED) + " unanswered");
        }
        if (audit.isPresent()
                && audit.get().falseRejects().filter(LoadResult::isWithinLimit).isEmpty()) {
            failures.add("false rejects");
        }
        if (figures.longestCorrection().compareTo(CORRECTION_CYCLE) > 0) {
            failures.add("slow correction");
        }
        if (hasBacklog()) {
            failures.add("backlog");
        }
        return failures;
    }

    /** Returns {@code key=value} pairs, with latencies in milliseconds, and the verdict. */
    public String formatLine() {
        return String.join(" ", formatLatencies(), formatCredit(), formatCost(), formatVerdict());
    }

    /** Returns the accept p99 of each second in milliseconds, and the rejected orders by reason. */
    public String formatDetails() {
        LatencyDistribution accept = report.getLatency(LatencyKind.ACCEPT);
        return LongStream.range(0, accept.getSecondCount())
                .mapToObj(second -> Long.toString(Math.round(accept.getPercentileUs(99, second, second + 1) / 1e3)))
                .collect(Collectors.joining(",", "p99_by_second=", " rejects=" + report.getRejectsByReason()));
    }

    private String formatLatencies() {
        LatencyDistribution accept = report.getLatency(LatencyKind.ACCEPT);
        LatencyDistribution cancel = report.getLatency(LatencyKind.CANCEL);
        String line = String.format(
                Locale.ROOT,
                "rate=%.0f p50=%.2f p99=%.2f p999=%.1f worst_second=%.1f first_second=%.1f later_p99=%.2f max=%.0f"
                        + " cancel_p50=%.2f cancel_p99=%.1f cancel_p999=%.1f replace_p99=%.1f off_book_p99=%s send_p99=%.2f",
                report.getOrdersPerSecond(),
                accept.getPercentileUs(50) / 1e3,
                accept.getPercentileUs(99) / 1e3,
                accept.getPercentileUs(99.9) / 1e3,
                accept.getWorstSecondP99Us() / 1e3,
                accept.getPercentileUs(99, 0, 1) / 1e3,
                accept.getPercentileUs(99, 1, accept.getSecondCount()) / 1e3,
                accept.getPercentileUs(100) / 1e3,
                cancel.getPercentileUs(50) / 1e3,
                cancel.getPercentileUs(99) / 1e3,
                cancel.getPercentileUs(99.9) / 1e3,
                report.getLatency(LatencyKind.REPLACE).getPercentileUs(99) / 1e3,
                offBookP99Us.isPresent() ? String.format(Locale.ROOT, "%.1f", offBookP99Us.getAsLong() / 1e3) : "?",
                report.getLatency(LatencyKind.SEND).getPercentileUs(99) / 1e3);
        long minuteCount = (accept.getSecondCount() + 59) / 60;
        return minuteCount < 2
                ? line
                : LongStream.range(0, minuteCount)
                        .mapToObj(minute -> String.format(
                                Locale.ROOT, "%.2f", accept.getPercentileUs(99, 60 * minute, 60 * minute + 60) / 1e3))
                        .collect(Collectors.joining(",", line + " p99_by_minute=", ""));
    }

    private String formatCredit() {
        return String.format(
                Locale.ROOT,
                "slice_hits=%.3f%% ledger_requests_per_1000=%.1f rejects=%d %s",
                100 * report.getSliceHitRatio(),
                report.getLedgerRequestsPerThousandOrders(),
                report.getLatency(LatencyKind.REJECT).getCount(),
                audit.flatMap(AuditReport::falseRejects)
                        .map(LoadResult::formatFalseRejects)
                        .orElse("false_rejects=?"));
    }

    private static String formatFalseRejects(FalseRejectReport rejects) {
        RejectCounts total = rejects.getTotal();
        Map.Entry<String, RejectCounts> worst = rejects.countsByMember().entrySet().stream()
                .filter(member -> member.getKey().startsWith(Workload.MARKET_MAKER_PREFIX))
                .max(Comparator.comparingDouble(member -> member.getValue().getFalseRejectRatio()))
                .orElse(Map.entry("none", new RejectCounts(0, 0, 0)));
        return String.format(
                Locale.ROOT,
                "false_rejects=%d false_per_100000=%.2f worst_maker_per_100000=%s:%.2f contended=%d",
                total.falseRejectCount(),
                1e5 * total.getFalseRejectRatio(),
                worst.getKey(),
                1e5 * worst.getValue().getFalseRejectRatio(),
                total.contendedRejectCount());
    }

    private String formatCost() {
        double microsecondsPerCore = 1e6 / Math.max(1, report.getOrdersPerSecond());
        return String.format(
                Locale.ROOT,
                "elections=%d correction=%d cores=%.1f cpu_us_per_order=%.1f driver_cores=%.1f stolen=%.2f rss_mb=%d start_s=%d audit_s=%d",
                figures.changedLeaderCount(),
                figures.longestCorrection().toMillis(),
                figures.coreCount(),
                figures.coreCount() * microsecondsPerCore,
                figures.driverCoreCount(),
                figures.stolenCoreCount(),
                figures.maxResidentBytes() / 1_000_000,
                startDuration.toSeconds(),
                auditDuration.toSeconds());
    }

    private String formatVerdict() {
        List<String> failures = listFailures();
        if (!failures.isEmpty()) {
            return "FAILED: " + String.join(", ", failures);
        }
        return audit.isPresent() ? "counted" : "unaudited";
    }

    /** Returns whether the tape ended with requests queueing, or with over a second of traffic in the channels. */
    private boolean hasBacklog() {
        return report.getLatency(LatencyKind.ACCEPT).getLastSecondMedianUs() > MAX_FINAL_MEDIAN_US
                || report.getLatency(LatencyKind.CANCEL).getLastSecondMedianUs() > MAX_FINAL_MEDIAN_US
                || figures.channelBacklogBytes() > report.getOrdersPerSecond() * CHANNEL_BYTES_PER_ORDER;
    }

    /** Judges all orders together, and those of the member that sent the most. */
    private static boolean isWithinLimit(FalseRejectReport rejects) {
        RejectCounts busiest =
                Collections.max(rejects.countsByMember().values(), Comparator.comparingLong(RejectCounts::orderCount));
        return Math.max(rejects.getTotal().getFalseRejectRatio(), busiest.getFalseRejectRatio())
                < MAX_FALSE_REJECT_RATIO;
    }
}
