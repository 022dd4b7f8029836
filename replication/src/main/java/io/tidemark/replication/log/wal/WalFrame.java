package io.tidemark.replication.log.wal;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;

/**
 * The layout of a frame of the write-ahead log: bytes for one range of one segment file. Integers are little-endian.
 *
 * <pre>
 *  0 int64 generation of the log: random, so that no earlier process and no client's payload can produce it
 *  8 int32 CRC-32C of bytes 12 to the end of the content
 * 12 int32 content length
 * 16 int32 replica id
 * 20 int32 offset in the segment file
 * 24 int64 sequence number of the segment
 * 32       content, padded to a multiple of 8 bytes
 * </pre>
 */
public record WalFrame(int replicaId, long segmentSequence, long fileOffset, ByteBuffer content) {
    public static final int HEADER_LENGTH = 32;
    public static final int ALIGNMENT = 8;

    private static final int CHECKSUM_OFFSET = 8;
    private static final int LENGTH_OFFSET = 12;
    private static final int REPLICA_OFFSET = 16;
    private static final int FILE_OFFSET_OFFSET = 20;
    private static final int SEGMENT_OFFSET = 24;

    public static int computeLength(int contentLength) {
        return HEADER_LENGTH + BitUtil.align(contentLength, ALIGNMENT);
    }

    /** Writes a header, without its checksum, at {@code offset} of the little-endian {@code target}. */
    static void putHeader(
            ByteBuffer target,
            int offset,
            long generation,
            int replicaId,
            long segmentSequence,
            long fileOffset,
            int contentLength) {
        target.putLong(offset, generation)
                .putInt(offset + LENGTH_OFFSET, contentLength)
                .putInt(offset + REPLICA_OFFSET, replicaId)
                .putInt(offset + FILE_OFFSET_OFFSET, Math.toIntExact(fileOffset))
                .putLong(offset + SEGMENT_OFFSET, segmentSequence);
    }

    /** Completes the frames in the first {@code length} bytes of {@code batch}. Changes its position and limit. */
    static void putChecksums(ByteBuffer batch, int length, CRC32C checksum) {
        for (int offset = 0; offset < length; ) {
            int contentLength = batch.clear().getInt(offset + LENGTH_OFFSET);
            batch.putInt(offset + CHECKSUM_OFFSET, computeChecksum(batch, offset, contentLength, checksum));
            offset += computeLength(contentLength);
        }
    }

    /** Returns whether an intact frame of {@code generation} starts at {@code offset}. */
    public static boolean isIntactAt(ByteBuffer bytes, int offset, long generation) {
        if (bytes.getLong(offset) != generation) {
            return false;
        }
        int contentLength = bytes.getInt(offset + LENGTH_OFFSET);
        return contentLength > 0
                && contentLength <= bytes.limit() - offset - HEADER_LENGTH
                && bytes.getInt(offset + CHECKSUM_OFFSET)
                        == computeChecksum(bytes.duplicate(), offset, contentLength, new CRC32C());
    }

    public static WalFrame readAt(ByteBuffer bytes, int offset) {
        return new WalFrame(
                bytes.getInt(offset + REPLICA_OFFSET),
                bytes.getLong(offset + SEGMENT_OFFSET),
                bytes.getInt(offset + FILE_OFFSET_OFFSET),
                bytes.slice(offset + HEADER_LENGTH, bytes.getInt(offset + LENGTH_OFFSET))
                        .order(LITTLE_ENDIAN));
    }

    private static int computeChecksum(ByteBuffer bytes, int offset, int contentLength, CRC32C checksum) {
        checksum.reset();
        checksum.update(bytes.limit(offset + HEADER_LENGTH + contentLength).position(offset + LENGTH_OFFSET));
        return (int) checksum.getValue();
    }
}
