package io.tidemark.server.archive;

import io.tidemark.ledger.archive.ArchiveDay;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one member's records of one type and day, in order. It is created on the event loop, and then read on any thread. */
final class StreamScan {
    private final int streamKey;
    private final int fieldCount;
    private final int segmentEnd;
    private final Map<Integer, LongBuffer> fieldsInMemory = new HashMap<>();
    private final int startSegment;
    private final long[] fingerprints;
    private int segment;
    private int recordIndex;

    /** {@code cursor} is null for the first record, or a result of {@link #formatCursor}. */
    StreamScan(ArchiveState archive, ArchiveDay day, RecordType type, int member, @Nullable String cursor) {
        streamKey = type.getStreamKey(member);
        fieldCount = type.getFieldCount();
        segmentEnd = archive.getSegmentEnd(day);
        segment = day.getStartSegment(type);
        if (cursor != null) {
            int separator = cursor.indexOf('-');
            segment = Integer.parseInt(cursor, 0, separator, 10);
            recordIndex = Integer.parseInt(cursor, separator + 1, cursor.length(), 10);
            if (segment < day.getStartSegment(type) || segment >= segmentEnd) {
                throw new InvalidInputException(
                        "cursor " + Decimals.quote(cursor) + " does not belong to trading_day " + day.tradingDay());
            }
        }
        startSegment = segment;
        fingerprints = IntStream.range(segment, segmentEnd)
                .mapToLong(archive::getFingerprint)
                .toArray();
        for (int number = Math.max(segment, archive.getStoredSegmentEnd()); number < segmentEnd; number++) {
            fieldsInMemory.put(number, archive.getSegment(number).getFields(streamKey));
        }
    }

    boolean isDone() {
        return segment == segmentEnd;
    }

    /** Returns the position of the next record, or null behind the last. */
    @Nullable
    String formatCursor() {
        return isDone() ? null : segment + "-" + recordIndex;
    }

    /** Reads up to {@code maxCount} records from at most one block. Returns none when it moves on to the next segment. */
    List<long[]> readRecords(OpenSegments files, int maxCount) throws IOException {
        LongBuffer fields = readFields(files);
        List<long[]> records = new ArrayList<>();
        while (fields.hasRemaining() && records.size() < maxCount) {
            long[] record = new long[fieldCount];
            fields.get(record);
            records.add(record);
        }
        recordIndex += records.size();
        if (records.isEmpty()) {
            segment++;
            recordIndex = 0;
        }
        return records;
    }

    List<long[]> readRemainingRecords(OpenSegments files) throws IOException {
        List<long[]> records = new ArrayList<>();
        while (!isDone()) {
            records.addAll(readRecords(files, Integer.MAX_VALUE));
        }
        return records;
    }

    private LongBuffer readFields(OpenSegments files) throws IOException {
        LongBuffer fields = fieldsInMemory.get(segment);
        if (fields != null) {
            return fields.position((int) Math.min(fields.limit(), (long) recordIndex * fieldCount));
        }
        return files.getFile(segment, fingerprints[segment - startSegment]).readFields(streamKey, recordIndex);
    }
}
