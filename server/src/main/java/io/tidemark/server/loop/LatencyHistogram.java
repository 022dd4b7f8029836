package io.tidemark.server.loop;

import io.tidemark.protocol.admin.GatewayActivity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

    /** Lists the buckets that are not empty. Latencies above the last bound are reported at twice that bound. */
    public List<GatewayActivity.Bucket> listBuckets() {
        List<GatewayActivity.Bucket> buckets = new ArrayList<>();
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] > 0) {
                long boundNs = index < UPPER_BOUNDS_NS.length ? UPPER_BOUNDS_NS[index] : 2 * UPPER_BOUNDS_NS[index - 1];
                buckets.add(new GatewayActivity.Bucket(TimeUnit.NANOSECONDS.toMicros(boundNs), counts[index]));
            }
        }
        return buckets;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(
                LongStream.of(UPPER_BOUNDS_NS).boxed().toList(),
                LongStream.of(counts).boxed().toList(),
                sumNs);
    }
}
