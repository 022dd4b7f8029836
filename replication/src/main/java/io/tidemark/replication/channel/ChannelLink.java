package io.tidemark.replication.channel;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.flow.DrainRate;
import io.tidemark.replication.channel.monitor.LinkClocks;
import io.tidemark.replication.channel.monitor.SilenceMonitor;
import io.tidemark.replication.channel.packet.ChannelCounters;
import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.channel.packet.ChannelRoute;
import io.tidemark.replication.io.ReplicaIds;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A leader's packet exchange with one other group. Both directions share it, so data carries acknowledgements. */
final class ChannelLink {
    private static final long MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(64);

    private final int peerGroup;
    private final LeaderContext context;
    private final ChannelSender sender;
    private final ChannelReceiver receiver;
    private final ChannelRoute route;
    private final SilenceMonitor silence;
    private final LinkClocks clocks = new LinkClocks();
    private final ForwardedCommands forwardedCommands = new ForwardedCommands();
    private @Nullable PeerLeader peerLeader;
    private boolean isBroadcastDue = true;
    private boolean isResponseDue;
    private boolean isLossLogged;
    private int pendingFlags;
    private long sentCongestionMask;
    private long receivedCongestionMask;
    private boolean isMaskFresh;
    private long maskExpiryNs;
    private long maskRepeatNs;
    private long nextPollNs = Long.MIN_VALUE;
    private long polledPositionSum;
    private long retryNs = Long.MIN_VALUE;
    private long retryDelayNs = MIN_RETRY_DELAY_NS;

    ChannelLink(int peerGroup, @Nullable PeerLeader peerLeader, LeaderContext context) {
        this.peerGroup = peerGroup;
        this.peerLeader = peerLeader;
        this.context = context;
        sender = new ChannelSender(peerGroup, context);
        receiver = new ChannelReceiver(peerGroup, context);
        route = new ChannelRoute(context.config());
        silence = new SilenceMonitor(context.config());
    }

    long sampleBacklogAgeNs(long nowNs) {
        return sender.sampleBacklogAgeNs(nowNs);
    }

    long getUnloggedAckBytes() {
        return sender.getUnloggedAckBytes();
    }

    /**
     * Returns whether this log has everything that the peer has received or has had acknowledged. If not, a successor has committed more.
     * Or there is none, and several disks of the group have lost data: only then can the record of the loss commit.
     */
    boolean checkPositions(ChannelPacket packet) {
        if (!isLossLogged
                && (packet.getEchoedAckPosition() > receiver.getCommittedPosition()
                        || !sender.checkAck(packet.getAckPosition()))) {
            isLossLogged = true;
            sender.logLoss();
        }
        return !isLossLogged;
    }

    /** Handles a packet from {@code source}, the latest known leader of the peer group. */
    void onPacket(PeerLeader source, int arrivalRoute, ChannelPacket packet) {
        nextPollNs = Long.MIN_VALUE;
        silence.recordContact(packet.getReceiverTimeNs());
        clocks.recordPeerTime(source.term(), packet.getSenderTimeNs());
        sender.onAck(packet.getAckPosition());
        receivedCongestionMask = packet.getCongestionMask();
        isMaskFresh = true;
        boolean isRouteChanged = route.onPacket(arrivalRoute, packet);
        if (isRouteChanged || !source.equals(peerLeader) || packet.hasFlag(ChannelPacket.REWIND)) {
            peerLeader = source;
            retryNs = Long.MIN_VALUE;
            sender.rewind();
        }
        if (packet.hasFlag(ChannelPacket.COMMANDS)) {
            ForwardedCommands.acceptPayload(packet, context.input());
        } else if (receiver.acceptPayload(packet)) {
            pendingFlags |= ChannelPacket.REWIND;
        }
        isResponseDue |= packet.hasFlag(ChannelPacket.PROBE);
    }

    /** The peer repeats its mask in each period, so that of a peer that has stopped expires. */
    long getReceivedCongestionMask(long nowNs) {
        if (isMaskFresh) {
            isMaskFresh = false;
            maskExpiryNs = nowNs + 2 * DrainRate.PERIOD_NS;
        }
        return nowNs < maskExpiryNs ? receivedCongestionMask : 0;
    }

    boolean isCongested() {
        return sender.isCongested();
    }

    void onPresence(ChannelPacket packet) {
        nextPollNs = Long.MIN_VALUE;
        silence.recordContact(packet.getReceiverTimeNs());
    }

    /** Probes a new connection, which reveals whatever the previous one lost in either direction. */
    void onConnected(int node) {
        nextPollNs = Long.MIN_VALUE;
        retryNs = Long.MIN_VALUE;
        sendPacket(node, ChannelPacket.PROBE, 0);
    }

    /** Makes the network reconnect to the node in use, or to all nodes while messages wait for a leader. */
    void onDisconnected(int node) {
        nextPollNs = Long.MIN_VALUE;
        if (peerLeader != null && getNextHop(peerLeader) == node) {
            pendingFlags |= ChannelPacket.PROBE;
        } else if (peerLeader == null && sender.hasUnacknowledgedMessages()) {
            sendPacket(node, ChannelPacket.PROBE, 0);
        }
    }

    void forwardCommand(DirectBuffer buffer, int offset, int length) {
        nextPollNs = Long.MIN_VALUE;
        if (peerLeader != null) {
            forwardedCommands.addCommand(buffer, offset, length);
        }
    }

    void logDeferredAck() {
        sender.logDeferredAck();
    }

