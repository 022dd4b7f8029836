package io.tidemark.replication.log.file;

import io.tidemark.replication.io.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Reads the log back from the segment files, without writing.
 *
 * <p>Records are never overwritten. To replace a suffix of the log a replica starts a new segment, so <em>a segment
 * supersedes all entries of earlier segments from its first index on</em>. Within a segment the log continues as long as
 * each record is intact and names its predecessor's index and term. An index and a term identify a whole log prefix (Raft's
 * log matching property), so torn writes and stale records can shorten the result but cannot make it invalid.
 */
public final class SegmentScanner {
    private final Disk disk;
    private final RecordBatch records = new RecordBatch();
    private final List<Segment> segments = new ArrayList<>();
    private long endIndex;
    private long lastIndex;
    private long lastTerm;

    public SegmentScanner(Disk disk) throws IOException {
        this.disk = disk;
        for (long sequence : Segment.listSequences(disk)) {
            try {
                Segment segment = Segment.inspectFile(disk, sequence, records);
                if (segment != null) {
                    segments.add(segment);
                }
            } catch (NoSuchFileException e) {
                // A running replica has trimmed this segment, and therefore all earlier ones.
                segments.clear();
            }
        }
    }

    /** Returns the lowest first index of the segments behind {@code segmentIndex}, from which on it is superseded. */
    public static long findEndIndex(List<Segment> segments, int segmentIndex) {
        long endIndex = Long.MAX_VALUE;
        for (int i = segmentIndex + 1; i < segments.size(); i++) {
            endIndex = Math.min(endIndex, segments.get(i).getFirstIndex());
        }
        return endIndex;
    }

    /** Returns the list index of the only segment that can hold the entry {@code index}, or -1. */
    public static int findSegmentIndex(List<Segment> segments, long index) {
        int segmentIndex = segments.size() - 1;
        while (segmentIndex >= 0 && segments.get(segmentIndex).getFirstIndex() > index) {
            segmentIndex--;
        }
        return segmentIndex;
    }

    /** Returns the segments that have a first record, in the order of their creation. */
    public List<Segment> getSegments() {
        return segments;
    }

    /** Returns the segments that can hold entries from {@code index} on, in the order of those entries. */
    public List<Segment> findSegmentsFrom(long index) {
        List<Segment> result = new ArrayList<>();
        long laterFirstIndex = Long.MAX_VALUE;
        for (int i = segments.size() - 1; i >= 0 && laterFirstIndex > index; i--) {
            if (segments.get(i).getFirstIndex() < laterFirstIndex) {
                laterFirstIndex = segments.get(i).getFirstIndex();
                result.add(segments.get(i));
            }
        }
        Collections.reverse(result);
        return result;
    }

    /** Moves the cursor before the first record of {@code segment}. */
    public void openSegment(Segment segment) throws IOException {
        segment.readContent(disk, records);
        endIndex = findEndIndex(segments, segments.indexOf(segment));
        lastIndex = segment.getFirstIndex() - 1;
        lastTerm = segment.getPreviousTerm();
    }

    /** Moves to the next entry of the open segment. Returns false if there is none. */
    public boolean nextRecord() {
        if (lastIndex + 1 == endIndex
                || !records.nextRecord()
                || records.getIndex() != lastIndex + 1
                || records.getPreviousTerm() != lastTerm) {
            return false;
        }
        lastIndex++;
        lastTerm = records.getTerm();
        return true;
    }

    public RecordBatch getRecord() {
        return records;
    }

    /** Returns whether the first entry of {@code segment} is the successor of the last entry that was read. */
    public boolean isContinuedBy(Segment segment) {
        return segment.getFirstIndex() == lastIndex + 1 && segment.getPreviousTerm() == lastTerm;
    }

    /** Returns the highest commit index in the records behind the damaged one that ended the open segment, or 0. */
    public long findCommitIndexBehindDamage() {
        long commitIndex = 0;
        records.skipDamagedRecord();
        for (long index = lastIndex + 2; records.nextRecord() && records.getIndex() == index; index++) {
            commitIndex = Math.max(commitIndex, records.getCommitIndex());
        }
        return commitIndex;
    }
}
