package io.tidemark.audit.history;

import io.tidemark.workload.history.HistoryRow;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;

/** Infers from the times of a history's rows when its client was connected. Thread-safe. */
final class ClientPresence {
    private static final long INTERVAL_US = TimeUnit.MILLISECONDS.toMicros(500);

    /** The indexes of the intervals in which a request was sent. */
    private final Set<Long> sendIntervals = ConcurrentHashMap.newKeySet();

    private final LongAccumulator lastReceivedUs = new LongAccumulator(Math::max, Long.MIN_VALUE);

    void addRow(HistoryRow row) {
        if (!row.type().isSent()) {
            lastReceivedUs.accumulate(row.timeUs());
        } else if (!sendIntervals.contains(row.timeUs() / INTERVAL_US)) {
            // Unlike contains, add can take a lock.
            sendIntervals.add(row.timeUs() / INTERVAL_US);
        }
    }

    /**
     * Returns whether the client sent a request within about one interval before {@code timeUs}, and received something at
     * least one interval after it. The latter alone can be the work of a later replay in a merged history.
     */
    boolean wasConnectedAt(long timeUs) {
        return lastReceivedUs.get() >= timeUs + INTERVAL_US
                && (sendIntervals.contains(timeUs / INTERVAL_US) || sendIntervals.contains(timeUs / INTERVAL_US - 1));
    }
}
