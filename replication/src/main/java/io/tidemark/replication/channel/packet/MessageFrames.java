package io.tidemark.replication.channel.packet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;

/** The framing of a channel's stream: each message follows its length, an unsigned 16-bit little-endian integer. */
public final class MessageFrames {
    public static final int HEADER_LENGTH = Short.BYTES;

    private MessageFrames() {}

    public static int getMessageLength(DirectBuffer buffer, int frameOffset) {
        return Short.toUnsignedInt(buffer.getShort(frameOffset, LITTLE_ENDIAN));
    }

    /** Returns the total length of the frames from {@code position} in {@code segment} that fit in one packet. */
    public static int getPayloadLength(ChannelBuffer segment, long position) {
        int length = (int) (segment.getEndPosition() - position);
        return length <= ChannelPacket.MAX_PAYLOAD_LENGTH
                ? length
                : getCompleteLength(segment.getBuffer(), segment.getOffset(position), ChannelPacket.MAX_PAYLOAD_LENGTH);
    }

    /** Returns the total length of the complete frames among the {@code length} bytes at {@code offset}. */
    public static int getCompleteLength(DirectBuffer buffer, int offset, int length) {
        int completeLength = 0;
        while (length - completeLength >= HEADER_LENGTH) {
            int frameLength = HEADER_LENGTH + getMessageLength(buffer, offset + completeLength);
            if (frameLength > length - completeLength) {
                break;
            }
            completeLength += frameLength;
        }
        return completeLength;
    }
}
