package io.tidemark.client.queue;

/**
 * Coalesces a busy client's requests to one group. Without it each request takes a packet, and between machines the
 * packets queue for longer than the requests would have waited here (journal/packet-rate.md). The interval is a
 * fraction of the response time, and a short burst never waits.
 */
public final class WritePacer {
    private static final int WRITES_PER_RESPONSE_TIME = 4;
    private static final long MAX_INTERVAL_NS = 500_000;
    private static final int MAX_BURST_WRITE_COUNT = 4;

    // A group that paces its log entries answers a few requests quickly, but gains nothing from frequent packets.
    private static final int WRITES_PER_MEAN_RESPONSE_TIME = 12;
    private static final long MAX_SLOW_INTERVAL_NS = 1_000_000;
    private static final int MEAN_SMOOTHING = 8;

    private long meanResponseTimeNs;
    private long intervalNs = MAX_INTERVAL_NS;
    private long nextWriteNs;
    private long timedRequestId = Long.MAX_VALUE;
    private long timedWriteNs;

    public WritePacer(long nowNs) {
        nextWriteNs = nowNs;
    }

    public boolean isWriteDue(long nowNs) {
        return nowNs - nextWriteNs >= 0;
    }

    public void onWrite(long lastRequestId, long nowNs) {
        long pacedNs = Math.max(
                intervalNs, Math.min(MAX_SLOW_INTERVAL_NS, meanResponseTimeNs / WRITES_PER_MEAN_RESPONSE_TIME));
        long unusedNs = Math.min(nowNs - nextWriteNs, (MAX_BURST_WRITE_COUNT - 1) * pacedNs);
        nextWriteNs = nowNs - unusedNs + pacedNs;
        if (timedRequestId == Long.MAX_VALUE) {
            timedRequestId = lastRequestId;
            timedWriteNs = nowNs;
        }
    }

    /** Notes that the group has applied the requests below {@code endRequestId}. */
    public void onApplied(long endRequestId, long nowNs) {
        if (endRequestId > timedRequestId) {
            meanResponseTimeNs += (nowNs - timedWriteNs - meanResponseTimeNs) / MEAN_SMOOTHING;
            intervalNs = Math.min(intervalNs, (nowNs - timedWriteNs) / WRITES_PER_RESPONSE_TIME);
            timedRequestId = Long.MAX_VALUE;
        }
    }
}
