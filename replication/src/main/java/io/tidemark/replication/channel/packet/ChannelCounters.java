package io.tidemark.replication.channel.packet;

/** Totals over all channels of a node since it started. Read them on the event-loop thread. */
public final class ChannelCounters {
    public long dataPacketCount;
    public long controlPacketCount;
    public long sentByteCount;
    public long duplicateByteCount;
    public long malformedPacketCount;
    public long relayedPacketCount;

    public ChannelCounters() {}

    /** Returns the number of sent packets that carried messages. */
    public long getDataPacketCount() {
        return dataPacketCount;
    }

    /** Returns the number of sent packets without messages: acknowledgements and probes. */
    public long getControlPacketCount() {
        return controlPacketCount;
    }

    public long getSentByteCount() {
        return sentByteCount;
    }

    /** Returns the number of received bytes that were dropped as duplicates. */
    public long getDuplicateByteCount() {
        return duplicateByteCount;
    }

    /** Returns the number of packets that this node passed on to its leader. */
    public long getRelayedPacketCount() {
        return relayedPacketCount;
    }

    public long getMalformedPacketCount() {
        return malformedPacketCount;
    }
}
