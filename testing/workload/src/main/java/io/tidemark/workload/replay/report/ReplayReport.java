package io.tidemark.workload.replay.report;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.tape.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.agrona.collections.Object2LongCounterMap;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The counts and latencies of a replay. Reports of threads and of partitions add up exactly. Not thread-safe. */
public final class ReplayReport {
    private static final int VERSION = 1;
    private static final String DURATION_KEY = "duration_us";
    private static final String ORDER_REJECTS_KEY = "rejected_by_reason";
    private static final String OTHER_REJECTS_KEY = "other_rejected_by_reason";

    /** The report's key is the name in lower case. */
    public enum Count {
        REQUESTS,
        ORDERS,
        ACCEPTED,
        /** A trade between two accounts of the replay counts twice. */
        FILLS,
        UNANSWERED,
        SLICE_HITS,
        SLICE_MISSES,
        LEDGER_REQUESTS
    }

    private final Object2LongCounterMap<Count> counts = new Object2LongCounterMap<>(0);
    private final Object2LongCounterMap<Reason> orderRejects = new Object2LongCounterMap<>(0);
    private final Object2LongCounterMap<Reason> otherRejects = new Object2LongCounterMap<>(0);
    private final Map<LatencyKind, LatencyDistribution> latencies = new EnumMap<>(LatencyKind.class);
    /** From the start to the last answer to an order. */
    private long durationUs;

    public ReplayReport() {
        for (LatencyKind kind : LatencyKind.values()) {
            latencies.put(kind, new LatencyDistribution());
        }
    }

    /** Adds up the report files of the partitions of one replay. */
    public static ReplayReport mergeFiles(List<Path> files) throws IOException {
        ReplayReport report = new ReplayReport();
        for (Path file : files) {
            try {
                report.addJson(JsonMapper.shared().readTree(Files.readAllBytes(file)));
            } catch (JacksonException | DataFormatException | IllegalArgumentException error) {
                throw new InvalidInputException(
                        file + " is not a version " + VERSION + " report of a partitioned replay", error);
            }
        }
        return report;
    }

    public long getCount(Count count) {
        return counts.get(count);
    }

    /** Returns the number of rejected new orders by reason code. */
    public Map<String, Long> getRejectsByReason() {
        return indexByCode(orderRejects);
    }

    /** Returns the number of rejected cancels, replaces, transfers and marks by reason code. */
    public Map<String, Long> getOtherRejectsByReason() {
        return indexByCode(otherRejects);
    }

    public LatencyDistribution getLatency(LatencyKind kind) {
        return Objects.requireNonNull(latencies.get(kind));
    }

    /** Returns the rate of answered new orders, so a backlog lowers it. */
    public double getOrdersPerSecond() {
        long answeredCount = getLatency(LatencyKind.ACCEPT).getCount()
                + getLatency(LatencyKind.REJECT).getCount();
        return answeredCount * 1e6 / Math.max(1, durationUs);
    }

    public double getLedgerRequestsPerThousandOrders() {
        return 1e3 * getCount(Count.LEDGER_REQUESTS) / Math.max(1, getCount(Count.ORDERS));
    }

    /** Returns the fraction of credit checks that did not wait for the ledger, or 1 if there were none. */
    public double getSliceHitRatio() {
        long checkCount = getCount(Count.SLICE_HITS) + getCount(Count.SLICE_MISSES);
        return checkCount == 0 ? 1 : (double) getCount(Count.SLICE_HITS) / checkCount;
    }

    /** {@link #mergeFiles} needs {@code includesHistograms}. */
    public String formatJson(boolean includesHistograms) {
        ObjectNode json = JsonMapper.shared().createObjectNode().put("version", VERSION);
        for (Count count : Count.values()) {
            json.put(Codes.getCode(count), getCount(count));
        }
        json.put(DURATION_KEY, durationUs)
                .put("orders_per_second", getOrdersPerSecond())
                .put("slice_hit_ratio", getSliceHitRatio());
        json.putPOJO(ORDER_REJECTS_KEY, getRejectsByReason()).putPOJO(OTHER_REJECTS_KEY, getOtherRejectsByReason());
        latencies.forEach(
                (kind, latency) -> latency.writeJson(json.putObject(kind.getReportKey()), includesHistograms));
        return json.toPrettyString() + "\n";
    }

    public void addCount(Count count, long amount) {
        counts.addAndGet(count, amount);
    }

    /** Both times count from the start of the replay. {@code reason} is {@code NONE} unless it is a rejection. */
    public void recordResponse(Action action, Reason reason, long scheduledNs, long nowNs) {
        boolean isRejected = reason != Reason.NONE;
        getLatency(LatencyKind.fromResponse(action, isRejected)).recordLatency(scheduledNs, nowNs);
        if (isRejected) {
            (action == Action.NEW ? orderRejects : otherRejects).incrementAndGet(reason);
        }
        if (action == Action.NEW) {
            addCount(Count.ACCEPTED, isRejected ? 0 : 1);
            durationUs = nowNs / 1_000;
        }
    }

    public void addAll(ReplayReport other) {
        other.counts.forEach(counts::addAndGet);
        other.orderRejects.forEach(orderRejects::addAndGet);
        other.otherRejects.forEach(otherRejects::addAndGet);
        latencies.forEach((kind, latency) -> latency.addAll(other.getLatency(kind)));
        durationUs = Math.max(durationUs, other.durationUs);
    }

    private void addJson(JsonNode json) throws DataFormatException {
        if (json.required("version").intValue() != VERSION) {
            throw new DataFormatException("unsupported version");
        }
        for (Count count : Count.values()) {
            addCount(count, json.required(Codes.getCode(count)).longValue());
        }
        for (Reason reason : Reason.values()) {
            orderRejects.addAndGet(
                    reason,
                    json.required(ORDER_REJECTS_KEY).path(Codes.getCode(reason)).longValue(0));
            otherRejects.addAndGet(
                    reason,
                    json.required(OTHER_REJECTS_KEY).path(Codes.getCode(reason)).longValue(0));
        }
        for (LatencyKind kind : LatencyKind.values()) {
            getLatency(kind).addJson(json.required(kind.getReportKey()));
        }
        durationUs = Math.max(durationUs, json.required(DURATION_KEY).longValue());
    }

    private static Map<String, Long> indexByCode(Object2LongCounterMap<Reason> rejects) {
        Map<String, Long> countsByCode = new TreeMap<>();
        rejects.forEach((reason, count) -> countsByCode.put(Codes.getCode(reason), count));
        return countsByCode;
    }
}
