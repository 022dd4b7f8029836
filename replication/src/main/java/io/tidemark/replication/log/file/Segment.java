package io.tidemark.replication.log.file;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: a {@link FileHeader} with the sequence number, then consecutive records, then zeros or the stale
 * records of a recycled file. A <em>position</em> counts record bytes across all segments since the process started.
 */
public final class Segment {
    private static final NumberedFiles FILE_NAMES = new NumberedFiles("segment-");

    /** A copy of a peer's segment is named after its first index. Its sequence is the negated index, and it precedes all others. */
    private static final NumberedFiles COPY_NAMES = new NumberedFiles("segment-copy-");

    private final long sequence;
    private long preparedSize;
    private RecordEnds recordEnds = new RecordEnds();
    private long firstIndex;
    private long previousTerm;
    private long startPosition;
    private @Nullable DiskFile file;

    public Segment(long sequence, long preparedSize) {
        this.sequence = sequence;
        this.preparedSize = preparedSize;
    }

    /** Returns the sequences of the existing files, in the order of the log. */
    public static List<Long> listSequences(Disk disk) throws IOException {
        return Stream.concat(
                        COPY_NAMES.listNumbers(disk).stream().map(index -> -index),
                        FILE_NAMES.listNumbers(disk).stream())
                .toList();
    }

    public static String formatName(long sequence) {
        return sequence < 0 ? COPY_NAMES.formatName(-sequence) : FILE_NAMES.formatName(sequence);
    }

    /** Reads the header and the first record of a file. Returns null unless both are intact. */
    public static @Nullable Segment inspectFile(Disk disk, long sequence, RecordBatch records) throws IOException {
        try (DiskFile file = disk.openReadOnlyFile(formatName(sequence))) {
            if (FileHeader.readFields(file)
                    .filter(fields -> fields[0] == sequence)
                    .isEmpty()) {
                return null;
            }
            records.readFrom(file, FileHeader.LENGTH, RecordBatch.HEADER_LENGTH);
            int payloadLength = (int) Math.min(Math.max(0, records.getPayloadLength()), file.getSize());
            records.readFrom(file, FileHeader.LENGTH, RecordBatch.computeRecordLength(payloadLength));
            if (!records.nextRecord()) {
                return null;
            }
            Segment segment = new Segment(sequence, file.getSize());
            segment.setFirstRecord(records);
            return segment;
        }
    }

    /** Creates the file, or renames the closed file {@code reusedName}, and writes its header. Blocks. */
    public DiskFile prepareFile(Disk disk, @Nullable String reusedName) throws IOException {
        if (reusedName != null) {
            disk.renameFile(reusedName, getName());
        }
        DiskFile preparedFile = disk.openFile(getName());
        if (reusedName != null) {
            // The old header does not match the new name, so the file is ignored until its first record is erased.
            preparedFile.writeZeros(FileHeader.LENGTH, FileHeader.LENGTH + RecordBatch.HEADER_LENGTH);
            preparedFile.sync();
        }
        // A file that has its final size takes a quarter fewer write requests than a growing one.
        preparedFile.writeZeros(Math.max(preparedFile.getSize(), preparedSize - 1), preparedSize);
        FileHeader.writeFields(preparedFile, sequence);
        preparedFile.sync();
        disk.syncDirectory();
        return preparedFile;
    }

    /** Reads everything behind the file header into {@code records}. */
    public void readContent(Disk disk, RecordBatch records) throws IOException {
        try (DiskFile readOnlyFile = disk.openReadOnlyFile(getName())) {
            records.readFrom(readOnlyFile, FileHeader.LENGTH, Math.toIntExact(readOnlyFile.getSize()));
        }
    }

    /**
     * Makes the added records durable, given the result of {@link #readContent}. An earlier process may have left them in
     * the page cache only. A sync alone is not enough, because Linux marks the pages of a failed sync clean.
     */
    public void rewriteRecords(Disk disk, RecordBatch content) throws IOException {
        int length = Math.toIntExact(getEndPosition() - startPosition);
        try (DiskFile rewrittenFile = disk.openFile(getName())) {
            rewrittenFile.write(
                    FileHeader.LENGTH, ByteBuffer.wrap(content.getBuffer().byteArray(), 0, length));
            rewrittenFile.sync();
        }
    }

    public void setFirstRecord(RecordBatch record) {
        firstIndex = record.getIndex();
        previousTerm = record.getPreviousTerm();
    }

    public void setStartPosition(long startPosition) {
        this.startPosition = startPosition;
    }

    public void addRecord(int recordLength) {
        recordEnds.addOffset(Math.toIntExact(getEndPosition() - startPosition + recordLength));
    }

    /** Frees the index of a synced segment, which is then like one that a start has not read: only its file has its records. */
    public void releaseIndex() {
        preparedSize = getFileSize();
        recordEnds = new RecordEnds();
    }

    public boolean hasIndex() {
        return recordEnds.getRecordCount() > 0;
    }

    public boolean hasSpace(int recordLength) {
        return toFileOffset(getEndPosition()) + recordLength <= preparedSize;
    }

    /** Returns the position at which the record {@code index} starts, which is where its predecessor ends. */
    public long getPosition(long index) {
        return index == firstIndex
                ? startPosition
                : startPosition + recordEnds.getOffset((int) (index - firstIndex - 1));
    }

    public long getEndPosition() {
        return getPosition(getLastIndex() + 1);
    }

    public long toFileOffset(long position) {
        return FileHeader.LENGTH + position - startPosition;
    }

    public long getFileSize() {
        return Math.max(preparedSize, toFileOffset(getEndPosition()));
    }

    public long getSequence() {
        return sequence;
    }

    public String getName() {
        return formatName(sequence);
    }

    public long getFirstIndex() {
        return firstIndex;
    }

    /** Returns the index of the last added record, which a later segment may have superseded. */
    long getLastIndex() {
        return firstIndex + recordEnds.getRecordCount() - 1;
    }

    /** Returns the term of the entry before the first one. */
    public long getPreviousTerm() {
        return previousTerm;
    }

    /** Returns false while the file is being prepared, and after {@link #detachFile}. */
    public boolean isWritable() {
        return file != null;
    }

    public DiskFile getFile() {
        return Objects.requireNonNull(file);
    }

    public void setFile(DiskFile file) {
        this.file = file;
    }

    /** Ends the writes to this segment, and returns the file, which the caller closes. */
    public DiskFile detachFile() {
        DiskFile detachedFile = getFile();
        file = null;
        return detachedFile;
    }
}
