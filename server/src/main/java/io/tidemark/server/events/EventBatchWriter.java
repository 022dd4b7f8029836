package io.tidemark.server.events;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.EventBatchEncoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds one {@code EventBatch} frame at a time. */
final class EventBatchWriter {
    static final int HEADER_LENGTH = Messages.HEADER_LENGTH + EventBatchEncoder.BLOCK_LENGTH;
    private static final int MAX_EVENT_COUNT = 512;

    private final HeapBuffer buffer =
            new HeapBuffer(new byte[HEADER_LENGTH + MAX_EVENT_COUNT * EventRing.EVENT_LENGTH]);
    private final EventBatchEncoder header = Messages.wrapEncoder(new EventBatchEncoder(), buffer, 0);
    private int length = HEADER_LENGTH;

    boolean isEmpty() {
        return length == HEADER_LENGTH;
    }

    boolean isFull() {
        return length == buffer.capacity();
    }

    void addEvent(DirectBuffer source, int offset) {
        buffer.putBytes(length, source, offset, EventRing.EVENT_LENGTH);
        length += EventRing.EVENT_LENGTH;
    }

    /** Returns the event's offset in {@link #getBuffer}. */
    int addEvent(EventRing ring, long position) {
        ring.copyEvent(position, buffer, length);
        length += EventRing.EVENT_LENGTH;
        return length - EventRing.EVENT_LENGTH;
    }

    /** Ends the frame and returns its length. It stays at offset 0 of {@link #getBuffer} until the next call. */
    int finishFrame(long nextPosition) {
        header.nextPosition(nextPosition);
        int frameLength = length;
        length = HEADER_LENGTH;
        return frameLength;
    }

    byte[] finishAndCopyFrame(long nextPosition) {
        return Arrays.copyOf(buffer.byteArray(), finishFrame(nextPosition));
    }

    UnsafeBuffer getBuffer() {
        return buffer;
    }
}
