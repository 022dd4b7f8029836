package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Visits the received messages and acknowledgements of an entry of any release, without applying it. */
public final class ChannelRecords {
    private final HeapBuffer records = new HeapBuffer(new byte[0]);
    private long wallTimeUs;
    private int offset;
    private int nextOffset;
    private int endOffset;

    /** Copies the entry, and moves the cursor before its first record. */
    public void readEntry(DirectBuffer buffer, int entryOffset, int length) {
        wallTimeUs = buffer.getLong(entryOffset + EntryFormat.WALL_TIME_OFFSET, LITTLE_ENDIAN);
        int start = entryOffset + EntryFormat.HEADER_LENGTH;
        int end = entryOffset + length - (TermAgeTrailer.isPresent(buffer, entryOffset) ? TermAgeTrailer.LENGTH : 0);
        boolean isPacked = buffer.getByte(entryOffset) != EntryFormat.FIRST_VERSION && start < end;
        nextOffset = 0;
        endOffset = isPacked ? ZeroSuppression.getUnpackedLength(buffer, start) : end - start;
        if (endOffset + Long.BYTES > records.capacity()) {
            records.wrap(new byte[BitUtil.findNextPositivePowerOfTwo(endOffset + Long.BYTES)]);
        }
        if (isPacked) {
            ZeroSuppression.unpackBytes(buffer, start, end, records);
        } else {
            records.putBytes(0, buffer, start, endOffset);
        }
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
