package io.tidemark.replication.log.file;

import io.tidemark.replication.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The first 64 bytes of every file: a CRC-32C, the format version and seven 64-bit fields. The header lies within one
 * sector, so power loss leaves either its old or its new content.
 */
public final class FileHeader {
    public static final int LENGTH = 64;

    private static final int FORMAT_VERSION = 1;
    private static final int FIELD_COUNT = 7;

    private FileHeader() {}

    /** Writes the header without syncing it. Omitted fields are 0. */
    public static void writeFields(DiskFile file, long... fields) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(LENGTH).order(ByteOrder.LITTLE_ENDIAN);
        header.putInt(0).putInt(FORMAT_VERSION).asLongBuffer().put(fields);
        file.write(0, header.putInt(0, computeChecksum(header)).clear());
    }

    /**
     * Returns the fields, or nothing if the header is missing or damaged.
     *
     * @throws IOException if the header is intact and has another format version
     */
    public static Optional<long[]> readFields(DiskFile file) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(LENGTH).order(ByteOrder.LITTLE_ENDIAN);
        if (file.read(0, header) < LENGTH || header.flip().getInt() != computeChecksum(header)) {
            return Optional.empty();
        }
        int version = header.getInt();
        if (version != FORMAT_VERSION) {
            throw new IOException("a file has format version " + version + ", expected " + FORMAT_VERSION);
        }
        long[] fields = new long[FIELD_COUNT];
        header.asLongBuffer().get(fields);
        return Optional.of(fields);
    }

    private static int computeChecksum(ByteBuffer header) {
        CRC32C checksum = new CRC32C();
        checksum.update(header.slice(Integer.BYTES, LENGTH - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
