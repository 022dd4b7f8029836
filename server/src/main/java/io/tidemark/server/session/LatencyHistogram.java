package io.tidemark.server.session;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Counts latencies in fixed buckets from 100 µs to 7 s, the form that Prometheus can aggregate over nodes. */
public final class LatencyHistogram {
    private static final long[] UPPER_BOUNDS_NS = LongStream.iterate(10_000, step -> step * 10)
            .limit(5)
            .flatMap(step -> LongStream.of(10, 15, 20, 30, 50, 70).map(factor -> factor * step))
            .toArray();

    /** {@code counts} has one more element than {@code upperBoundsNs}, for the latencies above the last bound. */
    public record Snapshot(List<Long> upperBoundsNs, List<Long> counts, double sumNs) {}

    private final long[] counts = new long[UPPER_BOUNDS_NS.length + 1];
    private double sumNs;
    private long lastLatencyNs;
    private int lastBucket;

    public void recordLatency(long latencyNs) {
        // The orders of one batch have the same latency.
        if (latencyNs != lastLatencyNs) {
            int index = Arrays.binarySearch(UPPER_BOUNDS_NS, latencyNs);
            lastBucket = index >= 0 ? index : -index - 1;
            lastLatencyNs = latencyNs;
        }
        counts[lastBucket]++;
        sumNs += (double) latencyNs;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(
                LongStream.of(UPPER_BOUNDS_NS).boxed().toList(),
                LongStream.of(counts).boxed().toList(),
                sumNs);
    }
}
