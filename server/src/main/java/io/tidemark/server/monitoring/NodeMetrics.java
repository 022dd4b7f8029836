package io.tidemark.server.monitoring;

import io.tidemark.protocol.admin.Counters;
import io.tidemark.server.loop.LatencyHistogram;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's figures at one instant. Immutable, so that it is formatted off the event loop.
 *
 * @param groupCounters the state machine's counters, which are the same on each replica of the group. Null while it replays its log,
 *     because Prometheus would count the replayed orders as new ones
 * @param acceptLatency null unless the node is a gateway
 */
public record NodeMetrics(
        List<Sample> samples,
        @Nullable Counters groupCounters,
        LatencyHistogram.@Nullable Snapshot acceptLatency,
        Map<String, LatencyHistogram.Snapshot> stages) {
    /** A counter if {@code name} ends in {@code _total}, otherwise a gauge. */
    public record Sample(String name, Number value, String help) {}
}
