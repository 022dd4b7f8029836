package io.tidemark.replication;

import io.tidemark.replication.channel.packet.ChannelConfig;

/**
 * The settings of one {@link Replica}.
 *
 * @param node this node's number, see {@code ReplicaIds}
 * @param maxPendingCommandBytes the size of the commands waiting for an entry at which back pressure starts
 * @param maxEntryInputBytes an entry takes no more input, unless that is one record. An apply cannot be interrupted, so this
 *     bounds how long a backlog delays the other replicas of the event loop (journal/commit-path.md)
 * @param maxUnappliedInputBytes full entries exceed the pipeline's depth until this much input is appended and not yet applied
 */
public record ReplicaConfig(
        int node,
        int groupCount,
        LogFactory logFactory,
        int maxPendingCommandBytes,
        int maxEntryInputBytes,
        int maxUnappliedInputBytes,
        ChannelConfig channels) {
    private static final int DEFAULT_MAX_PENDING_COMMAND_BYTES = 1 << 20;
    private static final int DEFAULT_MAX_ENTRY_INPUT_BYTES = 8 << 10;
    private static final int DEFAULT_MAX_UNAPPLIED_INPUT_BYTES = 1_536 << 10;

    public static ReplicaConfig createDefault(int node, int groupCount, LogFactory logFactory) {
        return new ReplicaConfig(
                node,
                groupCount,
                logFactory,
                DEFAULT_MAX_PENDING_COMMAND_BYTES,
                DEFAULT_MAX_ENTRY_INPUT_BYTES,
                DEFAULT_MAX_UNAPPLIED_INPUT_BYTES,
                ChannelConfig.DEFAULT);
    }

    public ReplicaConfig withChannels(ChannelConfig channelConfig) {
        return new ReplicaConfig(
                node,
                groupCount,
                logFactory,
                maxPendingCommandBytes,
                maxEntryInputBytes,
                maxUnappliedInputBytes,
                channelConfig);
    }

    /** Limits the input in flight to {@code byteCount} times the pipeline's depth. The simulator scales it to its slow nodes. */
    public ReplicaConfig withMaxEntryInputBytes(int byteCount) {
        return new ReplicaConfig(
                node,
                groupCount,
                logFactory,
                maxPendingCommandBytes,
                byteCount,
                /* maxUnappliedInputBytes= */ 0,
                channels);
    }
}
