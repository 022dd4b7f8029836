package io.tidemark.replication.channel.monitor;

import static io.tidemark.replication.channel.packet.ChannelPacket.NO_TIME;

import io.tidemark.replication.channel.packet.ChannelPacket;
import java.util.concurrent.TimeUnit;

/**
 * Stamps a link's packets with the time of sending on both leaders' clocks, so that the receiver can tell how old they are. The
 * clocks' offset comes from the least delayed recent packet, so it errs toward an earlier time.
 */
public final class LinkClocks {
    /** Bounds the drift of the clocks. */
    private static final long MAX_OFFSET_AGE_NS = TimeUnit.SECONDS.toNanos(10);

    private long nowNs = NO_TIME;
    private long peerTerm;
    private long receivedPeerTimeNs = NO_TIME;
    private long offsetNs;
    private long offsetExpiryNs = NO_TIME;

    public void recordPeerTime(long term, long peerTimeNs) {
        if (term != peerTerm) {
            peerTerm = term;
            receivedPeerTimeNs = NO_TIME;
            offsetExpiryNs = NO_TIME;
        }
        receivedPeerTimeNs = Math.max(receivedPeerTimeNs, peerTimeNs);
    }

    /** Counts the packets since the previous call as received now. */
    public void advanceTime(long nowNs) {
        this.nowNs = nowNs;
        if (receivedPeerTimeNs != NO_TIME && (nowNs >= offsetExpiryNs || receivedPeerTimeNs - nowNs > offsetNs)) {
            offsetNs = receivedPeerTimeNs - nowNs;
            offsetExpiryNs = nowNs + MAX_OFFSET_AGE_NS;
        }
        receivedPeerTimeNs = NO_TIME;
    }

    public void putTimes(ChannelPacket packet) {
        packet.putTimes(nowNs, offsetExpiryNs == NO_TIME ? NO_TIME : nowNs + offsetNs);
    }
}
