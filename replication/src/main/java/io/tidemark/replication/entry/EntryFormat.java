package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.base.Invariant;
import org.agrona.DirectBuffer;

/**
 * The layout of a log entry: a header, then records up to the end of the entry. The records, if there are any, are packed
 * as {@link PackingContext} describes. Integers are little-endian.
 *
 * <pre>
 * header           uint8 version, uint8 isFirst, int64 leaderTimeNs, int64 wallTimeUs
 * command          uint8 type, uint16 length, payload
 * messages         uint8 type, uint16 length, uint16 source group, int64 position, frames
 * acknowledgement  uint8 type, uint16 isStalled, uint16 destination group, int64 position
 * </pre>
 *
 * <p>{@code leaderTimeNs} counts from the leader's first entry, because a new leader may append before it has applied
 * its predecessor's last entry and so cannot know the log time yet. A first entry may end with a {@link TermAgeTrailer}.
 */
final class EntryFormat {
    /** Names the state machines that give the entry its meaning. Each release adds 1. */
    static final byte VERSION = 5;

    /** An entry of this version has no trailer, and is not packed. */
    static final byte FIRST_VERSION = 1;

    /** An entry between these two versions has the int32 length of its records, and their {@link ZeroSuppression}. */
    static final byte FIRST_VERSION_WITH_CONTEXT = 5;

    static final int IS_FIRST_OFFSET = 1;
    static final int LEADER_TIME_OFFSET = 2;
    static final int WALL_TIME_OFFSET = 10;
    static final int HEADER_LENGTH = 18;

    static final byte COMMAND = 1;
    static final byte MESSAGES = 2;
    static final byte ACKNOWLEDGEMENT = 3;

    static final int PAYLOAD_LENGTH_OFFSET = 1;
    static final int IS_STALLED_OFFSET = 1;
    static final int COMMAND_HEADER_LENGTH = 3;
    static final int GROUP_OFFSET = 3;
    static final int POSITION_OFFSET = 5;
    static final int CHANNEL_HEADER_LENGTH = 13;

    private EntryFormat() {}

    static int getRecordLength(DirectBuffer buffer, int recordOffset) {
        byte type = buffer.getByte(recordOffset);
        return switch (type) {
            case COMMAND -> COMMAND_HEADER_LENGTH + getUnsignedShort(buffer, recordOffset + PAYLOAD_LENGTH_OFFSET);
            case MESSAGES -> CHANNEL_HEADER_LENGTH + getUnsignedShort(buffer, recordOffset + PAYLOAD_LENGTH_OFFSET);
            case ACKNOWLEDGEMENT -> CHANNEL_HEADER_LENGTH;
            default -> throw Invariant.createViolation("record type " + type + " is known");
        };
    }

    static int getUnsignedShort(DirectBuffer buffer, int offset) {
        return Short.toUnsignedInt(buffer.getShort(offset, LITTLE_ENDIAN));
    }
}
