package io.tidemark.replication;

import io.tidemark.replication.channel.ChannelConfig;

/**
 * The settings of one {@link Replica}.
 *
 * @param node this node's number, see {@link ReplicaIds}
 * @param minEntryIntervalNs the minimum time between two partly filled entries. A positive value trades
 *     latency for fewer syncs, so it is 0 unless many nodes share a disk (journal/channels.md)
 * @param maxPendingCommandBytes the size of the commands waiting for an entry at which back pressure starts
 */
public record ReplicaConfig(
        int node,
        int groupCount,
        LogFactory logFactory,
        long minEntryIntervalNs,
        int maxPendingCommandBytes,
        ChannelConfig channels) {
    private static final int DEFAULT_MAX_PENDING_COMMAND_BYTES = 1 << 20;

    public static ReplicaConfig createDefault(int node, int groupCount, LogFactory logFactory) {
        return new ReplicaConfig(
                node, groupCount, logFactory, 0, DEFAULT_MAX_PENDING_COMMAND_BYTES, ChannelConfig.DEFAULT);
    }

    public ReplicaConfig withMinEntryIntervalNs(long intervalNs) {
        return new ReplicaConfig(node, groupCount, logFactory, intervalNs, maxPendingCommandBytes, channels);
    }

    public ReplicaConfig withChannels(ChannelConfig channelConfig) {
        return new ReplicaConfig(
                node, groupCount, logFactory, minEntryIntervalNs, maxPendingCommandBytes, channelConfig);
    }
}
