package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.file.Segment;
import io.tidemark.replication.log.file.SegmentScanner;
import io.tidemark.replication.log.file.Snapshot;
import java.io.IOException;
import java.util.List;

/**
 * What a starting replica finds in its segments behind its latest snapshot.
 *
 * @param commitIndex the index up to which the recovered entries are known to be committed
 * @param observedCommitIndex the highest commit index in any intact record. If it exceeds {@code lastIndex}, the disk has
 *     lost committed entries
 * @param endPosition the total length of the recovered records
 */
record RecoveredLog(
        long firstIndex, long lastIndex, long lastTerm, long commitIndex, long observedCommitIndex, long endPosition) {

    /** Reads and indexes the segments from the one that continues {@code snapshot} to the first gap. */
    static RecoveredLog recover(Disk disk, SegmentScanner scanner, Snapshot snapshot) throws IOException {
        long firstIndex = 0;
        long lastIndex = 0;
        long lastTerm = 0;
        long commitIndex = snapshot.index();
        long observedCommitIndex = snapshot.index();
        long position = 0;
        boolean isContiguous = true;
        boolean continuesSnapshot = false;
        RecordBatch record = scanner.getRecord();
        List<Segment> segments = scanner.findSegmentsFrom(snapshot.index() + 1);
        for (Segment segment : segments) {
            if (firstIndex == 0) {
                firstIndex = segment.getFirstIndex();
            } else {
                isContiguous &= scanner.isContinuedBy(segment);
            }
            segment.setStartPosition(position);
            scanner.openSegment(segment);
            while (scanner.nextRecord()) {
                observedCommitIndex = Math.max(observedCommitIndex, record.getCommitIndex());
                if (isContiguous) {
                    segment.addRecord(record.getRecordLength());
                    lastIndex = record.getIndex();
                    lastTerm = record.getTerm();
                    commitIndex = Math.max(commitIndex, record.getCommitIndex());
                    continuesSnapshot |=
                            lastIndex == snapshot.index() + 1 && record.getPreviousTerm() == snapshot.term();
                }
            }
            observedCommitIndex = Math.max(observedCommitIndex, scanner.findCommitIndexBehindDamage());
            position = segment.getEndPosition();
        }
        if (!segments.isEmpty()) {
            // Every other segment was durable before its successor received a record.
            segments.get(segments.size() - 1).rewriteRecords(disk, record);
        }
        return continuesSnapshot
                ? new RecoveredLog(firstIndex, lastIndex, lastTerm, commitIndex, observedCommitIndex, position)
                : new RecoveredLog(
                        snapshot.index() + 1,
                        snapshot.index(),
                        snapshot.term(),
                        snapshot.index(),
                        observedCommitIndex,
                        position);
    }
}
