package io.tidemark.replication.channel;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.channel.packet.ChannelInput;
import io.tidemark.replication.channel.packet.ChannelPacket;
import io.tidemark.replication.channel.packet.MessageFrames;
import org.agrona.DirectBuffer;

/** The commands that wait for the next packet to one group, as {@link MessageFrames}. Those beyond its capacity are dropped. */
final class ForwardedCommands {
    private static final int CAPACITY_BYTES = 8192;

    /** A receiver drops them while this much input waits for its log, because no window limits their senders. */
    private static final int MAX_RECEIVER_BACKLOG_BYTES = 256 << 10;

    private final HeapBuffer frames = new HeapBuffer(new byte[CAPACITY_BYTES]);
    private int length;

    /** Hands the commands of a received {@code packet} to the log. */
    static void acceptPayload(ChannelPacket packet, ChannelInput input) {
        DirectBuffer buffer = packet.getBuffer();
        int offset = ChannelPacket.HEADER_LENGTH;
        while (offset < buffer.capacity() && input.getByteCount() < MAX_RECEIVER_BACKLOG_BYTES) {
            int commandLength = MessageFrames.getMessageLength(buffer, offset);
            input.addCommand(buffer, offset + MessageFrames.HEADER_LENGTH, commandLength);
            offset += MessageFrames.HEADER_LENGTH + commandLength;
        }
    }

    boolean isEmpty() {
        return length == 0;
    }

    void addCommand(DirectBuffer buffer, int offset, int commandLength) {
        if (length + MessageFrames.HEADER_LENGTH + commandLength <= CAPACITY_BYTES) {
            frames.putShort(length, (short) commandLength, LITTLE_ENDIAN);
            frames.putBytes(length + MessageFrames.HEADER_LENGTH, buffer, offset, commandLength);
            length += MessageFrames.HEADER_LENGTH + commandLength;
        }
    }

    /** Moves all commands into {@code packet}, and returns their length. */
    int movePayload(ChannelPacket packet) {
        int payloadLength = length;
        packet.putPayload(frames, 0, payloadLength);
        length = 0;
        return payloadLength;
    }
}
