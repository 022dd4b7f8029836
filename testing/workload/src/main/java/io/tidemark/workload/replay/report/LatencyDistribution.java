package io.tidemark.workload.replay.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;
import org.agrona.collections.Long2ObjectHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Latencies in microseconds: of the whole replay to three significant digits, and of each second to two. */
public final class LatencyDistribution {
    private static final long MAX_LATENCY_US = TimeUnit.DAYS.toMicros(1);

    private final Histogram total = new Histogram(MAX_LATENCY_US, 3);
    private final Long2ObjectHashMap<AbstractHistogram> histogramsBySecond = new Long2ObjectHashMap<>();

    public long getCount() {
        return total.getTotalCount();
    }

    /** {@code percentile} is between 0 and 100. Returns 0 if nothing is recorded. */
    public long getPercentileUs(double percentile) {
        return total.getValueAtPercentile(percentile);
    }

    /** Considers only the requests scheduled from {@code firstSecond} until {@code endSecond}, exclusive. */
    public long getPercentileUs(double percentile, long firstSecond, long endSecond) {
        Histogram sum = new Histogram(MAX_LATENCY_US, 2);
        LongStream.range(firstSecond, endSecond)
                .filter(histogramsBySecond::containsKey)
                .forEach(second -> sum.add(getSecond(second)));
        return sum.getValueAtPercentile(percentile);
    }

    /** Never exceeds the maximum, although the histogram of a second rounds up further than that of the whole replay. */
    public long getWorstSecondP99Us() {
        return histogramsBySecond.values().stream()
                .mapToLong(second -> Math.min(second.getValueAtPercentile(99), total.getMaxValue()))
                .max()
                .orElse(0);
    }

    /** Returns the number of seconds up to the last in which a request was scheduled. */
    public long getSecondCount() {
        return histogramsBySecond.isEmpty() ? 0 : Collections.max(histogramsBySecond.keySet()) + 1;
    }

    /** Returns the median of the requests scheduled in the last second, which shows a backlog, or 0 if there are none. */
    public long getLastSecondMedianUs() {
        return histogramsBySecond.isEmpty()
                ? 0
                : getSecond(getSecondCount() - 1).getValueAtPercentile(50);
    }

    /** Both times count from the start of the replay. A request belongs to the second in which it was scheduled. */
    public void recordLatency(long scheduledNs, long nowNs) {
        long latencyUs = Math.min((nowNs - scheduledNs) / 1_000, MAX_LATENCY_US);
        total.recordValue(latencyUs);
        getSecond(scheduledNs / 1_000_000_000).recordValue(latencyUs);
    }

    void addAll(LatencyDistribution other) {
        total.add(other.total);
        other.histogramsBySecond.forEach(
                (second, histogram) -> getSecond(second).add(histogram));
    }

    /** Adds what {@link #writeJson} has written with its histograms. */
    void addJson(JsonNode json) throws DataFormatException {
        total.add(decodeHistogram(json));
        for (JsonNode second : json.required("by_second")) {
            getSecond(second.required("second").longValue()).add(decodeHistogram(second));
        }
    }

    void writeJson(ObjectNode json, boolean includesHistograms) {
        writeHistogram(json, total, includesHistograms);
        ArrayNode seconds = json.put("worst_second_p99", getWorstSecondP99Us()).putArray("by_second");
        new TreeMap<>(histogramsBySecond)
                .forEach((second, histogram) ->
                        writeHistogram(seconds.addObject().put("second", second), histogram, includesHistograms));
    }

    private AbstractHistogram getSecond(long second) {
        return histogramsBySecond.computeIfAbsent(second, (long unused) -> new IntCountsHistogram(MAX_LATENCY_US, 2));
    }

    private static void writeHistogram(ObjectNode json, AbstractHistogram histogram, boolean includesHistogram) {
        json.put("count", histogram.getTotalCount())
                .put("p50", histogram.getValueAtPercentile(50))
                .put("p99", histogram.getValueAtPercentile(99))
                .put("p999", histogram.getValueAtPercentile(99.9))
                .put("max", histogram.getMaxValue());
        if (includesHistogram) {
            byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
            json.put(
                    "histogram",
                    Arrays.copyOf(bytes, histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes))));
        }
    }

    private static Histogram decodeHistogram(JsonNode json) throws DataFormatException {
        return Histogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(json.required("histogram").binaryValue()), 0);
    }
}
