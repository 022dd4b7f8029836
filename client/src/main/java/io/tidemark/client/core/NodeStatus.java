package io.tidemark.client.core;

import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.NodeStatusDecoder;

/**
 * What one replica reports about itself.
 *
 * @param channelBacklogBytes sent to other groups and not yet acknowledged; 0 for a member
 * @param eventPosition of a gateway's next account event; 0 for a member
 * @param requiresRestore a group has lost committed entries, so no group commits until the cluster is restored
 * @param channelBacklogAgeNs at least the age of the oldest unacknowledged message, which repeated queries tighten; 0 for a member
 */
public record NodeStatus(
        long pid,
        boolean isLeader,
        boolean isReady,
        long term,
        long appliedIndex,
        long channelBacklogBytes,
        long eventPosition,
        String release,
        long contractVersion,
        boolean requiresRestore,
        long channelBacklogAgeNs) {
    /** Returns whether other groups have acknowledged all but the messages of the last {@code durationNs}. Polls keep some channels from ever being empty. */
    public boolean hasDeliveredAllOlderThan(long durationNs) {
        return channelBacklogAgeNs <= durationNs;
    }

    static NodeStatus decode(NodeStatusDecoder status) {
        return new NodeStatus(
                status.pid(),
                status.isLeader() == Flag.TRUE,
                status.isReady() == Flag.TRUE,
                status.term(),
                status.appliedIndex(),
                status.channelBacklogBytes(),
                status.eventPosition(),
                status.actingVersion() < NodeStatusDecoder.releaseSinceVersion() ? "0.1.0" : status.release(),
                status.contractVersion(),
                status.requiresRestore() == Flag.TRUE,
                Math.max(0, status.channelBacklogAgeNs()));
    }
}
