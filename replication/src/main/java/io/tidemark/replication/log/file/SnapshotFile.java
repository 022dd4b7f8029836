package io.tidemark.replication.log.file;

import io.tidemark.replication.io.DiskFile;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The format of a snapshot: a {@link FileHeader} with index, term, file size and the CRC-32C of the content, then the
 * content. All methods block.
 */
public final class SnapshotFile {
    public static final NumberedFiles FILE_NAMES = new NumberedFiles("snapshot-");

    /** Bounds the dirty data of a snapshot where the file system has no direct writes. It would delay the syncs of every log on the same device. */
    public static final int SYNC_INTERVAL_BYTES = 4 << 20;

    private static final int BUFFER_LENGTH = 128 << 10;
    private static final int CHECKSUM_FIELD = 3;

    private SnapshotFile() {}

    public static Snapshot writeState(DiskFile file, long index, long term, Snapshot.StateWriter writer)
            throws IOException {
        ContentOutput content = new ContentOutput(file);
        writer.writeState(new DataOutputStream(content));
        content.writeBuffer();
        FileHeader.writeFields(file, index, term, content.position, content.checksum.getValue());
        return new Snapshot(index, term, content.position);
    }

    /** Passes the content to {@code reader}, after verifying all of it. */
    public static void readState(DiskFile file, Snapshot snapshot, Snapshot.StateReader reader) throws IOException {
        checkIntact(file, snapshot);
        reader.readState(new DataInputStream(new ContentInput(file)));
    }

    /** Returns the snapshot that the header describes, without verifying the content. */
    public static Optional<Snapshot> readHeader(DiskFile file) throws IOException {
        return FileHeader.readFields(file).map(fields -> new Snapshot(fields[0], fields[1], fields[2]));
    }

    public static boolean isIntact(DiskFile file) throws IOException {
        ContentInput content = new ContentInput(file);
        CRC32C checksum = new CRC32C();
        while (content.fillBuffer()) {
            checksum.update(content.buffer);
        }
        return FileHeader.readFields(file)
                .filter(fields -> fields[CHECKSUM_FIELD] == checksum.getValue())
                .isPresent();
    }

    public static void checkIntact(DiskFile file, Snapshot snapshot) throws IOException {
        if (!isIntact(file)) {
            throw new IOException(FILE_NAMES.formatName(snapshot.index()) + " is damaged");
        }
    }

    /** Buffers without the lock that {@link java.io.BufferedOutputStream} takes for every field. */
    private static final class ContentOutput extends OutputStream {
        private final DiskFile file;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH);
        private final CRC32C checksum = new CRC32C();
        private long position = FileHeader.LENGTH;

        ContentOutput(DiskFile file) {
            this.file = file;
        }

        @Override
        public void write(int value) throws IOException {
            if (!buffer.hasRemaining()) {
                writeBuffer();
            }
            buffer.put((byte) value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            int copiedLength = 0;
            while (length - copiedLength > buffer.remaining()) {
                int partLength = buffer.remaining();
                buffer.put(bytes, offset + copiedLength, partLength);
                copiedLength += partLength;
                writeBuffer();
            }
            buffer.put(bytes, offset + copiedLength, length - copiedLength);
        }

        private void writeBuffer() throws IOException {
            checksum.update(buffer.flip());
            file.write(position, buffer.rewind());
            position += buffer.limit();
            buffer.clear();
            if ((position - FileHeader.LENGTH) % SYNC_INTERVAL_BYTES == 0) {
                file.sync();
            }
        }
    }

    private static final class ContentInput extends InputStream {
        private final DiskFile file;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_LENGTH).flip();
        private long position = FileHeader.LENGTH;

        ContentInput(DiskFile file) {
            this.file = file;
        }

        @Override
        public int read() throws IOException {
            return fillBuffer() ? Byte.toUnsignedInt(buffer.get()) : -1;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (length > 0 && !fillBuffer()) {
                return -1;
            }
            int copiedLength = Math.min(length, buffer.remaining());
            buffer.get(bytes, offset, copiedLength);
            return copiedLength;
        }

        /** Returns false at the end of the file. */
        private boolean fillBuffer() throws IOException {
            if (!buffer.hasRemaining()) {
                position += file.read(position, buffer.clear());
                buffer.flip();
            }
            return buffer.hasRemaining();
        }
    }
}
