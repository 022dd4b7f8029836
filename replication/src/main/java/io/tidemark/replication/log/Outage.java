package io.tidemark.replication.log;

/** The period between a replica's last message from one leader and the start of the next one's term. */
public record Outage(long startNs, long endNs) {
    /** Longer than a handover, and shorter than the stall that the slices of funds cover. */
    public static final long MIN_DURATION_NS = 50_000_000;

    public long getDurationNs() {
        return endNs - startNs;
    }
}
