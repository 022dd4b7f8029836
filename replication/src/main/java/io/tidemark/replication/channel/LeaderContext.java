package io.tidemark.replication.channel;

import io.tidemark.replication.channel.packet.ChannelConfig;
import io.tidemark.replication.channel.packet.ChannelCounters;
import io.tidemark.replication.channel.packet.ChannelInput;
import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.io.Network;

/** What the links of one term of leadership share. {@code packet} is their scratch buffer for sending. */
record LeaderContext(
        long term,
        ChannelConfig config,
        ChannelState state,
        ChannelInput input,
        PeerWatcher watcher,
        Network network,
        ChannelPacket packet,
        ChannelCounters counters) {}
