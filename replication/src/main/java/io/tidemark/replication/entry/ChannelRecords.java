package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Visits the received messages and acknowledgements of an entry of any release, without applying it. */
public final class ChannelRecords {
    private final RecordUnpacker unpacker = new RecordUnpacker();
    private final DirectBuffer records = unpacker.getRecords();
    private long wallTimeUs;
    private int offset;
    private int nextOffset;
    private int endOffset;

    /** Copies the entry that follows {@code state}, and moves the cursor before its first record. */
    public void readEntry(ReplicatedState<?> state, DirectBuffer buffer, int entryOffset, int length) {
        wallTimeUs = buffer.getLong(entryOffset + EntryFormat.WALL_TIME_OFFSET, LITTLE_ENDIAN);
        unpacker.context.copyFrom(state.getPackingContext());
        nextOffset = 0;
        endOffset = unpacker.unpackEntry(buffer, entryOffset, length);
    }

    /** Returns the leader's Unix time at the entry. */
    public long getWallTimeUs() {
        return wallTimeUs;
    }

    /** Moves to the next record that is not a command, or returns false if there is none. */
    public boolean moveToNext() {
        while (nextOffset < endOffset) {
            offset = nextOffset;
            nextOffset += EntryFormat.getRecordLength(records, offset);
            if (records.getByte(offset) != EntryFormat.COMMAND) {
                return true;
            }
        }
        return false;
    }

    public boolean isAcknowledgement() {
        return records.getByte(offset) == EntryFormat.ACKNOWLEDGEMENT;
    }

    /** Returns the group that has sent the messages or the acknowledgement. */
    public int getPeerGroup() {
        return EntryFormat.getUnsignedShort(records, offset + EntryFormat.GROUP_OFFSET);
    }

    /** Returns the stream position at which the messages start, or up to which the peer has acknowledged. */
    public long getPosition() {
        return records.getLong(offset + EntryFormat.POSITION_OFFSET, LITTLE_ENDIAN);
    }

    /** Returns a view of the record's frames, which is empty for an acknowledgement. */
    public DirectBuffer getFrames() {
        int start = offset + EntryFormat.CHANNEL_HEADER_LENGTH;
        return new UnsafeBuffer(records.byteArray(), start, nextOffset - start);
    }
}
