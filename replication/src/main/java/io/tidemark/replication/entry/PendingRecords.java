package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.replication.channel.packet.ChannelBuffer;
import io.tidemark.replication.channel.packet.ChannelInput;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * A leader's input that is not yet in an entry, in order of arrival. The caller bounds the commands, and the senders'
 * windows bound the messages.
 */
public final class PendingRecords implements ChannelInput {
    private final ChannelBuffer records = new ChannelBuffer();
    private final RecordPacker packer = new RecordPacker();
    private final int maxEntryInputBytes;
    private int commandByteCount;
    private boolean acceptsMessages = true;

    public PendingRecords() {
        this(Integer.MAX_VALUE);
    }

    /** An entry takes no more than {@code maxEntryInputBytes}, unless that is one record. */
    public PendingRecords(int maxEntryInputBytes) {
        this.maxEntryInputBytes = maxEntryInputBytes;
    }

    public boolean isEmpty() {
        return records.getLength() == 0;
    }

    /** Returns whether more input waits than one entry takes. */
    public boolean fillsEntry() {
        return records.getLength() > maxEntryInputBytes;
    }

    @Override
    public int getByteCount() {
        return records.getLength();
    }

    @Override
    public boolean acceptsMessages() {
        return acceptsMessages;
    }

    public void setAcceptsMessages(boolean acceptsMessages) {
        this.acceptsMessages = acceptsMessages;
    }

    /** Returns the number of bytes that have moved into entries. */
    public long getStartPosition() {
        return records.getStartPosition();
    }

    public int getCommandByteCount() {
        return commandByteCount;
    }

    @Override
    public void addCommand(DirectBuffer buffer, int offset, int length) {
        int recordLength = EntryFormat.COMMAND_HEADER_LENGTH + length;
        int recordOffset = appendRecord(EntryFormat.COMMAND, recordLength);
        putShort(recordOffset + EntryFormat.PAYLOAD_LENGTH_OFFSET, length);
        records.getBuffer().putBytes(recordOffset + EntryFormat.COMMAND_HEADER_LENGTH, buffer, offset, length);
        commandByteCount += recordLength;
    }

    @Override
    public void addMessages(int group, long position, DirectBuffer buffer, int offset, int length) {
        int recordOffset = appendChannelRecord(EntryFormat.MESSAGES, group, position, length);
        putShort(recordOffset + EntryFormat.PAYLOAD_LENGTH_OFFSET, length);
        records.getBuffer().putBytes(recordOffset + EntryFormat.CHANNEL_HEADER_LENGTH, buffer, offset, length);
    }

    @Override
    public void addAcknowledgement(int group, long position, boolean isStalled) {
        int recordOffset = appendChannelRecord(EntryFormat.ACKNOWLEDGEMENT, group, position, 0);
        putShort(recordOffset + EntryFormat.IS_STALLED_OFFSET, isStalled ? 1 : 0);
    }

    /** Writes a header to {@code entry}, moves the oldest records that fit behind it, and returns the entry's length. The entries must be applied in order, without a gap. */
    public int buildEntry(MutableDirectBuffer entry, boolean isFirst, long leaderTimeNs, long wallTimeUs) {
        entry.putByte(0, EntryFormat.VERSION);
        entry.putByte(EntryFormat.IS_FIRST_OFFSET, (byte) (isFirst ? 1 : 0));
        entry.putLong(EntryFormat.LEADER_TIME_OFFSET, leaderTimeNs, LITTLE_ENDIAN);
        entry.putLong(EntryFormat.WALL_TIME_OFFSET, wallTimeUs, LITTLE_ENDIAN);

        if (isFirst) {
            packer.startTerm();
        }
        DirectBuffer buffer = records.getBuffer();
        int offset = records.getOffset(records.getStartPosition());
        int maxLength = getMaxRecordsLength(entry.capacity());
        int length = 0;
        while (length < records.getLength()) {
            int recordLength = EntryFormat.getRecordLength(buffer, offset + length);
            if (length + recordLength > maxLength || (length > 0 && length + recordLength > maxEntryInputBytes)) {
                break;
            }
            if (buffer.getByte(offset + length) == EntryFormat.COMMAND) {
                commandByteCount -= recordLength;
            }
            length += recordLength;
        }
        int entryLength = length == 0
                ? EntryFormat.HEADER_LENGTH
                : packer.packRecords(buffer, offset, length, entry, EntryFormat.HEADER_LENGTH);
        records.removeBefore(records.getStartPosition() + length);
        return entryLength;
    }

    /** Returns how many bytes of records an entry of {@code entryCapacity} bytes takes. */
    public static int getMaxRecordsLength(int entryCapacity) {
        return RecordPacker.getMaxRecordsLength(entryCapacity - EntryFormat.HEADER_LENGTH);
    }

    private int appendChannelRecord(byte type, int group, long position, int payloadLength) {
        int recordOffset = appendRecord(type, EntryFormat.CHANNEL_HEADER_LENGTH + payloadLength);
        putShort(recordOffset + EntryFormat.GROUP_OFFSET, group);
        records.getBuffer().putLong(recordOffset + EntryFormat.POSITION_OFFSET, position, LITTLE_ENDIAN);
        return recordOffset;
    }

    private int appendRecord(byte type, int recordLength) {
        int recordOffset = records.append(recordLength);
        records.getBuffer().putByte(recordOffset, type);
        return recordOffset;
    }

    private void putShort(int offset, int value) {
        records.getBuffer().putShort(offset, (short) value, LITTLE_ENDIAN);
    }
}
