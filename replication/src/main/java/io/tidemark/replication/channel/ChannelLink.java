package io.tidemark.replication.channel;

import io.tidemark.replication.NodeIds;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A leader's packet exchange with one other group. Both directions share it, so data carries acknowledgements. */
final class ChannelLink {
    private static final long MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(64);

    private final int peerGroup;
    private final LeaderContext context;
    private final ChannelSender sender;
    private final ChannelReceiver receiver;
    private @Nullable PeerLeader peerLeader;
    private boolean isBroadcastDue = true;
    private boolean isAnswerDue;
    private int pendingFlags;
    private long retryNs = Long.MIN_VALUE;
    private long retryDelayNs = MIN_RETRY_DELAY_NS;

    ChannelLink(int peerGroup, @Nullable PeerLeader peerLeader, LeaderContext context) {
        this.peerGroup = peerGroup;
        this.peerLeader = peerLeader;
        this.context = context;
        sender = new ChannelSender(peerGroup, context);
        receiver = new ChannelReceiver(peerGroup, context);
    }

    long getUnloggedAckBytes() {
        return sender.getUnloggedAckBytes();
    }

    /** Handles a packet from {@code source}, the latest known leader of the peer group. */
    void onPacket(PeerLeader source, ChannelPacket packet) {
        sender.onAck(packet.getAckPosition());
        if (!source.equals(peerLeader) || packet.hasFlag(ChannelPacket.REWIND)) {
            peerLeader = source;
            retryNs = Long.MIN_VALUE;
            sender.rewind();
        }
        if (receiver.acceptPayload(packet)) {
            pendingFlags |= ChannelPacket.REWIND;
        }
        isAnswerDue |= packet.hasFlag(ChannelPacket.PROBE);
    }

    /** Probes a new connection, which reveals whatever the previous one lost in either direction. */
    void onConnected(int node) {
        retryNs = Long.MIN_VALUE;
        sendPacket(node, ChannelPacket.PROBE, 0);
    }

    /** Makes the network reconnect to the peer's leader, or to all its nodes while messages wait for a leader. */
    void onDisconnected(int node) {
        if (peerLeader != null && peerLeader.node() == node) {
            pendingFlags |= ChannelPacket.PROBE;
        } else if (peerLeader == null && sender.hasUnacknowledgedMessages()) {
            sendPacket(node, ChannelPacket.PROBE, 0);
        }
    }

    void logDeferredAck() {
        sender.logDeferredAck();
    }

    /** Sends what is due and returns the next deadline. Messages behind a packet sent now wait for {@code nextRoundNs}. */
    long poll(long nowNs, long nextRoundNs) {
        receiver.updateCommittedPosition();
        sender.setNextRoundNs(nextRoundNs);
        sender.updateResponsiveness(nowNs);
        if (sender.getMonitor().pollProbe(nowNs) || isBroadcastDue) {
            isBroadcastDue = false;
            for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
                sendPacket(NodeIds.getNode(peerGroup, replica), ChannelPacket.PROBE, 0);
            }
        }
        long sendDeadlineNs = peerLeader == null ? Long.MAX_VALUE : sendDuePackets(peerLeader.node(), nowNs);
        return Math.min(sendDeadlineNs, sender.getMonitor().getDeadlineNs());
    }

    private long sendDuePackets(int node, long nowNs) {
        while (nowNs >= retryNs) {
            long flushDeadlineNs = sender.getFlushDeadlineNs();
            long deadlineNs = Math.min(flushDeadlineNs, receiver.scheduleAck(nowNs));
            if (deadlineNs > nowNs && !isAnswerDue && pendingFlags == 0) {
                return deadlineNs;
            }
            int payloadLength = flushDeadlineNs == Long.MAX_VALUE ? 0 : sender.putPayload(context.packet());
            sendToLeader(node, payloadLength, nowNs);
        }
        return retryNs;
    }

    private void sendToLeader(int node, int payloadLength, long nowNs) {
        // A stalled peer acknowledges without delay, so that it is responsive again as soon as it has caught up.
        boolean isAckUrgent = payloadLength > 0 && sender.getMonitor().isStalled();
        if (!sendPacket(node, isAckUrgent ? pendingFlags | ChannelPacket.PROBE : pendingFlags, payloadLength)) {
            retryNs = nowNs + retryDelayNs;
            retryDelayNs = Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS);
            return;
        }
        retryDelayNs = MIN_RETRY_DELAY_NS;
        isAnswerDue = false;
        pendingFlags = 0;
        receiver.onAckSent();
        if (payloadLength > 0) {
            sender.onPayloadSent(payloadLength, nowNs);
        }
    }

    private boolean sendPacket(int node, int flags, int payloadLength) {
        ChannelPacket packet = context.packet();
        packet.putHeader(flags, context.term(), receiver.getCommittedPosition(), sender.getNextPosition());
        int length = ChannelPacket.HEADER_LENGTH + payloadLength;
        if (!context.network().send(node, packet.getBuffer(), 0, length)) {
            return false;
        }
        ChannelCounters counters = context.counters();
        counters.sentByteCount += length;
        if (payloadLength > 0) {
            counters.dataPacketCount++;
        } else {
            counters.controlPacketCount++;
        }
        return true;
    }
}
