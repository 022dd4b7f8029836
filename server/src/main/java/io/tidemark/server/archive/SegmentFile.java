package io.tidemark.server.archive;

import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.protocol.admin.Page;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.agrona.ExpandableArrayBuffer;

/**
 * The file of one sealed segment: a header, an index, and compressed blocks that each hold records of one stream. A reader
 * of one member's records reads no other member's blocks. docs/archive.md has the layout. All methods block.
 */
public final class SegmentFile implements Closeable {
    static final int RECORDS_PER_BLOCK = Page.MAX_ROW_COUNT;

    private static final int FORMAT_VERSION = 2;

    /** Its index does not start with the segment's fingerprint. */
    private static final int FIRST_FORMAT_VERSION = 1;

    private static final int HEADER_LENGTH = 5 * Integer.BYTES;
    private static final int INDEX_FIELD_COUNT = 4;
    private static final String NAME_PREFIX = "archive-";
    private static final Pattern NAME_FORMAT = Pattern.compile(NAME_PREFIX + "[0-9]{10}");

    private record Block(int streamKey, int recordCount, int length, int checksum, long position) {}

    private final DiskFile file;
    private final int number;

    /** Four fields for each block, in the order of the stream keys. A query decodes only those of its own stream. */
    private IntBuffer indexFields = IntBuffer.allocate(0);

    private long[] blockPositions = {};

    private SegmentFile(DiskFile file, int number) {
        this.file = file;
        this.number = number;
    }

    public static String formatName(int number) {
        return String.format(Locale.ROOT, "%s%010d", NAME_PREFIX, number);
    }

    /** Returns the numbers of the segments that have a file, in ascending order. */
    public static List<Integer> listNumbers(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .filter(NAME_FORMAT.asMatchPredicate())
                .map(name -> Integer.valueOf(name.substring(NAME_PREFIX.length())))
                .toList();
    }

    /** Returns the content of the segment's file. */
    public static byte[] encodeSegment(ArchiveSegment segment) throws IOException {
        var indexBytes = new ByteArrayOutputStream();
        var index = new DataOutputStream(indexBytes);
        index.writeLong(segment.computeFingerprint());
        var body = new ByteArrayOutputStream();
        var columns = new ExpandableArrayBuffer();
        for (int key : segment.listStreamKeys()) {
            LongBuffer fields = segment.getFields(key);
            int fieldCount = RecordType.fromStreamKey(key).getFieldCount();
            for (int start = 0; start < fields.limit(); start += RECORDS_PER_BLOCK * fieldCount) {
                int recordCount = Math.min(RECORDS_PER_BLOCK, (fields.limit() - start) / fieldCount);
                int blockOffset = body.size();
                var block = new CheckedOutputStream(body, new CRC32C());
                compressBlock(fields.slice(start, recordCount * fieldCount), fieldCount, columns, block);
                index.writeInt(key);
                index.writeInt(recordCount);
                index.writeInt(body.size() - blockOffset);
                index.writeInt((int) block.getChecksum().getValue());
            }
        }
        ByteBuffer content = ByteBuffer.allocate(HEADER_LENGTH + indexBytes.size() + body.size())
                .putInt(0)
                .putInt(FORMAT_VERSION)
                .putInt(segment.getNumber())
                .putInt(indexBytes.size())
                .putInt(computeChecksum(ByteBuffer.wrap(indexBytes.toByteArray())))
                .put(indexBytes.toByteArray())
                .put(body.toByteArray());
        return content.putInt(0, computeHeaderChecksum(content)).array();
    }

    public static SegmentFile open(Disk disk, int number) throws IOException {
        return open(disk, number, ArchiveSegment.NO_FINGERPRINT);
    }

    public static SegmentFile open(Disk disk, int number, long expectedFingerprint) throws IOException {
        return open(disk, formatName(number), number, expectedFingerprint);
    }

    /**
     * Opens the file {@code name} and reads its index. With {@link ArchiveSegment#NO_FINGERPRINT} it accepts any records.
     *
     * @throws DamagedSegmentException here and from the other methods, if the file is not an intact segment {@code number}
     */
    static SegmentFile open(Disk disk, String name, int number, long expectedFingerprint) throws IOException {
        SegmentFile segmentFile;
        try {
            segmentFile = new SegmentFile(disk.openReadOnlyFile(name), number);
        } catch (NoSuchFileException missing) {
            throw new DamagedSegmentException(number, "is missing");
        }
        try {
            segmentFile.readIndex(expectedFingerprint);
            return segmentFile;
        } catch (IOException error) {
            segmentFile.close();
            throw error;
        }
    }

    /** Checks every block, and returns the length of the file. */
    public long verifyBlocks() throws IOException {
        for (int blockIndex = 0; blockIndex < blockPositions.length; blockIndex++) {
            Block block = getBlock(blockIndex);
            readChecked(block.position(), block.length(), block.checksum());
        }
        return file.getSize();
    }

