package io.tidemark.replication.entry;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.channel.packet.MessageFrames;
import org.agrona.DirectBuffer;

/** Visits the commands and messages of an entry in the order in which they are applied. It starts before the first. */
public final class InputCursor {
    /** The source group of a command. */
    public static final int NO_GROUP = -1;

    private DirectBuffer buffer = new HeapBuffer(new byte[0]);
    private int nextRecordOffset;
    private int recordsEndOffset;
    private int sourceGroup;
    private int offset;
    private int endOffset;

    /** Starts before one command, or before the {@link MessageFrames} of one group. */
    public InputCursor wrapPayload(int sourceGroup, DirectBuffer buffer, int startOffset, int endOffset) {
        wrapRecords(buffer, endOffset, endOffset);
        startPayload(sourceGroup, startOffset);
        return this;
    }

    /** Moves to the next input, or returns false if there is none. */
    public boolean moveToNext() {
        while (endOffset == nextRecordOffset) {
            if (nextRecordOffset == recordsEndOffset) {
                return false;
            }
            startNextRecord();
        }
        if (isCommand()) {
            offset = endOffset;
            endOffset = nextRecordOffset;
        } else {
            offset = endOffset + MessageFrames.HEADER_LENGTH;
            endOffset = offset + MessageFrames.getMessageLength(buffer, endOffset);
        }
        return true;
    }

    public boolean isCommand() {
        return sourceGroup == NO_GROUP;
    }

    public int getSourceGroup() {
        return sourceGroup;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getOffset() {
        return offset;
    }

    public int getEndOffset() {
        return endOffset;
    }

    InputCursor wrapRecords(DirectBuffer buffer, int startOffset, int endOffset) {
        this.buffer = buffer;
        this.endOffset = startOffset;
        nextRecordOffset = startOffset;
        recordsEndOffset = endOffset;
        return this;
    }

    /** An acknowledgement reads as a record without messages. */
    private void startNextRecord() {
        int recordOffset = nextRecordOffset;
        nextRecordOffset += EntryFormat.getRecordLength(buffer, recordOffset);
        if (buffer.getByte(recordOffset) == EntryFormat.COMMAND) {
            startPayload(NO_GROUP, recordOffset + EntryFormat.COMMAND_HEADER_LENGTH);
        } else {
            int group = EntryFormat.getUnsignedShort(buffer, recordOffset + EntryFormat.GROUP_OFFSET);
            startPayload(group, recordOffset + EntryFormat.CHANNEL_HEADER_LENGTH);
        }
    }

    private void startPayload(int group, int payloadOffset) {
        sourceGroup = group;
        endOffset = payloadOffset;
    }
}
