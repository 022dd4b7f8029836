package io.tidemark.replication.log;

/**
 * Which replicas sync small batches on the event loop instead of on the disk's thread. That saves two wake-ups for each
 * sync, but a stalled disk then stalls the replica, so it suits only a group whose replicas share a disk anyway
 * ({@code journal/shared-disk.md}).
 */
public enum InlineSyncs {
    NONE,
    FOLLOWERS,
    /** For a paced group, whose leader has nothing to do during a sync. */
    ALL
}
