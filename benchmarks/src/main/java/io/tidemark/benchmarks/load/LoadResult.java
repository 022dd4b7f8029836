package io.tidemark.benchmarks.load;

import io.tidemark.audit.AuditReport;
import io.tidemark.audit.history.FalseRejectReport;
import io.tidemark.audit.history.RejectCounts;
import io.tidemark.workload.replay.LatencyDistribution;
import io.tidemark.workload.replay.LatencyKind;
import io.tidemark.workload.replay.ReplayReport;
import io.tidemark.workload.replay.ReplayReport.Count;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/** The outcome of a {@link LoadRun}. It counts if it was audited and {@link #listFailures} is empty. */
public record LoadResult(
        Duration startDuration,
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
        LatencyDistribution accept = report.getLatency(LatencyKind.ACCEPT);
        return String.format(
                Locale.ROOT,
                "rate=%.0f p50=%.2f p99=%.2f p999=%.1f worst_second=%.1f max=%.0f off_book_p99=%s cancel_p99=%.1f send_p99=%.2f"
                        + " slice_hits=%.3f%% rejects=%d false_rejects=%s elections=%d correction=%d cores=%.1f stolen=%.2f rss_mb=%d start_s=%d %s",
                report.getOrdersPerSecond(),
                accept.getPercentileUs(50) / 1e3,
                accept.getPercentileUs(99) / 1e3,
                accept.getPercentileUs(99.9) / 1e3,
                accept.getWorstSecondP99Us() / 1e3,
                accept.getPercentileUs(100) / 1e3,
                offBookP99Us.isPresent() ? String.format(Locale.ROOT, "%.1f", offBookP99Us.getAsLong() / 1e3) : "?",
                report.getLatency(LatencyKind.CANCEL).getPercentileUs(99) / 1e3,
                report.getLatency(LatencyKind.SEND).getPercentileUs(99) / 1e3,
                100 * report.getSliceHitRatio(),
                report.getLatency(LatencyKind.REJECT).getCount(),
                audit.flatMap(AuditReport::falseRejects)
                        .map(rejects -> Long.toString(rejects.getTotal().falseRejectCount()))
                        .orElse("?"),
                figures.changedLeaderCount(),
                figures.longestCorrection().toMillis(),
                figures.coreCount(),
                figures.stolenCoreCount(),
                figures.maxResidentBytes() / 1_000_000,
                startDuration.toSeconds(),
                formatVerdict());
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
