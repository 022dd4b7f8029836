package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.Messages;
import io.tidemark.replication.channel.packet.MessageFrames;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Packs the records of one leader's entries, in the format that {@link PackingContext} describes. Any bytes are restored exactly. */
final class RecordPacker {
    /** The length of the records, and the word that the last group may overwrite. */
    private static final int MAX_OVERHEAD_LENGTH = 16;

    private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

    private final PackingContext context = new PackingContext();

    /** Returns the length of the longest records that always fit in {@code capacity} bytes. A frame of 3 bytes grows most, to 4. */
    static int getMaxRecordsLength(int capacity) {
        return (capacity - MAX_OVERHEAD_LENGTH) / 4 * 3;
    }

    void startTerm() {
        context.clear();
    }

    /** Returns the offset in {@code target} behind the packed form. Up to 8 bytes from there on are overwritten too. */
    int packRecords(DirectBuffer source, int startOffset, int length, MutableDirectBuffer target, int targetOffset) {
        int end = putNumber(length, target, targetOffset);
        for (int offset = startOffset; offset < startOffset + length; ) {
            int endOffset = offset + EntryFormat.getRecordLength(source, offset);
            end = source.getByte(offset) == EntryFormat.COMMAND
                    ? packCommand(source, offset + EntryFormat.COMMAND_HEADER_LENGTH, endOffset, target, end)
                    : packChannelRecord(source, offset, endOffset, target, end);
            offset = endOffset;
        }
        return end;
    }

    /** A batch of requests is a sequence of SBE messages with one schema. */
    private int packCommand(
            DirectBuffer source, int startOffset, int endOffset, MutableDirectBuffer target, int targetOffset) {
        int end = putByte(PackingContext.COMMAND, target, targetOffset);
        for (int offset = startOffset; offset < endOffset; ) {
            int length = endOffset - offset;
            if (length > Messages.HEADER_LENGTH
                    && Messages.getVersion(source, offset) == Messages.getVersion(source, startOffset)) {
                length = Math.min(length, Messages.getFixedLength(source, offset));
                end = packMessage(source, offset, length, target, end);
            } else {
                end = packLiteral(source, offset, length, target, end);
            }
            offset += length;
        }
        return end;
    }

    private int packChannelRecord(
            DirectBuffer source, int recordOffset, int endOffset, MutableDirectBuffer target, int targetOffset) {
        int group = EntryFormat.getUnsignedShort(source, recordOffset + EntryFormat.GROUP_OFFSET);
        long position = source.getLong(recordOffset + EntryFormat.POSITION_OFFSET, LITTLE_ENDIAN);
        if (source.getByte(recordOffset) == EntryFormat.ACKNOWLEDGEMENT) {
            int end = putChannel(PackingContext.ACKNOWLEDGEMENT, group, position, target, targetOffset);
            return putByte(source.getByte(recordOffset + EntryFormat.IS_STALLED_OFFSET), target, end);
        }
        int end = group < PackingContext.PREDICTED_GROUP_COUNT && position == context.getNextPosition(group)
                ? putByte(PackingContext.NEXT_MESSAGES + group, target, targetOffset)
                : putChannel(PackingContext.MESSAGES, group, position, target, targetOffset);
        int frameOffset = recordOffset + EntryFormat.CHANNEL_HEADER_LENGTH;
        context.setNextPosition(group, position + endOffset - frameOffset);
        while (frameOffset < endOffset) {
            int length = MessageFrames.getMessageLength(source, frameOffset);
            end = packMessage(source, frameOffset + MessageFrames.HEADER_LENGTH, length, target, end);
            frameOffset += MessageFrames.HEADER_LENGTH + length;
        }
        return end;
    }

    private int packMessage(DirectBuffer source, int offset, int length, MutableDirectBuffer target, int targetOffset) {
        if (length < Long.BYTES || length > PackingContext.MAX_MESSAGE_LENGTH) {
            return packLiteral(source, offset, length, target, targetOffset);
        }
        long firstWord = source.getLong(offset, LITTLE_ENDIAN);
        int slot = selectSlot(length, firstWord);
        int end;
        if (holdsType(slot, length, firstWord)) {
            end = putByte(slot, target, targetOffset);
        } else {
            context.replaceSlot(slot, length, firstWord);
            end = putNumber(length, target, putByte(PackingContext.NEW_SLOT + slot, target, targetOffset));
            target.putLong(end, firstWord, LITTLE_ENDIAN);
            end += Long.BYTES;
        }
        for (int wordOffset = Long.BYTES; wordOffset < length; wordOffset += Long.BYTES) {
            // A partial word is read as the end of the message's last 8 bytes.
            int excessLength = Math.max(0, wordOffset + Long.BYTES - length);
            long word =
                    source.getLong(offset + wordOffset - excessLength, LITTLE_ENDIAN) >>> (Byte.SIZE * excessLength);
            int index = wordOffset / Long.BYTES;
            end = ZeroSuppression.putGroup(word ^ context.getWord(slot, index), target, end);
            context.setWord(slot, index, word);
        }
        return end;
    }

    /** Returns the slot of this type, else an empty one, else one to replace. */
    private int selectSlot(int length, long firstWord) {
        int slot = (int) (((firstWord + length) * HASH_MULTIPLIER) >>> Integer.SIZE) & (PackingContext.SLOT_COUNT - 1);
        for (int remainingCount = PackingContext.SLOT_COUNT;
                remainingCount > 0 && !holdsType(slot, length, firstWord) && context.getLength(slot) != 0;
                remainingCount--) {
            slot = (slot + 1) & (PackingContext.SLOT_COUNT - 1);
        }
        return slot;
    }

    private boolean holdsType(int slot, int length, long firstWord) {
        return context.getWord(slot, 0) == firstWord && context.getLength(slot) == length;
    }

    private static int packLiteral(
            DirectBuffer source, int offset, int length, MutableDirectBuffer target, int targetOffset) {
        int end = putNumber(length, target, putByte(PackingContext.LITERAL, target, targetOffset));
        return ZeroSuppression.packBytes(source, offset, length, target, end);
    }

    private static int putChannel(int operation, int group, long position, MutableDirectBuffer target, int offset) {
        return putNumber(position, target, putNumber(group, target, putByte(operation, target, offset)));
    }

    private static int putNumber(long number, MutableDirectBuffer target, int offset) {
        int end = offset;
        long rest = number;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            end = putByte((int) rest | 0x80, target, end);
        }
        return putByte((int) rest, target, end);
    }

    private static int putByte(int value, MutableDirectBuffer target, int offset) {
        target.putByte(offset, (byte) value);
        return offset + 1;
    }
}
