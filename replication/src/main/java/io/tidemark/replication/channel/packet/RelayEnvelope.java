package io.tidemark.replication.channel.packet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.io.Network;
import org.agrona.DirectBuffer;

/**
 * A {@link ChannelPacket} that a follower passes on to its leader. Integers are little-endian.
 *
 * <pre>
 * 0  uint16  0xFFFF, where all other messages within a group have their SBE block length
 * 2  int32   the node that sent the packet
 * 6  the packet
 * </pre>
 */
public final class RelayEnvelope {
    public static final int HEADER_LENGTH = 6;

    private static final short MARKER = -1;
    private static final int SOURCE_NODE_OFFSET = 2;

    private final HeapBuffer envelope =
            new HeapBuffer(new byte[HEADER_LENGTH + ChannelPacket.HEADER_LENGTH + ChannelPacket.MAX_PAYLOAD_LENGTH]);

    public RelayEnvelope() {
        envelope.putShort(0, MARKER, LITTLE_ENDIAN);
    }

    /** Returns whether a message from a node of the same group is an envelope. */
    public static boolean isEnvelope(DirectBuffer buffer, int offset, int length) {
        return length >= HEADER_LENGTH && buffer.getShort(offset, LITTLE_ENDIAN) == MARKER;
    }

    public static int getSourceNode(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset + SOURCE_NODE_OFFSET, LITTLE_ENDIAN);
    }

    /** Sends a received {@code packet} to {@code leaderNode}, and returns whether the network took it. */
    public boolean sendPacket(Network network, int leaderNode, int sourceNode, ChannelPacket packet) {
        int length = packet.getBuffer().capacity();
        envelope.putInt(SOURCE_NODE_OFFSET, sourceNode, LITTLE_ENDIAN);
        envelope.putBytes(HEADER_LENGTH, packet.getBuffer(), 0, length);
        return network.send(leaderNode, envelope, 0, HEADER_LENGTH + length);
    }
}
