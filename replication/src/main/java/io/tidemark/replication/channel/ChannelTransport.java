package io.tidemark.replication.channel;

import io.tidemark.replication.channel.packet.ChannelBuffer;
import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.channel.packet.ChannelCounters;
import io.tidemark.replication.channel.packet.ChannelInput;
import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.channel.packet.ChannelRoute;
import io.tidemark.replication.channel.packet.MessageFrames;
import io.tidemark.replication.channel.packet.RelayEnvelope;
import io.tidemark.replication.io.Network;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.ReplicatedLog;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The volatile half of one node's channels: moves their bytes from leader to leader.
 *
 * <p>Discovery does not wait for a timeout. A new leader probes all three nodes of every group that it has exchanged
 * packets or messages with. The peer's leader redirects its traffic on seeing the higher term, and its followers note
 * the sender in case they are elected. Probing on a timeout recovers from the loss of these packets.
 *
 * <p>A follower relays every packet to its leader, which gives each link three {@linkplain ChannelRoute routes}.
 */
public final class ChannelTransport implements Network.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChannelTransport.class);

    /** Far longer than an election. A group that has no leader for longer has lost its majority, and counts as lost. */
    private static final long MAX_LEADERLESS_NS = 2_000_000_000;

    private final int localNode;
    private final int localGroup;
    private final ChannelConfig config;
    private final Network network;
    private final NanoClock clock;
    private final ChannelCounters counters = new ChannelCounters();
    private final ChannelPacket receivedPacket = new ChannelPacket();
    private final ChannelPacket presencePacket = ChannelPacket.allocate(0);
    private final RelayEnvelope relayEnvelope = new RelayEnvelope();
    private final boolean[] opened;
    private final BitSet relayedGroups = new BitSet();
    private final BitSet congestedGroups = new BitSet();
    private final @Nullable PeerLeader[] peerLeaders;
    private final @Nullable ChannelLink[] links;
    /** The groups whose links have had an event since the last poll. The others are polled only at {@link #nextScanNs}. */
    private final BitSet dueGroups = new BitSet();

    /** The groups from which a packet has arrived since the last entry. */
    private final BitSet acknowledgingGroups = new BitSet();

    private long nextScanNs = Long.MIN_VALUE;
    private @Nullable LeaderContext context;
    private int leaderReplica = ReplicatedLog.NO_LEADER;
    private long presenceEndNs = Long.MIN_VALUE;
    private long loopbackPosition;

    public ChannelTransport(int localNode, int groupCount, ChannelConfig config, Network network, NanoClock clock) {
        this.localNode = localNode;
        localGroup = ReplicaIds.getGroup(localNode);
        this.config = config;
        this.network = network;
        this.clock = clock;
        presencePacket.putHeader(ChannelPacket.PRESENCE, ChannelRoute.DIRECT, 0, 0, 0, 0);
        opened = new boolean[groupCount];
        peerLeaders = new PeerLeader[groupCount];
        links = new ChannelLink[groupCount];
    }

    public ChannelCounters getCounters() {
        return counters;
    }

    /** Returns how much of the replicated backlog this leader knows to be acknowledged. */
    public long getUnloggedAckBytes() {
        long byteCount = 0;
        for (ChannelLink link : links) {
            if (link != null) {
                byteCount += link.getUnloggedAckBytes();
            }
        }
        return byteCount;
    }

    /** Returns an upper bound of the age of the oldest message that this leader does not know to be acknowledged, or 0 if there is none. */
    public long sampleBacklogAgeNs(ChannelState state, long nowNs) {
        long ageNs = 0;
        for (int group = 0; group < links.length; group++) {
            ChannelLink link = links[group];
            if (link != null) {
                ageNs = Math.max(ageNs, link.sampleBacklogAgeNs(nowNs));
            } else if (state.getBacklog(group).getLength() > 0) {
                return Long.MAX_VALUE;
            }
        }
        return ageNs;
    }

    /** Makes a leader find the leader of {@code group} without waiting for the first message to it. */
    public void openChannel(int group) {
        opened[group] = true;
        dueGroups.set(group);
    }

    /** Makes {@code group}, one of the last 64, count as congested at all peers while the channel to it is. */
    public void relayCongestion(int group) {
        relayedGroups.set(group);
    }

    /** Returns the groups to which this leader, or a peer that relays it, has a congested channel, as of the last {@link #poll}. Callers must not modify it. */
    public BitSet getCongestedGroups() {
        return congestedGroups;
    }

    /** Sets the replica of this group to which packets are relayed, or {@link ReplicatedLog#NO_LEADER}. */
    public void setLeaderReplica(int leaderReplica) {
        if (this.leaderReplica != ReplicatedLog.NO_LEADER) {
            presenceEndNs = clock.nanoTime() + MAX_LEADERLESS_NS;
        }
        this.leaderReplica = leaderReplica;
    }

    /** Starts sending and receiving. {@code state} must include every entry of the earlier terms. */
    public void startLeading(long term, ChannelState state, ChannelInput input, PeerWatcher watcher) {
        ChannelPacket packet = ChannelPacket.allocate(ChannelPacket.MAX_PAYLOAD_LENGTH);
        context = new LeaderContext(term, config, state, input, watcher, network, packet, counters);
        loopbackPosition = state.getReceivedPosition(localGroup);
        nextScanNs = Long.MIN_VALUE;
    }

    public void stopLeading() {
        context = null;
        Arrays.fill(links, null);
        congestedGroups.clear();
    }

    /** Sends what is due and returns the next deadline. */
    public long poll(long nowNs) {
        LeaderContext leader = context;
        if (leader == null) {
            return Long.MAX_VALUE;
        }
        pollLoopback(leader);
        leader.state().moveChangedGroups(dueGroups);
        long relayedMask = computeRelayedMask();
        // The congested groups are rebuilt from the polled links, so a congestion makes all links due.
        if (nowNs >= nextScanNs || !congestedGroups.isEmpty()) {
            nextScanNs = Long.MAX_VALUE;
            dueGroups.set(0, links.length);
        }
        long receivedMask = 0;
        congestedGroups.clear();
        for (int group = dueGroups.nextSetBit(0); group >= 0; group = dueGroups.nextSetBit(group + 1)) {
            if (links[group] != null || (group != localGroup && isInUse(group, leader.state()))) {
                ChannelLink link = getOrCreateLink(group, leader);
                nextScanNs = Math.min(nextScanNs, link.poll(nowNs, relayedMask));
                congestedGroups.set(group, link.isCongested());
                receivedMask |= link.getReceivedCongestionMask(nowNs);
            }
        }
        dueGroups.clear();
        for (; receivedMask != 0; receivedMask &= receivedMask - 1) {
            congestedGroups.set(Math.max(0, links.length - 1 - Long.numberOfTrailingZeros(receivedMask)));
        }
        nextScanNs = relayedMask == computeRelayedMask() ? nextScanNs : nowNs;
        return nextScanNs;
    }

    /** Passes a command to the log of {@code group} with the next packet, at most once and outside the channel. */
    public void forwardCommand(int group, DirectBuffer buffer, int offset, int length) {
        ChannelLink link = markLinkDue(group);
        if (link != null) {
            link.forwardCommand(buffer, offset, length);
        }
    }

    /** Adds the acknowledgements that do not justify an entry of their own. Call it when an entry is due anyway. */
    public void logDeferredAcks() {
        for (int group = acknowledgingGroups.nextSetBit(0);
                group >= 0;
                group = acknowledgingGroups.nextSetBit(group + 1)) {
            ChannelLink link = links[group];
            if (link != null) {
                link.logDeferredAck();
            }
        }
        acknowledgingGroups.clear();
    }

    /** Handles a packet from another group, or a {@link RelayEnvelope} from this one. */
    @Override
    public void onMessage(int node, DirectBuffer buffer, int offset, int length) {
        boolean isRelayed = ReplicaIds.getGroup(node) == localGroup;
        int sourceNode = isRelayed ? RelayEnvelope.getSourceNode(buffer, offset) : node;
        int envelopeLength = isRelayed ? RelayEnvelope.HEADER_LENGTH : 0;
        if (!isPeerNode(sourceNode) || !receivedPacket.wrap(buffer, offset + envelopeLength, length - envelopeLength)) {
            if (counters.malformedPacketCount++ == 0) {
                LOGGER.warn("Dropped a malformed channel packet of {} bytes from node {}", length, node);
            }
            return;
        }
        if (receivedPacket.hasFlag(ChannelPacket.PRESENCE)) {
            ChannelLink link = markLinkDue(ReplicaIds.getGroup(sourceNode));
            if (link != null) {
                link.onPresence(receivedPacket);
            }
            return;
        }
        if (!isRelayed && context == null) {
            onPacketForLeader(node);
        }
        onPacket(sourceNode, isRelayed ? ReplicaIds.getReplica(node) : ChannelRoute.DIRECT);
    }

    private void onPacketForLeader(int node) {
        boolean hasLeader = leaderReplica != ReplicatedLog.NO_LEADER;
        if (hasLeader && leaderReplica != ReplicaIds.getReplica(localNode)) {
            int leaderNode = ReplicaIds.getNode(localGroup, leaderReplica);
            counters.relayedPacketCount += relayEnvelope.sendPacket(network, leaderNode, node, receivedPacket) ? 1 : 0;
        }
        if (receivedPacket.hasFlag(ChannelPacket.SURVEY) && (hasLeader || clock.nanoTime() < presenceEndNs)) {
            presencePacket.putTimes(ChannelPacket.NO_TIME, receivedPacket.getSenderTimeNs());
            network.send(node, presencePacket.getBuffer(), 0, ChannelPacket.HEADER_LENGTH);
        }
    }

    private boolean isPeerNode(int node) {
        return node >= 0 && ReplicaIds.getGroup(node) < links.length && ReplicaIds.getGroup(node) != localGroup;
    }

    private void onPacket(int node, int arrivalRoute) {
        int group = ReplicaIds.getGroup(node);
        dueGroups.set(group);
        acknowledgingGroups.set(group);
        if (context != null && !getOrCreateLink(group, context).checkPositions(receivedPacket)) {
            return;
        }
        PeerLeader source = peerLeaders[group];
        if (source == null || receivedPacket.getTerm() > source.term()) {
            source = new PeerLeader(node, receivedPacket.getTerm());
            peerLeaders[group] = source;
        }
        if (context != null && receivedPacket.getTerm() == source.term()) {
            getOrCreateLink(group, context).onPacket(source, arrivalRoute, receivedPacket);
        }
    }

    @Override
    public void onConnected(int node) {
        ChannelLink link = markLinkDue(ReplicaIds.getGroup(node));
        if (link != null) {
            link.onConnected(node);
        }
    }

    @Override
    public void onDisconnected(int node) {
        ChannelLink link = markLinkDue(ReplicaIds.getGroup(node));
        if (link != null) {
            link.onDisconnected(node);
        }
    }

    /** Has the next poll serve {@code group}, and returns its link if there is one. */
    private @Nullable ChannelLink markLinkDue(int group) {
        dueGroups.set(group);
        return links[group];
    }

    private long computeRelayedMask() {
        long mask = 0;
        for (int group = relayedGroups.nextSetBit(0); group >= 0; group = relayedGroups.nextSetBit(group + 1)) {
            ChannelLink link = links[group];
            if (link != null && link.isCongested()) {
                mask |= 1L << (links.length - 1 - group);
            }
        }
        return mask;
    }

    private boolean isInUse(int group, ChannelState state) {
        return opened[group]
                || peerLeaders[group] != null
                || state.getSentPosition(group) > 0
                || state.getReceivedPosition(group) > 0;
    }

    private ChannelLink getOrCreateLink(int group, LeaderContext leader) {
        ChannelLink link = links[group];
        if (link == null) {
            link = new ChannelLink(group, peerLeaders[group], leader);
            links[group] = link;
        }
        return link;
    }

    /** Hands the group's messages to itself to the log. The acknowledgement follows them, so it cannot commit first. */
    private void pollLoopback(LeaderContext leader) {
        Backlog backlog = leader.state().getBacklog(localGroup);
        while (loopbackPosition < backlog.getEndPosition()) {
            ChannelBuffer segment = backlog.getSegment(loopbackPosition);
            int length = MessageFrames.getPayloadLength(segment, loopbackPosition);
            leader.input()
                    .addMessages(
                            localGroup,
                            loopbackPosition,
                            segment.getBuffer(),
                            segment.getOffset(loopbackPosition),
                            length);
            loopbackPosition += length;
            leader.input().addAcknowledgement(localGroup, loopbackPosition, false);
        }
    }
}
