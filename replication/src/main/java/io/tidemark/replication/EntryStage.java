package io.tidemark.replication;

/** The consecutive parts of the time from a command's arrival at the leader until its output exists. */
public enum EntryStage {
    /** From the arrival of the entry's oldest command or message until the append. */
    QUEUE,
    /** From the append until two replicas have synced the entry and the leader starts to apply it. */
    COMMIT,
    APPLY
}
