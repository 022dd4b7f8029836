package io.tidemark.protocol.admin;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * A group's counters. They are replicated state, so a failover does not reset them.
 *
 * @param values by Prometheus metric name without a prefix. A name that ends in {@code _total} only increases, and the
 *     others are gauges
 * @param rejectsByReason a gateway's rejected new orders, by reason code
 */
public record Counters(Map<String, Long> values, Map<String, Long> rejectsByReason) {
    /** New orders that a gateway answered. */
    public static final String ORDERS = "orders_total";

    /** Credit checks that a gateway decided without waiting for the ledger. */
    public static final String SLICE_HITS = "slice_hits_total";

    /** Credit checks for which a gateway had to wait for the ledger. */
    public static final String SLICE_MISSES = "slice_misses_total";

    /** Credit requests that a gateway or an engine sent. */
    public static final String LEDGER_REQUESTS = "ledger_requests_total";

    /** At a gateway: from an operator's mark entering its engine's log to the latest correction entering this log. */
    public static final String CORRECTION_DELAY = "correction_delay_microseconds";

    public Counters {
        values = Collections.unmodifiableMap(new TreeMap<>(values));
        rejectsByReason = Collections.unmodifiableMap(new TreeMap<>(rejectsByReason));
    }

    /** Combines the counters of several groups: totals are summed, and a gauge takes its largest value. */
    public static Counters combine(Collection<Counters> groups) {
        Map<String, Long> values = new HashMap<>();
        Map<String, Long> rejects = new HashMap<>();
        for (Counters group : groups) {
            group.values.forEach(
                    (name, value) -> values.merge(name, value, name.endsWith("_total") ? Long::sum : Long::max));
            group.rejectsByReason.forEach((reason, count) -> rejects.merge(reason, count, Long::sum));
        }
        return new Counters(values, rejects);
    }

    /** Returns the counter, or 0 if the group has none of that name. */
    public long getValue(String name) {
        return values.getOrDefault(name, 0L);
    }
}
