package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.channel.packet.MessageFrames;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/** Restores the records of a log's consecutive entries, of any release. */
final class RecordUnpacker {
    private static final int INITIAL_RECORDS_CAPACITY = 16 << 10;

    final PackingContext context = new PackingContext();

    private final HeapBuffer records = new HeapBuffer(new byte[INITIAL_RECORDS_CAPACITY]);
    private int sourceOffset;
    private int recordOffset;
    private int recordsLength;

    /** Returns the records of the latest entry, from offset 0. */
    DirectBuffer getRecords() {
        return records;
    }

    int getRecordsLength() {
        return recordsLength;
    }

    /** Returns the length of the entry's records. */
    int unpackEntry(DirectBuffer entry, int offset, int length) {
        if (entry.getByte(offset + EntryFormat.IS_FIRST_OFFSET) != 0) {
            context.clear();
        }
        byte version = entry.getByte(offset);
        int endOffset = offset + length - (TermAgeTrailer.isPresent(entry, offset) ? TermAgeTrailer.LENGTH : 0);
        sourceOffset = offset + EntryFormat.HEADER_LENGTH;
        recordsLength = 0;
        if (version == EntryFormat.FIRST_VERSION || sourceOffset == endOffset) {
            recordsLength = ensureCapacity(endOffset - sourceOffset);
            records.putBytes(0, entry, sourceOffset, recordsLength);
            return recordsLength;
        }
        int expectedLength;
        if (version < EntryFormat.FIRST_VERSION_WITH_CONTEXT) {
            expectedLength = ensureCapacity(entry.getInt(sourceOffset, LITTLE_ENDIAN));
            sourceOffset += Integer.BYTES;
            unpackLiteral(entry, expectedLength);
        } else {
            expectedLength = ensureCapacity((int) readNumber(entry));
            while (sourceOffset < endOffset) {
                unpackRecord(entry, endOffset);
            }
        }
        Invariant.check(
                sourceOffset == endOffset && recordsLength == expectedLength,
                "the packed records end with the entry",
                sourceOffset,
                endOffset);
        return recordsLength;
    }

    private void unpackRecord(DirectBuffer entry, int endOffset) {
        recordOffset = recordsLength;
        int operation = readByte(entry);
        if (operation == PackingContext.COMMAND) {
            records.putByte(recordOffset, EntryFormat.COMMAND);
            recordsLength += EntryFormat.COMMAND_HEADER_LENGTH;
            unpackPayload(entry, endOffset, /* frameHeaderLength= */ 0);
            return;
        }
        boolean isPredicted = operation >= PackingContext.NEXT_MESSAGES;
        int group = isPredicted ? operation - PackingContext.NEXT_MESSAGES : (int) readNumber(entry);
        long position = isPredicted ? context.getNextPosition(group) : readNumber(entry);
        putShort(recordOffset + EntryFormat.GROUP_OFFSET, group);
        records.putLong(recordOffset + EntryFormat.POSITION_OFFSET, position, LITTLE_ENDIAN);
        recordsLength += EntryFormat.CHANNEL_HEADER_LENGTH;
        if (operation == PackingContext.ACKNOWLEDGEMENT) {
            records.putByte(recordOffset, EntryFormat.ACKNOWLEDGEMENT);
            putShort(recordOffset + EntryFormat.IS_STALLED_OFFSET, readByte(entry));
        } else {
            records.putByte(recordOffset, EntryFormat.MESSAGES);
            context.setNextPosition(group, position + unpackPayload(entry, endOffset, MessageFrames.HEADER_LENGTH));
        }
    }

    /** Unpacks the messages up to the next record, and returns the length of the payload. */
    private int unpackPayload(DirectBuffer entry, int endOffset, int frameHeaderLength) {
        int payloadOffset = recordsLength;
        while (sourceOffset < endOffset && Byte.toUnsignedInt(entry.getByte(sourceOffset)) <= PackingContext.LITERAL) {
            int operation = readByte(entry);
            int length = operation < PackingContext.NEW_SLOT ? context.getLength(operation) : (int) readNumber(entry);
            // Without frames, the message overwrites this.
            putShort(recordsLength, length);
            recordsLength += frameHeaderLength;
            if (operation == PackingContext.LITERAL) {
                unpackLiteral(entry, length);
            } else {
                unpackMessage(entry, operation, length);
            }
        }
        putShort(recordOffset + EntryFormat.PAYLOAD_LENGTH_OFFSET, recordsLength - payloadOffset);
        return recordsLength - payloadOffset;
    }

    private void unpackMessage(DirectBuffer entry, int operation, int length) {
        int slot = operation & (PackingContext.SLOT_COUNT - 1);
        int offset = sourceOffset;
        if (operation >= PackingContext.NEW_SLOT) {
            context.replaceSlot(slot, length, entry.getLong(offset, LITTLE_ENDIAN));
            offset += Long.BYTES;
        }
        int messageOffset = recordsLength;
        records.putLong(messageOffset, context.getWord(slot, 0), LITTLE_ENDIAN);
        for (int index = 1; index * Long.BYTES < length; index++) {
            int tag = ZeroSuppression.getTag(entry, offset);
            offset += ZeroSuppression.getGroupLength(tag);
            long word = ZeroSuppression.getWord(tag, entry, offset) ^ context.getWord(slot, index);
            context.setWord(slot, index, word);
            records.putLong(messageOffset + index * Long.BYTES, word, LITTLE_ENDIAN);
        }
        sourceOffset = offset;
        recordsLength += length;
    }

    private void unpackLiteral(DirectBuffer entry, int length) {
        sourceOffset = ZeroSuppression.unpackBytes(entry, sourceOffset, records, recordsLength, length);
        recordsLength += length;
    }

    /** Makes room for {@code length} bytes and a partial word behind them, and returns {@code length}. */
    private int ensureCapacity(int length) {
        if (length + Long.BYTES > records.capacity()) {
            records.wrap(new byte[BitUtil.findNextPositivePowerOfTwo(length + Long.BYTES)]);
        }
        return length;
    }

    private void putShort(int offset, int value) {
        records.putShort(offset, (short) value, LITTLE_ENDIAN);
    }

    private long readNumber(DirectBuffer entry) {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte(entry);
            number |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return number;
            }
        }
    }

    private int readByte(DirectBuffer entry) {
        return Byte.toUnsignedInt(entry.getByte(sourceOffset++));
    }
}