    /** Sends what is due and returns the next deadline. */
    long poll(long nowNs, long congestionMask) {
        clocks.advanceTime(nowNs);
        // Both positions only grow, so their sum shows a change.
        long positionSum = context.state().getSentPosition(peerGroup) + receiver.getCommittedPosition();
        if (nowNs >= nextPollNs || positionSum != polledPositionSum || congestionMask != sentCongestionMask) {
            polledPositionSum = positionSum;
            nextPollNs = runDueSteps(nowNs, congestionMask);
        }
        return nextPollNs;
    }

    private long runDueSteps(long nowNs, long congestionMask) {
        sender.updateResponsiveness(nowNs);
        if (congestionMask != sentCongestionMask || (congestionMask != 0 && nowNs >= maskRepeatNs)) {
            maskRepeatNs = nowNs + DrainRate.PERIOD_NS;
            sentCongestionMask = congestionMask;
            isResponseDue = true;
        }
        isResponseDue |= route.updateInboundRoute(nowNs);
        if (route.pollSurveyResponse()) {
            broadcastPacket(0);
        }
        SilenceMonitor.Action action = silence.pollAction(nowNs);
        if (action == SilenceMonitor.Action.PROBE_LEADER) {
            pendingFlags |= ChannelPacket.PROBE;
        } else if (action == SilenceMonitor.Action.REPORT_LOSS) {
            reportLoss();
        }
        if (sender.getMonitor().pollProbe(nowNs) || action == SilenceMonitor.Action.SURVEY) {
            broadcastPacket(ChannelPacket.PROBE | ChannelPacket.SURVEY);
        } else if (isBroadcastDue) {
            broadcastPacket(ChannelPacket.PROBE);
        }
        isBroadcastDue = false;
        long deadlineNs = Math.min(sender.getMonitor().getDeadlineNs(), silence.getDeadlineNs());
        deadlineNs = congestionMask != 0 ? Math.min(deadlineNs, maskRepeatNs) : deadlineNs;
        deadlineNs = sender.isCongested() ? Math.min(deadlineNs, nowNs + DrainRate.PERIOD_NS) : deadlineNs;
        if (peerLeader == null) {
            return deadlineNs;
        }
        if (route.pollDirectProbe(nowNs)) {
            sendPacket(peerLeader.node(), ChannelPacket.PROBE, 0);
        }
        // Forwarded commands leave with the messages and behind them, so that they overtake few.
        long flushNs = sender.getNextFlushNs();
        deadlineNs = Math.min(deadlineNs, sendDuePackets(getNextHop(peerLeader), nowNs));
        return Math.min(Math.min(deadlineNs, route.getDeadlineNs()), sendForwardedCommands(nowNs, flushNs));
    }

    private long sendForwardedCommands(long nowNs, long flushNs) {
        if (forwardedCommands.isEmpty() || peerLeader == null) {
            return Long.MAX_VALUE;
        }
        if (nowNs < flushNs) {
            return flushNs;
        }
        sendPacket(getNextHop(peerLeader), ChannelPacket.COMMANDS, forwardedCommands.movePayload(context.packet()));
        sender.onFlushed(nowNs);
        return Long.MAX_VALUE;
    }

    private void reportLoss() {
        byte[] command = context.watcher().encodeLossCommand(peerGroup);
        if (command != null) {
            context.input().addCommand(new HeapBuffer(command), 0, command.length);
        }
    }

    private int getNextHop(PeerLeader leader) {
        int relay = route.getOutboundRoute();
        return relay == ChannelRoute.DIRECT ? leader.node() : ReplicaIds.getNode(peerGroup, relay);
    }

    private void broadcastPacket(int flags) {
        for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
            sendPacket(ReplicaIds.getNode(peerGroup, replica), flags, 0);
        }
    }

    private long sendDuePackets(int node, long nowNs) {
        while (nowNs >= retryNs) {
            long flushDeadlineNs = sender.getFlushDeadlineNs();
            long deadlineNs = Math.min(flushDeadlineNs, receiver.scheduleAck(nowNs));
            if (deadlineNs > nowNs && !isResponseDue && pendingFlags == 0) {
                return deadlineNs;
            }
            int payloadLength = flushDeadlineNs == Long.MAX_VALUE ? 0 : sender.putPayload(context.packet());
            sendToLeader(node, payloadLength, nowNs);
        }
        return retryNs;
    }

    private void sendToLeader(int node, int payloadLength, long nowNs) {
        boolean isAckUrgent = payloadLength > 0 && sender.isAckUrgent();
        if (!sendPacket(node, isAckUrgent ? pendingFlags | ChannelPacket.PROBE : pendingFlags, payloadLength)) {
            retryNs = nowNs + retryDelayNs;
            retryDelayNs = Math.min(2 * retryDelayNs, MAX_RETRY_DELAY_NS);
            return;
        }
        retryDelayNs = MIN_RETRY_DELAY_NS;
        isResponseDue = false;
        pendingFlags = 0;
        receiver.onAckSent();
        if (payloadLength > 0) {
            sender.onPayloadSent(payloadLength, nowNs);
        }
    }

    private boolean sendPacket(int node, int flags, int payloadLength) {
        ChannelPacket packet = context.packet();
        packet.putHeader(
                flags,
                route.getInboundRoute(),
                context.term(),
                receiver.getCommittedPosition(),
                sender.getNextPosition(),
                sender.getAckPosition());
        packet.putCongestionMask(sentCongestionMask);
        clocks.putTimes(packet);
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
