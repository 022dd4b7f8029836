package io.tidemark.replication.log.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.log.file.FileHeader;
import io.tidemark.replication.log.wal.WalFrame;
import io.tidemark.replication.log.wal.WalWriter;
import io.tidemark.replication.log.wal.WriteAheadLog;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Copies the frames of a {@link WriteAheadLog} to their segment files. All methods block.
 *
 * <p>A byte of a segment is written once, and a generation uses a segment's name once. So frames may be copied in any order
 * and any number of times, and the log needs no checkpoint record. A damaged frame is skipped: its replica then finds a
 * shorter log, as on a damaged disk, and the other replicas lose nothing.
 */
public final class WalRecovery {
    private static final int WINDOW_LENGTH = 8 * WriteAheadLog.MAX_BATCH_LENGTH;

    private record SegmentId(int replicaId, long sequence) {}

    private final Map<Integer, Disk> replicaDisks;
    private final boolean requiresAllReplicas;
    private final Map<Integer, Set<String>> fileNames = new HashMap<>();

    /** The contents of the current window's frames, by their offsets in their segments. */
    private final Map<SegmentId, NavigableMap<Long, ByteBuffer>> unwrittenFrames = new LinkedHashMap<>();

    private final Set<SegmentId> writtenSegments = new LinkedHashSet<>();

    private WalRecovery(Map<Integer, Disk> replicaDisks, boolean requiresAllReplicas) {
        this.replicaDisks = replicaDisks;
        this.requiresAllReplicas = requiresAllReplicas;
    }

    /**
     * Makes the frames durable in the directories of {@code replicaDisks}, by replica id, and marks the log as empty.
     *
     * @throws IOException also if the log has a frame of another replica. The log then keeps all frames
     */
    public static void emptyLog(Disk disk, Map<Integer, Disk> replicaDisks) throws IOException {
        try (DiskFile file = disk.openFile(WriteAheadLog.FILE_NAME)) {
            new WalRecovery(replicaDisks, /* requiresAllReplicas= */ true).copyFrames(file);
            FileHeader.writeFields(file, WriteAheadLog.EMPTY_GENERATION);
            file.sync();
        }
    }

    /**
     * Makes the frames of one stopped replica durable in its directory, while the others use the log, and then releases them.
     * No task may be running on {@code replicaDisk}.
     *
     * @throws IOException with the frames still retained, since they may be the only copy of acknowledged entries
     */
    public static void retireWriter(Disk disk, WalWriter writer, Disk replicaDisk) throws IOException {
        try (DiskFile file = disk.openReadOnlyFile(WriteAheadLog.FILE_NAME)) {
            new WalRecovery(Map.of(writer.getReplicaId(), replicaDisk), /* requiresAllReplicas= */ false)
                    .copyFrames(file);
        }
        writer.releaseFrames();
    }

    /**
     * Returns read-only views of {@code replicaDisks} as they would be after {@link #emptyLog}. It writes nothing, so the process may
     * be running.
     */
    public static Map<Integer, Disk> overlayLog(Disk disk, Map<Integer, Disk> replicaDisks) throws IOException {
        Map<Integer, Disk> overlays = new HashMap<>();
        replicaDisks.forEach((replicaId, replicaDisk) -> overlays.put(replicaId, new OverlayDisk(replicaDisk)));
        if (disk.listFiles().contains(WriteAheadLog.FILE_NAME)) {
            try (DiskFile file = disk.openReadOnlyFile(WriteAheadLog.FILE_NAME)) {
                new WalRecovery(overlays, /* requiresAllReplicas= */ false).copyFrames(file);
            }
        }
        return overlays;
    }

