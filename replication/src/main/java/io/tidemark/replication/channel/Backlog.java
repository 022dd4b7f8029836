package io.tidemark.replication.channel;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.channel.packet.ChannelBuffer;
import io.tidemark.replication.channel.packet.MessageFrames;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.agrona.DirectBuffer;

/**
 * The unacknowledged frames of one channel, in segments of whole frames. A healthy channel has one segment. A long backlog
 * takes little more memory than its length, and is never copied as a whole.
 */
final class Backlog {
    private static final int SEGMENT_LENGTH = 8 << 20;

    private final Deque<ChannelBuffer> fullSegments = new ArrayDeque<>();
    private ChannelBuffer tail = new ChannelBuffer();
    private long startPosition;

    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return tail.getEndPosition();
    }

    long getLength() {
        return tail.getEndPosition() - startPosition;
    }

    void appendFrame(DirectBuffer buffer, int offset, int length) {
        int messageOffset = appendHeader(length);
        tail.getBuffer().putBytes(messageOffset, buffer, offset, length);
    }

    /** Returns the segment with the frame that starts at {@code position}. */
    ChannelBuffer getSegment(long position) {
        if (position < tail.getStartPosition()) {
            for (ChannelBuffer segment : fullSegments) {
                if (position < segment.getEndPosition()) {
                    return segment;
                }
            }
        }
        return tail;
    }

    void prefetchTail(int length) {
        tail.prefetchTail(length);
    }

    void removeBefore(long position) {
        Invariant.check(position >= startPosition, "position is retained", position, startPosition);
        startPosition = position;
        while (!fullSegments.isEmpty() && fullSegments.getFirst().getEndPosition() <= position) {
            fullSegments.removeFirst();
        }
        getSegment(position).removeBefore(position);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(startPosition);
        output.writeInt(Math.toIntExact(getLength()));
        for (ChannelBuffer segment : fullSegments) {
            segment.writeBytes(output);
        }
        tail.writeBytes(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        startPosition = input.readLong();
        tail = new ChannelBuffer(startPosition);
        for (int length = input.readInt(); getLength() < length; ) {
            int messageLength = Short.toUnsignedInt(Short.reverseBytes(input.readShort()));
            int messageOffset = appendHeader(messageLength);
            input.readFully(tail.getBuffer().byteArray(), messageOffset, messageLength);
        }
    }

    /** Appends a frame, and returns the offset in {@link #tail} at which the caller stores its message. */
    private int appendHeader(int messageLength) {
        if (tail.getLength() >= SEGMENT_LENGTH) {
            tail.trimToLength();
            fullSegments.add(tail);
            tail = new ChannelBuffer(tail.getEndPosition());
        }
        int frameOffset = tail.append(MessageFrames.HEADER_LENGTH + messageLength);
        tail.getBuffer().putShort(frameOffset, (short) messageLength, LITTLE_ENDIAN);
        return frameOffset + MessageFrames.HEADER_LENGTH;
    }
}
