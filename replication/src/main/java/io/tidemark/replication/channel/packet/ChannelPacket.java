package io.tidemark.replication.channel.packet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import org.agrona.DirectBuffer;

/**
 * A view of the only packet type between groups. Followers send it only as a {@link #PRESENCE}. Integers are little-endian.
 *
 * <pre>
 *  0  uint8  version
 *  1  uint8  flags. The two highest bits hold the {@link ChannelRoute} that the sender asks for, plus 1
 *  2  int64  the sender's term
 * 10  int64  committed position of the stream in the opposite direction: the acknowledgement
 * 18  int64  position of the payload in the sender's stream
 * 26  int64  the sender's clock
 * 34  int64  a lower bound for the receiver's clock at the time of sending, or {@link #NO_TIME}
 * 42  int64  the highest acknowledgement of the sender's stream that the sender has received
 * 50  int64  the groups whose congestion the sender relays. Bit 0 stands for the last group
 * 58  payload: zero or more complete frames
 * </pre>
 */
public final class ChannelPacket {
    /** Requests an immediate answer. */
    public static final int PROBE = 1;
    /** Reports a gap: the receiver of this packet must send again from the acknowledged position. */
    public static final int REWIND = 2;
    /** Marks a probe that was sent on all routes, and requests a response on all routes. */
    public static final int SURVEY = 4;
    /** Marks a follower's response to a survey. It shows that the group runs, and has only the receiver's time. */
    public static final int PRESENCE = 8;
    /** Marks a payload of {@code ForwardedCommands}, which is no part of the stream. */
    public static final int COMMANDS = 16;

    public static final int HEADER_LENGTH = 58;
    public static final int MAX_PAYLOAD_LENGTH = 0xFFFF;
    public static final long NO_TIME = Long.MIN_VALUE;

    private static final byte VERSION = 4;
    private static final int FLAGS_OFFSET = 1;
    private static final int ROUTE_SHIFT = 6;
    private static final int TERM_OFFSET = 2;
    private static final int ACK_POSITION_OFFSET = 10;
    private static final int POSITION_OFFSET = 18;
    private static final int SENDER_TIME_OFFSET = 26;
    private static final int RECEIVER_TIME_OFFSET = 34;
    private static final int ECHOED_ACK_OFFSET = 42;
    private static final int CONGESTION_MASK_OFFSET = 50;

    private final HeapBuffer buffer = new HeapBuffer(new byte[0]);

    public static ChannelPacket allocate(int payloadCapacity) {
        var packet = new ChannelPacket();
        packet.buffer.wrap(new byte[HEADER_LENGTH + payloadCapacity]);
        return packet;
    }

    /** Views a received packet. Returns false if it is malformed, since its payload would then corrupt the log. */
    public boolean wrap(DirectBuffer source, int offset, int length) {
        buffer.wrap(source, offset, length);
        int payloadLength = getPayloadLength();
        return payloadLength >= 0
                && payloadLength <= MAX_PAYLOAD_LENGTH
                && buffer.getByte(0) == VERSION
                && MessageFrames.getCompleteLength(buffer, HEADER_LENGTH, payloadLength) == payloadLength;
    }

    public void putHeader(
            int flags, int requestedRoute, long term, long ackPosition, long position, long echoedAckPosition) {
        buffer.putByte(0, VERSION);
        buffer.putByte(FLAGS_OFFSET, (byte) (flags | (requestedRoute - ChannelRoute.DIRECT) << ROUTE_SHIFT));
        buffer.putLong(TERM_OFFSET, term, LITTLE_ENDIAN);
        buffer.putLong(ACK_POSITION_OFFSET, ackPosition, LITTLE_ENDIAN);
        buffer.putLong(POSITION_OFFSET, position, LITTLE_ENDIAN);
        buffer.putLong(ECHOED_ACK_OFFSET, echoedAckPosition, LITTLE_ENDIAN);
    }

    public void putTimes(long senderTimeNs, long receiverTimeNs) {
        buffer.putLong(SENDER_TIME_OFFSET, senderTimeNs, LITTLE_ENDIAN);
        buffer.putLong(RECEIVER_TIME_OFFSET, receiverTimeNs, LITTLE_ENDIAN);
    }

    public void putCongestionMask(long mask) {
        buffer.putLong(CONGESTION_MASK_OFFSET, mask, LITTLE_ENDIAN);
    }

    public long getCongestionMask() {
        return buffer.getLong(CONGESTION_MASK_OFFSET, LITTLE_ENDIAN);
    }

    public void putPayload(DirectBuffer source, int offset, int length) {
        buffer.putBytes(HEADER_LENGTH, source, offset, length);
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public boolean hasFlag(int flag) {
        return (buffer.getByte(FLAGS_OFFSET) & flag) != 0;
    }

    int getRequestedRoute() {
        return (Byte.toUnsignedInt(buffer.getByte(FLAGS_OFFSET)) >>> ROUTE_SHIFT) + ChannelRoute.DIRECT;
    }

    public long getTerm() {
        return buffer.getLong(TERM_OFFSET, LITTLE_ENDIAN);
    }

    public long getAckPosition() {
        return buffer.getLong(ACK_POSITION_OFFSET, LITTLE_ENDIAN);
    }

    public long getEchoedAckPosition() {
        return buffer.getLong(ECHOED_ACK_OFFSET, LITTLE_ENDIAN);
    }

    public long getPosition() {
        return buffer.getLong(POSITION_OFFSET, LITTLE_ENDIAN);
    }

    public long getSenderTimeNs() {
        return buffer.getLong(SENDER_TIME_OFFSET, LITTLE_ENDIAN);
    }

    public long getReceiverTimeNs() {
        return buffer.getLong(RECEIVER_TIME_OFFSET, LITTLE_ENDIAN);
    }

    /** Returns the payload length of a received packet. */
    public int getPayloadLength() {
        return buffer.capacity() - HEADER_LENGTH;
    }
}
