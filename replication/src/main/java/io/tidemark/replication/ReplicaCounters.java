package io.tidemark.replication;

import io.tidemark.replication.channel.packet.ChannelCounters;

/**
 * A replica's figures for monitoring. Totals count from the start of the process.
 *
 * @param leaderChangeCount the number of terms in which this replica has known a leader
 * @param pendingByteCount the leader's input that waits for an entry
 */
public record ReplicaCounters(
        long term,
        long commitIndex,
        long appliedIndex,
        long appliedEntryCount,
        long appliedByteCount,
        long leaderChangeCount,
        long loadedSnapshotCount,
        long pendingByteCount,
        ChannelCounters channels) {}
