package io.tidemark.replication.log.file;

/** Identifies an entry, and by Raft's log matching property all entries before it. Index 0 precedes the first entry. */
public record EntryId(long index, long term) {}
