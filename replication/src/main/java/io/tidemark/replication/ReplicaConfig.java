package io.tidemark.replication;

import io.tidemark.replication.channel.ChannelConfig;

/**
 * The settings of one {@link Replica}.
 *
 * @param node this node's number, see {@link ReplicaIds}
 * @param maxPendingCommandBytes the size of the commands waiting for an entry at which back pressure starts
 * @param maxEntryInputBytes an entry takes no more input, unless that is one record. The simulator scales it to its slow nodes
 */
public record ReplicaConfig(
        int node,
        int groupCount,
        LogFactory logFactory,
        int maxPendingCommandBytes,
        int maxEntryInputBytes,
        ChannelConfig channels) {
    private static final int DEFAULT_MAX_PENDING_COMMAND_BYTES = 1 << 20;

    public static ReplicaConfig createDefault(int node, int groupCount, LogFactory logFactory) {
        return new ReplicaConfig(
                node,
                groupCount,
                logFactory,
                DEFAULT_MAX_PENDING_COMMAND_BYTES,
                Integer.MAX_VALUE,
                ChannelConfig.DEFAULT);
    }

    public ReplicaConfig withChannels(ChannelConfig channelConfig) {
        return new ReplicaConfig(
                node, groupCount, logFactory, maxPendingCommandBytes, maxEntryInputBytes, channelConfig);
    }

    public ReplicaConfig withMaxEntryInputBytes(int byteCount) {
        return new ReplicaConfig(node, groupCount, logFactory, maxPendingCommandBytes, byteCount, channels);
    }
}
