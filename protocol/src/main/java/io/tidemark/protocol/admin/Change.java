package io.tidemark.protocol.admin;

/**
 * The record of a command, a transfer or a mark that was set at an engine.
 *
 * @param timeUs the Unix time at which it was recorded, adjusted by microseconds to be unique in the cluster
 * @param key the idempotency key of a command, the transfer id, or empty for such a mark
 * @param detail the cause of a rejection, the groups that have yet to answer, or a remark on the outcome
 */
public record Change(long timeUs, String actor, String key, String description, Status status, String detail) {
    public enum Status {
        /** Committed, but not yet in force everywhere. */
        IN_PROGRESS,
        COMPLETED,
        /** Nothing was changed. */
        REJECTED
    }

    public Change withKey(String newKey) {
        return new Change(timeUs, actor, newKey, description, status, detail);
    }

    public Change withStatus(Status newStatus, String newDetail) {
        return new Change(timeUs, actor, key, description, newStatus, newDetail);
    }
}
