package io.tidemark.protocol.admin;

import java.util.List;

/**
 * A gateway's counters, and the accept latencies that its leader has measured. The latencies are not replicated.
 *
 * @param acceptLatency the buckets that are not empty, in ascending order
 */
public record GatewayActivity(Counters counters, List<Bucket> acceptLatency) {
    /** The number of latencies between the previous bound of the histogram and {@code upperBoundUs}. */
    public record Bucket(long upperBoundUs, long count) {}
}