    private void copyFrames(DiskFile file) throws IOException {
        long generation = FileHeader.readFields(file).map(fields -> fields[0]).orElse(WriteAheadLog.EMPTY_GENERATION);
        if (generation == WriteAheadLog.EMPTY_GENERATION) {
            return;
        }
        long size = file.getSize();
        ByteBuffer window =
                ByteBuffer.allocate((int) Math.min(size, WINDOW_LENGTH)).order(LITTLE_ENDIAN);
        for (long start = WriteAheadLog.PAGE_LENGTH; start + WalFrame.HEADER_LENGTH < size; ) {
            int length = file.read(start, window.clear());
            // A frame that starts in the overlap is copied from the next window, which holds all of it.
            int overlap = start + length < size ? WriteAheadLog.MAX_BATCH_LENGTH : WalFrame.HEADER_LENGTH;
            start += readWindow(window.flip(), length - overlap, generation);
            writeFrames();
        }
        // A sync covers the writes through any descriptor, so only one file is open at a time.
        for (SegmentId segment : writtenSegments) {
            try (DiskFile segmentFile = openSegment(segment)) {
                segmentFile.sync();
            }
        }
    }

    /** Collects the frames that start before {@code endOffset}, and returns the offset at which to continue. */
    private int readWindow(ByteBuffer window, int endOffset, long generation) {
        int offset = 0;
        while (offset < endOffset) {
            if (WalFrame.isIntactAt(window, offset, generation)) {
                WalFrame frame = WalFrame.readAt(window, offset);
                offset += WalFrame.computeLength(frame.content().remaining());
                // The padding of each page can repeat frames of any older segment.
                unwrittenFrames
                        .computeIfAbsent(
                                new SegmentId(frame.replicaId(), frame.segmentSequence()), key -> new TreeMap<>())
                        .merge(
                                frame.fileOffset(),
                                frame.content(),
                                BinaryOperator.maxBy(Comparator.comparingInt(ByteBuffer::remaining)));
            } else {
                offset += WalFrame.ALIGNMENT;
            }
        }
        return offset;
    }

    private void writeFrames() throws IOException {
        for (Map.Entry<SegmentId, NavigableMap<Long, ByteBuffer>> entry : unwrittenFrames.entrySet()) {
            if (hasSegment(entry.getKey())) {
                writtenSegments.add(entry.getKey());
                try (DiskFile file = openSegment(entry.getKey())) {
                    writeRanges(file, entry.getValue());
                }
            }
        }
        unwrittenFrames.clear();
    }

    /** Joins adjacent frames, because a write of a part of a page first reads that page from the disk. */
    private static void writeRanges(DiskFile file, NavigableMap<Long, ByteBuffer> contentsByOffset) throws IOException {
        var range = new ByteArrayOutputStream();
        long rangeOffset = contentsByOffset.firstKey();
        for (Map.Entry<Long, ByteBuffer> frame : contentsByOffset.entrySet()) {
            if (frame.getKey() != rangeOffset + range.size()) {
                file.write(rangeOffset, ByteBuffer.wrap(range.toByteArray()));
                range.reset();
                rangeOffset = frame.getKey();
            }
            ByteBuffer content = frame.getValue();
            range.write(content.array(), content.arrayOffset() + content.position(), content.remaining());
        }
        file.write(rangeOffset, ByteBuffer.wrap(range.toByteArray()));
    }

    /** Returns false for a segment of another replica, and for one that has been trimmed or lost. */
    private boolean hasSegment(SegmentId segment) throws IOException {
        int replicaId = segment.replicaId();
        Disk disk = replicaDisks.get(replicaId);
        if (disk == null) {
            if (requiresAllReplicas) {
                throw new IOException(
                        "the write-ahead log has entries of the replica with id " + replicaId
                                + ", which this process no longer runs; start and stop the process with its former topology first");
            }
            return false;
        }
        if (!fileNames.containsKey(replicaId)) {
            fileNames.put(replicaId, Set.copyOf(disk.listFiles()));
        }
        return fileNames.getOrDefault(replicaId, Set.of()).contains(SegmentStore.formatSegmentName(segment.sequence()));
    }

    private DiskFile openSegment(SegmentId segment) throws IOException {
        return requireNonNull(replicaDisks.get(segment.replicaId()))
                .openFile(SegmentStore.formatSegmentName(segment.sequence()));
    }
}
