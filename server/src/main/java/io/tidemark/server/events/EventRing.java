package io.tidemark.server.events;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.user.AccountScope;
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

    private final int capacity;
    private final HeapBuffer events;
    private final HeapBuffer members;
    private long startPosition;
    private long endPosition;

    /** Rounds {@code capacity} up to a power of two. */
    public EventRing(int capacity) {
        this.capacity = BitUtil.findNextPositivePowerOfTwo(capacity);
        members = new HeapBuffer(new byte[this.capacity * Integer.BYTES]);
        events = new HeapBuffer(new byte[this.capacity * EVENT_LENGTH]);
    }

    public void appendEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length == EVENT_LENGTH, "an account event has a fixed length", length);
        continueAt(position);
        if ((position & (PREFETCH_EVENT_COUNT - 1)) == 0) {
            events.prefetchRange(getOffset(position), (PREFETCH_EVENT_COUNT + 1) * EVENT_LENGTH);
            members.prefetchRange(getSlot(position) * Integer.BYTES, 2 * PREFETCH_EVENT_COUNT * Integer.BYTES);
        }
        members.putInt(getSlot(position) * Integer.BYTES, member, LITTLE_ENDIAN);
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

    /** Reads the event at {@code offset} only if {@code member} is in the scope. */
    static boolean isInScope(AccountScope scope, int member, DirectBuffer buffer, int offset) {
        int accountOffset = offset + Messages.HEADER_LENGTH + AccountEventDecoder.accountEncodingOffset();
        return scope.includesMember(member) && scope.includesAccount(buffer.getInt(accountOffset, LITTLE_ENDIAN));
    }

    public int getCapacity() {
        return capacity;
    }

    /** Returns the position of the oldest event. */
    public long getStartPosition() {
        return Math.max(startPosition, endPosition - capacity);
    }

    /** Returns the position behind the last event. */
    public long getEndPosition() {
        return endPosition;
    }

    public int getMember(long position) {
        return members.getInt(getSlot(position) * Integer.BYTES, LITTLE_ENDIAN);
    }

    public UnsafeBuffer getBuffer() {
        return events;
    }

    /** Returns the offset in {@link #getBuffer} of the header of the event at {@code position}. */
    public int getOffset(long position) {
        return getSlot(position) * EVENT_LENGTH;
    }

    private int getSlot(long position) {
        return (int) position & (capacity - 1);
    }
}