    /** Returns the fields of a stream from record {@code startRecord} to the end of its block, or none behind the last. */
    LongBuffer readFields(int streamKey, int startRecord) throws IOException {
        int firstRecord = 0;
        for (int blockIndex = findFirstBlock(streamKey);
                blockIndex < blockPositions.length && getBlock(blockIndex).streamKey() == streamKey;
                blockIndex++) {
            Block block = getBlock(blockIndex);
            if (startRecord < firstRecord + block.recordCount()) {
                long[] fields = readBlock(block);
                return LongBuffer.wrap(fields)
                        .position((startRecord - firstRecord) * (fields.length / block.recordCount()));
            }
            firstRecord += block.recordCount();
        }
        return LongBuffer.allocate(0);
    }

    public ArchiveSegment readSegment() throws IOException {
        var segment = new ArchiveSegment(number);
        for (int blockIndex = 0; blockIndex < blockPositions.length; blockIndex++) {
            Block block = getBlock(blockIndex);
            segment.addFields(block.streamKey(), readBlock(block));
        }
        return segment;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void readIndex(long expectedFingerprint) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_LENGTH);
        if (file.read(0, header) < HEADER_LENGTH || header.flip().getInt() != computeHeaderChecksum(header)) {
            throw new DamagedSegmentException(number, "has a damaged header");
        }
        int version = header.getInt();
        if (version < FIRST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new IOException("archive file " + formatName(number) + " has format version " + version
                    + ", expected at most " + FORMAT_VERSION);
        }
        if (header.getInt() != number) {
            throw new DamagedSegmentException(number, "holds another segment");
        }
        ByteBuffer indexBytes = readChecked(HEADER_LENGTH, header.getInt(), header.getInt());
        long position = (long) HEADER_LENGTH + indexBytes.remaining();
        long fingerprint = version == FIRST_FORMAT_VERSION ? ArchiveSegment.NO_FINGERPRINT : indexBytes.getLong();
        if (expectedFingerprint != ArchiveSegment.NO_FINGERPRINT && fingerprint != expectedFingerprint) {
            throw new DamagedSegmentException(number, "holds other records than the log, as after a restore");
        }
        indexFields = indexBytes.asIntBuffer();
        blockPositions = new long[indexFields.remaining() / INDEX_FIELD_COUNT];
        for (int blockIndex = 0; blockIndex < blockPositions.length; blockIndex++) {
            blockPositions[blockIndex] = position;
            position += getBlock(blockIndex).length();
        }
    }

    private Block getBlock(int blockIndex) {
        int offset = blockIndex * INDEX_FIELD_COUNT;
        return new Block(
                indexFields.get(offset),
                indexFields.get(offset + 1),
                indexFields.get(offset + 2),
                indexFields.get(offset + 3),
                blockPositions[blockIndex]);
    }

    /** Returns the index of the first block whose key is at least {@code streamKey}. */
    private int findFirstBlock(int streamKey) {
        int low = 0;
        for (int high = blockPositions.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getBlock(middle).streamKey() < streamKey) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Stores the first field of all records, then the second and so on, because similar neighbours compress better. */
    private static void compressBlock(
            LongBuffer fields, int fieldCount, ExpandableArrayBuffer columns, OutputStream target) throws IOException {
        int length = 0;
        for (int field = 0; field < fieldCount; field++) {
            for (int index = field; index < fields.limit(); index += fieldCount) {
                columns.putLong(length, fields.get(index), ByteOrder.BIG_ENDIAN);
                length += Long.BYTES;
            }
        }
        var deflater = new Deflater(Deflater.BEST_SPEED);
        try (var output = new DeflaterOutputStream(target, deflater)) {
            output.write(columns.byteArray(), 0, length);
        } finally {
            deflater.end();
        }
    }

    private long[] readBlock(Block block) throws IOException {
        byte[] compressed =
                readChecked(block.position(), block.length(), block.checksum()).array();
        int fieldCount = RecordType.fromStreamKey(block.streamKey()).getFieldCount();
        long[] fields = new long[block.recordCount() * fieldCount];
        try (var input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            ByteBuffer columns = ByteBuffer.wrap(input.readAllBytes());
            for (int field = 0; field < fieldCount; field++) {
                for (int index = field; index < fields.length; index += fieldCount) {
                    fields[index] = columns.getLong();
                }
            }
        }
        return fields;
    }

    private ByteBuffer readChecked(long position, int length, int expectedChecksum) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        if (file.read(position, bytes) < length || computeChecksum(bytes.flip().duplicate()) != expectedChecksum) {
            throw new DamagedSegmentException(number, "is damaged at position " + position);
        }
        return bytes;
    }

    private static int computeHeaderChecksum(ByteBuffer content) {
        return computeChecksum(content.slice(Integer.BYTES, HEADER_LENGTH - Integer.BYTES));
    }

    private static int computeChecksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
