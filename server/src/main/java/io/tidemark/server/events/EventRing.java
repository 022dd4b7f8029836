package io.tidemark.server.events;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.AccountEventDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The most recent encoded {@code AccountEvent}s, addressed by event position. The writer overwrites the oldest and never
 * waits for a reader. Every replica fills its ring, so a client resumes from memory after a failover.
 */
public final class EventRing {
    public static final int EVENT_LENGTH = Messages.HEADER_LENGTH + AccountEventDecoder.BLOCK_LENGTH;

    private static final int PREFETCH_EVENT_COUNT = 64;

    private final HeapBuffer events;
    private final int[] members;
    private long startPosition;
    private long endPosition;

    /** The compiler would remove a load whose value is not stored. */
    @SuppressWarnings("UnusedVariable")
    private long loadedValues;

    /** Rounds {@code capacity} up to a power of two. */
    public EventRing(int capacity) {
        members = new int[BitUtil.findNextPositivePowerOfTwo(capacity)];
        events = new HeapBuffer(new byte[members.length * EVENT_LENGTH]);
    }

    public void appendEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length == EVENT_LENGTH, "an account event has a fixed length", length);
        continueAt(position);
        if ((position & (PREFETCH_EVENT_COUNT - 1)) == 0) {
            prefetchSlots(position);
        }
        members[getSlot(position)] = member;
        events.putBytes(getOffset(position), buffer, offset, length);
        endPosition++;
    }

    /** Empties the ring unless it ends at {@code position}. Positions jump when the replica loads a snapshot. */
    public void continueAt(long position) {
        if (position != endPosition) {
            startPosition = position;
            endPosition = position;
        }
    }

    public int getCapacity() {
        return members.length;
    }

    /** Returns the position of the oldest event. */
    public long getStartPosition() {
        return Math.max(startPosition, endPosition - members.length);
    }

    /** Returns the position of the next event to be appended. */
    public long getEndPosition() {
        return endPosition;
    }

    public int getMember(long position) {
        return members[getSlot(position)];
    }

    public UnsafeBuffer getBuffer() {
        return events;
    }

    /** Returns the offset in {@link #getBuffer} of the header of the event at {@code position}. */
    public int getOffset(long position) {
        return getSlot(position) * EVENT_LENGTH;
    }

    /** The ring exceeds the processor's cache, and loads that miss it overlap better than stores do. */
    private void prefetchSlots(long firstPosition) {
        byte[] bytes = events.byteArray();
        int endOffset = Math.min(bytes.length, getOffset(firstPosition) + PREFETCH_EVENT_COUNT * EVENT_LENGTH);
        long sum = 0;
        for (int index = 0; index <= PREFETCH_EVENT_COUNT; index += BitUtil.CACHE_LINE_LENGTH / Integer.BYTES) {
            sum += getMember(firstPosition + index);
        }
        for (int offset = getOffset(firstPosition); offset < endOffset; offset += BitUtil.CACHE_LINE_LENGTH) {
            sum += bytes[offset];
        }
        loadedValues += sum;
    }

    private int getSlot(long position) {
        return (int) position & (members.length - 1);
    }
}
