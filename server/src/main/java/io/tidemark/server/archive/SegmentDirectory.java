package io.tidemark.server.archive;

import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.io.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of one replica, and which of those that the state requires are missing. All file operations run on
 * the disk's {@code BULK} queue. A file gets its name only once it is synced. Only the event-loop thread may call.
 */
final class SegmentDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
    private static final String TEMPORARY_NAME = "archive-new";

    @FunctionalInterface
    interface Content {
        byte[] getBytes() throws IOException;
    }

    private final Disk disk;
    private final Supplier<ArchiveState> state;
    private final NavigableSet<Integer> missingSegments = new TreeSet<>();

    /** The lengths of the files that are not known to be damaged, by segment. 0 until a file is written or verified. */
    private final NavigableMap<Integer, Long> fileLengths = new TreeMap<>();

    private long byteCount;
    private boolean isListed;
    private int requiredStart;
    private int requiredEnd;

    SegmentDirectory(Disk disk, Supplier<ArchiveState> state) {
        this.state = state;
        this.disk = disk;
        List<Integer> numbers = new ArrayList<>();
        submitTask(
                () -> {
                    // The previous process may have ended between a rename and this sync.
                    disk.syncDirectory();
                    numbers.addAll(SegmentFile.listNumbers(disk));
                },
                () -> {
                    numbers.forEach(number -> fileLengths.put(number, 0L));
                    isListed = true;
                });
    }

    /** Returns whether the directory has been read. The other methods require that. */
    boolean isListed() {
        return isListed;
    }

    /** Sets the range of the segments that must have a file. */
    void requireSegments(int start, int end) {
        if (start > requiredStart) {
            requiredStart = start;
            missingSegments.headSet(start).clear();
        }
        for (requiredEnd = Math.max(requiredEnd, start); requiredEnd < end; requiredEnd++) {
            if (!fileLengths.containsKey(requiredEnd)) {
                missingSegments.add(requiredEnd);
            }
        }
    }

    NavigableSet<Integer> getMissingSegments() {
        return missingSegments;
    }

    /** Returns the highest number below {@code end} that has a file, or null. */
    @Nullable
    Integer findPreviousSegment(int end) {
        return fileLengths.lowerKey(end);
    }

    /** Reads the state, so it must not be called while entries are applied in the background, as on a peer's message. */
    long getFingerprint(int number) {
        return state.get().getFingerprint(number);
    }

    long getByteCount() {
        return byteCount;
    }

    /**
     * Writes a segment's file, and replaces an existing one.
     *
     * @param completion receives false, with nothing stored, if {@code content} is not an intact file of that segment
     */
    void storeFile(int number, long fingerprint, Content content, Consumer<Boolean> completion) {
        storeFile(number, () -> fingerprint, content, completion, error -> {
            throw new StorageException(disk, error);
        });
    }

    /** Passes an I/O error to {@code failureHandler} instead of {@code completion}. The segment may be stored again. Both suppliers run on the disk's thread. */
    void storeFile(
            int number,
            LongSupplier fingerprint,
            Content content,
            Consumer<Boolean> completion,
            Consumer<IOException> failureHandler) {
        var storedLength = new MutableLong();
        var failure = new AtomicReference<@Nullable IOException>();
        Disk.Task write = () -> {
            try {
                storedLength.set(writeFile(number, fingerprint.getAsLong(), content.getBytes()));
            } catch (IOException error) {
                failure.set(error);
                disk.deleteFile(TEMPORARY_NAME);
            }
        };
        submitTask(write, () -> {
            IOException error = failure.get();
            if (error != null) {
                failureHandler.accept(error);
                return;
            }
            if (storedLength.get() > 0) {
                setFileLength(number, storedLength.get());
                missingSegments.remove(number);
            }
            completion.accept(storedLength.get() > 0);
        });
    }

    /** Checks a file's checksums, and passes its length to {@code completion}, or 0 if it is damaged. */
    void verifyFile(int number, LongConsumer completion) {
        if (number >= state.get().getSealedSegmentEnd()) {
            // Nothing tells yet whether the file is of this history. It is written or fetched once the state requires
            // it.
            forgetFile(number);
            completion.accept(0);
            return;
        }
        var length = new MutableLong();
        long fingerprint = state.get().getFingerprint(number);
        submitTask(() -> length.set(verifyContent(SegmentFile.formatName(number), number, fingerprint)), () -> {
            if (length.get() == 0) {
                reportDamage(number);
            } else if (fileLengths.containsKey(number)) {
                setFileLength(number, length.get());
            }
            completion.accept(length.get());
        });
    }

    void reportDamage(int number) {
        forgetFile(number);
        if (number >= requiredStart && number < requiredEnd) {
            missingSegments.add(number);
        }
    }

    void deleteFilesBelow(int end) {
        submitTask(
                () -> {
                    for (int number : SegmentFile.listNumbers(disk)) {
                        if (number < end) {
                            disk.deleteFile(SegmentFile.formatName(number));
                        }
                    }
                },
                () -> List.copyOf(fileLengths.headMap(end).keySet()).forEach(this::forgetFile));
    }

    private void setFileLength(int number, long length) {
        forgetFile(number);
        fileLengths.put(number, length);
        byteCount += length;
    }

    private void forgetFile(int number) {
        byteCount -= Objects.requireNonNullElse(fileLengths.remove(number), 0L);
    }

    private long writeFile(int number, long fingerprint, byte[] content) throws IOException {
        disk.deleteFile(TEMPORARY_NAME);
        try (DiskFile file = disk.openFile(TEMPORARY_NAME)) {
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        long length = verifyContent(TEMPORARY_NAME, number, fingerprint);
        if (length > 0) {
            disk.renameFile(TEMPORARY_NAME, SegmentFile.formatName(number));
            disk.syncDirectory();
        }
        return length;
    }

    private long verifyContent(String name, int number, long fingerprint) throws IOException {
        try (SegmentFile file = SegmentFile.open(disk, name, number, fingerprint)) {
            return file.verifyBlocks();
        } catch (DamagedSegmentException damage) {
            LOG.warn(name.equals(TEMPORARY_NAME) ? "A new copy of {}" : "The {}", damage.getMessage());
            return 0;
        }
    }

    private void submitTask(Disk.Task work, Runnable completion) {
        disk.submitTask(Disk.Queue.BULK, Disk.Task.of(work, completion));
    }
}
