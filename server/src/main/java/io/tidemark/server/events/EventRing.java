package io.tidemark.server.events;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.user.AccountScope;
import io.tidemark.protocol.wire.AccountEventDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The most recent encoded {@code AccountEvent}s, addressed by event position. The writer overwrites the oldest and never
 * waits for a reader. Every replica fills its ring, so a client resumes from memory after a failover.
 * A slot omits the message header, which is the same for all events.
 */
public final class EventRing {
    public static final int EVENT_LENGTH = Messages.HEADER_LENGTH + AccountEventDecoder.BLOCK_LENGTH;

    private static final int BODY_LENGTH = AccountEventDecoder.BLOCK_LENGTH;

    /** The memory for an event and its member. */
    public static final int SLOT_LENGTH = BODY_LENGTH + Short.BYTES;

    private static final long EVENT_HEADER = Messages.encodeHeader(new AccountEventDecoder());

    private static final int PREFETCH_EVENT_COUNT = 64;

    private final int capacity;
    private final HeapBuffer events;
    private final HeapBuffer members;

    /** Of the one other message that takes a position. Its member is stored as the bitwise complement. */
    private long otherHeader;

    private long startPosition;
    private long endPosition;

    /** Rounds {@code capacity} up to a power of two. */
    public EventRing(int capacity) {
        this.capacity = BitUtil.findNextPositivePowerOfTwo(capacity);
        members = new HeapBuffer(new byte[this.capacity * Short.BYTES]);
        events = new HeapBuffer(new byte[this.capacity * BODY_LENGTH]);
    }

    public void appendEvent(long position, int member, DirectBuffer buffer, int offset, int length) {
        Invariant.check(length == EVENT_LENGTH, "an account event has a fixed length", length);
        continueAt(position);
        if ((position & (PREFETCH_EVENT_COUNT - 1)) == 0) {
            events.prefetchRange(getOffset(position), (PREFETCH_EVENT_COUNT + 1) * BODY_LENGTH);
            members.prefetchRange(getSlot(position) * Short.BYTES, 2 * PREFETCH_EVENT_COUNT * Short.BYTES);
        }
        long header = buffer.getLong(offset, LITTLE_ENDIAN);
        if (header != EVENT_HEADER) {
            Invariant.check(otherHeader == 0 || otherHeader == header, "the ring has two types of message", header);
            otherHeader = header;
        }
        members.putShort(
                getSlot(position) * Short.BYTES, (short) (header == EVENT_HEADER ? member : ~member), LITTLE_ENDIAN);
        events.putBytes(getOffset(position), buffer, offset + Messages.HEADER_LENGTH, BODY_LENGTH);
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

    boolean isInScope(AccountScope scope, long position) {
        return isInScope(scope, getMember(position), events, getOffset(position) - Messages.HEADER_LENGTH);
    }

    /** Copies the event at {@code position}, with its header. */
    void copyEvent(long position, MutableDirectBuffer target, int offset) {
        target.putLong(offset, getStoredMember(position) < 0 ? otherHeader : EVENT_HEADER, LITTLE_ENDIAN);
        target.putBytes(offset + Messages.HEADER_LENGTH, events, getOffset(position), BODY_LENGTH);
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
        int storedMember = getStoredMember(position);
        return storedMember < 0 ? ~storedMember : storedMember;
    }

    private int getStoredMember(long position) {
        return members.getShort(getSlot(position) * Short.BYTES, LITTLE_ENDIAN);
    }

    private int getOffset(long position) {
        return getSlot(position) * BODY_LENGTH;
    }

    private int getSlot(long position) {
        return (int) position & (capacity - 1);
    }
}
