package io.tidemark.benchmarks.check;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.channel.packet.MessageFrames;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.PendingRecords;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/** Inputs of one state machine, in order. A record is {@code [int source][int length][bytes]}. */
final class InputLog {
    // The sources of a client's batches. Other sources are group numbers, whose records hold message frames.
    static final int NEW_ORDERS = -1;
    static final int CANCELS_AND_REPLACES = -2;

    /** Starts an entry, and holds its log time. */
    private static final int ENTRY_START = -3;

    private static final int ENTRY_END = -4;
    private static final int RECORD_HEADER_LENGTH = 2 * Integer.BYTES;
    private static final int MAX_LOG_ENTRY_LENGTH = 1 << 20;

    @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
    record LogEntry(long logTimeNs, byte[] bytes) {}

    private final HeapBuffer records;
    private final HeapBuffer currentBatch = new HeapBuffer(new byte[0]);
    private final InputCursor preview = new InputCursor();
    private int length;
    private int lastRecordOffset;
    private long newOrderTimeNs;

    InputLog() {
        this(new byte[0]);
    }

    InputLog(byte[] bytes) {
        records = new HeapBuffer(bytes);
        length = bytes.length;
    }

    int getLength() {
        return length;
    }

    byte[] toByteArray() {
        return Arrays.copyOf(records.byteArray(), length);
    }

    void addInput(int source, DirectBuffer buffer, int offset, int inputLength) {
        records.putBytes(addRecord(source, inputLength), buffer, offset, inputLength);
    }

    void addMessage(int sourceGroup, DirectBuffer buffer, int offset, int messageLength) {
        if (length == 0 || records.getInt(lastRecordOffset) != sourceGroup) {
            addRecord(sourceGroup, 0);
        }
        int frameOffset = reserveBytes(MessageFrames.HEADER_LENGTH + messageLength);
        records.putShort(frameOffset, (short) messageLength, ByteOrder.LITTLE_ENDIAN);
        records.putBytes(frameOffset + MessageFrames.HEADER_LENGTH, buffer, offset, messageLength);
        records.putInt(lastRecordOffset + Integer.BYTES, length - lastRecordOffset - RECORD_HEADER_LENGTH);
    }

    /** Moves all of {@code inputs} into a new entry. */
    void addEntry(long logTimeNs, InputLog inputs) {
        records.putLong(addRecord(ENTRY_START, Long.BYTES), logTimeNs);
        records.putBytes(reserveBytes(inputs.length), inputs.records, 0, inputs.length);
        addRecord(ENTRY_END, 0);
        inputs.clear();
    }

    void clear() {
        length = 0;
    }

    /** Applies the entries between two earlier results of {@link #getLength}. Returns the time spent on new orders. */
    long applyEntries(StateMachine machine, int startOffset, int endOffset) {
        newOrderTimeNs = 0;
        for (int offset = startOffset; offset < endOffset; ) {
            offset = applyRecord(machine, offset);
        }
        return newOrderTimeNs;
    }

    /** Returns the entries in the format of a replica's log. */
    List<LogEntry> encodeLogEntries(int groupCount) {
        List<LogEntry> logEntries = new ArrayList<>();
        var pending = new PendingRecords();
        var entry = new HeapBuffer(new byte[MAX_LOG_ENTRY_LENGTH]);
        long[] channelPositions = new long[groupCount];
        long logTimeNs = 0;
        for (int offset = RECORD_HEADER_LENGTH; offset <= length; ) {
            int source = records.getInt(offset - RECORD_HEADER_LENGTH);
            int inputLength = records.getInt(offset - Integer.BYTES);
            switch (source) {
                case ENTRY_START -> logTimeNs = records.getLong(offset);
                case ENTRY_END ->
                    logEntries.add(new LogEntry(
                            logTimeNs,
                            Arrays.copyOf(
                                    entry.byteArray(), pending.buildEntry(entry, /* isFirst= */ false, logTimeNs, 0))));
                case NEW_ORDERS, CANCELS_AND_REPLACES -> pending.addCommand(records, offset, inputLength);
                default -> {
                    pending.addMessages(source, channelPositions[source], records, offset, inputLength);
                    channelPositions[source] += inputLength;
                }
            }
            offset += inputLength + RECORD_HEADER_LENGTH;
        }
        return logEntries;
    }

    /** Returns the offset of the next record. */
    private int applyRecord(StateMachine machine, int recordOffset) {
        int source = records.getInt(recordOffset);
        int inputLength = records.getInt(recordOffset + Integer.BYTES);
        int offset = recordOffset + RECORD_HEADER_LENGTH;
        switch (source) {
            case ENTRY_START -> machine.beginEntry(records.getLong(offset), 0);
            case ENTRY_END -> machine.endEntry();
            case NEW_ORDERS, CANCELS_AND_REPLACES -> {
                copyBatch(offset, inputLength);
                long startNs = System.nanoTime();
                machine.previewInput(preview.wrapPayload(InputCursor.NO_GROUP, currentBatch, 0, inputLength));
                machine.onCommand(currentBatch, 0, inputLength);
                newOrderTimeNs += source == NEW_ORDERS ? System.nanoTime() - startNs : 0;
            }
            default -> {
                copyBatch(offset, inputLength);
                machine.previewInput(preview.wrapPayload(source, currentBatch, 0, inputLength));
                ReplicatedState.deliverMessages(machine, source, currentBatch, 0, inputLength);
            }
        }
        return offset + inputLength;
    }

    /** A node has just copied and checksummed the entry that it applies, whereas a recording is not in the cache. */
    private void copyBatch(int offset, int batchLength) {
        if (batchLength > currentBatch.capacity()) {
            currentBatch.wrap(new byte[batchLength]);
        }
        currentBatch.putBytes(0, records, offset, batchLength);
    }

    /** Returns the offset of the record's bytes. */
    private int addRecord(int source, int inputLength) {
        int offset = reserveBytes(RECORD_HEADER_LENGTH + inputLength);
        lastRecordOffset = offset;
        records.putInt(offset, source);
        records.putInt(offset + Integer.BYTES, inputLength);
        return offset + RECORD_HEADER_LENGTH;
    }

    private int reserveBytes(int byteCount) {
        int offset = length;
        length = Math.addExact(length, byteCount);
        if (length > records.capacity()) {
            records.wrap(Arrays.copyOf(records.byteArray(), Math.addExact(length, length / 2)));
        }
        return offset;
    }
}
