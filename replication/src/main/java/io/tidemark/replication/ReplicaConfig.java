package io.tidemark.replication;

import io.tidemark.replication.channel.ChannelConfig;

/**
 * The settings of one {@link Replica}.
 *
 * @param node this node's number, see {@link ReplicaIds}
 * @param maxPendingCommandBytes the size of the commands waiting for an entry at which back pressure starts
 */
public record ReplicaConfig(
        int node, int groupCount, LogFactory logFactory, int maxPendingCommandBytes, ChannelConfig channels) {
    private static final int DEFAULT_MAX_PENDING_COMMAND_BYTES = 1 << 20;

    public static ReplicaConfig createDefault(int node, int groupCount, LogFactory logFactory) {
        return new ReplicaConfig(
                node, groupCount, logFactory, DEFAULT_MAX_PENDING_COMMAND_BYTES, ChannelConfig.DEFAULT);
    }

    public ReplicaConfig withChannels(ChannelConfig channelConfig) {
        return new ReplicaConfig(node, groupCount, logFactory, maxPendingCommandBytes, channelConfig);
    }
}
