package io.tidemark.replication.log;

/** The period from a replica's last message from a leader until its own election. It is empty if there was no such message. */
public record Outage(long startNs, long endNs) {
    public long getDurationNs() {
        return endNs - startNs;
    }
}
