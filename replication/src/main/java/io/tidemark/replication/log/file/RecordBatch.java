package io.tidemark.replication.log.file;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.protocol.HeapBuffer;
import io.tidemark.replication.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/**
 * A reusable buffer of consecutive log records, with a cursor. A record has the same bytes on disk and on the wire, so the
 * checksum that the leader computes protects it everywhere.
 *
 * <pre>
 *  0 int32 CRC-32C of bytes 4 to the end of the payload
 *  4 int32 payload length
 *  8 int64 index
 * 16 int64 term
 * 24 int64 term of the previous entry
 * 32 int64 commit index at the time of the append
 * 40       payload, padded with zeros to a multiple of 8 bytes
 * </pre>
 */
public final class RecordBatch {
    static final int HEADER_LENGTH = 40;

    private static final int ALIGNMENT = 8;
    private static final int PAYLOAD_LENGTH_OFFSET = 4;
    private static final int INDEX_OFFSET = 8;
    private static final int TERM_OFFSET = 16;
    private static final int PREVIOUS_TERM_OFFSET = 24;
    private static final int COMMIT_INDEX_OFFSET = 32;

    private final CRC32C checksum = new CRC32C();
    private byte[] bytes = new byte[1024];
    private final HeapBuffer buffer = new HeapBuffer(bytes);
    private int length;
    private int recordOffset;
    private int nextRecordOffset;

    public static int computeRecordLength(int payloadLength) {
        return HEADER_LENGTH + BitUtil.align(payloadLength, ALIGNMENT);
    }

    /** Replaces the content and moves the cursor before the first record. */
    public void copyFrom(DirectBuffer source, int offset, int sourceLength) {
        source.getBytes(offset, resetContent(sourceLength), 0, sourceLength);
    }

    /** Moves to the next record. Returns false at the end of the batch and at a damaged record. */
    public boolean nextRecord() {
        if (!isIntactAt(nextRecordOffset)) {
            return false;
        }
        advanceCursor();
        return true;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    /** Returns the length of all records together. They start at offset 0 of {@link #getBuffer}. */
    public int getLength() {
        return length;
    }

    public long getIndex() {
        return buffer.getLong(recordOffset + INDEX_OFFSET, LITTLE_ENDIAN);
    }

    public long getTerm() {
        return buffer.getLong(recordOffset + TERM_OFFSET, LITTLE_ENDIAN);
    }

    public long getPreviousTerm() {
        return buffer.getLong(recordOffset + PREVIOUS_TERM_OFFSET, LITTLE_ENDIAN);
    }

    public long getCommitIndex() {
        return buffer.getLong(recordOffset + COMMIT_INDEX_OFFSET, LITTLE_ENDIAN);
    }

    public int getPayloadOffset() {
        return recordOffset + HEADER_LENGTH;
    }

    public int getPayloadLength() {
        return getPayloadLengthAt(recordOffset);
    }

    public int getRecordOffset() {
        return recordOffset;
    }

    public int getRecordLength() {
        return nextRecordOffset - recordOffset;
    }

    /** Replaces the content with one record, and moves the cursor to it. */
    public void encodeRecord(
            long index,
            long term,
            long previousTerm,
            long commitIndex,
            DirectBuffer payload,
            int payloadOffset,
            int payloadLength) {
        resetContent(computeRecordLength(payloadLength));
        buffer.putLong(length - ALIGNMENT, 0);
        buffer.putInt(PAYLOAD_LENGTH_OFFSET, payloadLength, LITTLE_ENDIAN);
        buffer.putLong(INDEX_OFFSET, index, LITTLE_ENDIAN);
        buffer.putLong(TERM_OFFSET, term, LITTLE_ENDIAN);
        buffer.putLong(PREVIOUS_TERM_OFFSET, previousTerm, LITTLE_ENDIAN);
        buffer.putLong(COMMIT_INDEX_OFFSET, commitIndex, LITTLE_ENDIAN);
        buffer.putBytes(HEADER_LENGTH, payload, payloadOffset, payloadLength);
        buffer.putInt(0, computeChecksum(0, payloadLength), LITTLE_ENDIAN);
        nextRecordOffset = length;
    }

    /** Replaces the content with up to {@code maxLength} bytes of a file. */
    public void readFrom(DiskFile file, long position, int maxLength) throws IOException {
        length = file.read(position, ByteBuffer.wrap(resetContent(maxLength), 0, maxLength));
    }

    /** Moves the cursor past a damaged record, on the assumption that its length field is intact. */
    void skipDamagedRecord() {
        if (isLengthValidAt(nextRecordOffset)) {
            advanceCursor();
        }
    }

    /** Moves the cursor before the first record. */
    public void rewind() {
        recordOffset = 0;
        nextRecordOffset = 0;
    }

    /** Rewinds, and returns the array whose first {@code newLength} bytes the caller fills. */
    public byte[] resetContent(int newLength) {
        if (newLength > bytes.length) {
            bytes = new byte[Math.max(newLength, bytes.length + bytes.length / 2)];
            buffer.wrap(bytes);
        }
        length = newLength;
        rewind();
        return bytes;
    }

    private void advanceCursor() {
        recordOffset = nextRecordOffset;
        nextRecordOffset += computeRecordLength(getPayloadLength());
    }

    private boolean isIntactAt(int offset) {
        return isLengthValidAt(offset)
                && buffer.getInt(offset, LITTLE_ENDIAN) == computeChecksum(offset, getPayloadLengthAt(offset));
    }

    private boolean isLengthValidAt(int offset) {
        int maxPayloadLength = (length - offset - HEADER_LENGTH) & -ALIGNMENT;
        return maxPayloadLength >= 0 && Integer.compareUnsigned(getPayloadLengthAt(offset), maxPayloadLength) <= 0;
    }

    private int getPayloadLengthAt(int offset) {
        return buffer.getInt(offset + PAYLOAD_LENGTH_OFFSET, LITTLE_ENDIAN);
    }

    private int computeChecksum(int offset, int payloadLength) {
        checksum.reset();
        checksum.update(bytes, offset + Integer.BYTES, HEADER_LENGTH - Integer.BYTES + payloadLength);
        return (int) checksum.getValue();
    }
}
