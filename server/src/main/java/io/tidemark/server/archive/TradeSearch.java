package io.tidemark.server.archive;

import io.tidemark.ledger.archive.ArchiveDay;
import io.tidemark.ledger.archive.ArchiveSegment;
import io.tidemark.ledger.archive.ArchiveState;
import io.tidemark.ledger.archive.RecordType;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Finds the fills of one trade in a shard's archive. An engine's trade ids rise from segment to segment, so it bisects them, in steps that
 * double from the newest on. It is created on the event loop, and then read on any thread.
 */
final class TradeSearch {
    private static final int FIELD_COUNT = RecordType.FILL.getFieldCount();
    private static final int KIND_FIELD = 3;
    private static final int TRADE_ID_FIELD = 5;

    private final long tradeId;
    private final int engineCount;
    private final ArchiveRows rows;
    private final ArchiveDay currentDay;
    private final int firstSegment;
    private final long[] fingerprints;
    private final Map<Integer, List<LongBuffer>> streamsInMemory = new HashMap<>();
    private final List<LedgerRequest.DatedFill> fills = new ArrayList<>();

    TradeSearch(ArchiveState archive, ReferenceData referenceData, long tradeId) {
        this.tradeId = tradeId;
        engineCount = referenceData.getEngineCount();
        rows = new ArchiveRows(referenceData);
        currentDay = archive.getCurrentDay();
        firstSegment = Objects.requireNonNullElse(archive.findDay(currentDay.tradingDay() - 1), currentDay)
                .firstSegment();
        int segmentEnd = archive.getSegmentEnd(currentDay);
        fingerprints = IntStream.range(firstSegment, segmentEnd)
                .mapToLong(archive::getFingerprint)
                .toArray();
        for (int number = Math.max(firstSegment, archive.getStoredSegmentEnd()); number < segmentEnd; number++) {
            streamsInMemory.put(number, listFillStreams(archive.getSegment(number)));
        }
    }

    List<LedgerRequest.DatedFill> findFills(OpenSegments files) throws IOException {
        searchSegments(files, firstSegment, firstSegment + fingerprints.length, /* step= */ 1);
        return fills;
    }

    private void searchSegments(OpenSegments files, int start, int end, int step) throws IOException {
        if (start >= end) {
            return;
        }
        int middle = Math.max(end - step, (start + end) >>> 1);
        var ids = new LongSummaryStatistics();
        int next = middle;
        while (next < end && ids.getCount() == 0) {
            ids = readSegment(files, next++);
        }
        // The two sides of a trade can be in different segments.
        if (ids.getMin() >= tradeId) {
            searchSegments(files, start, middle, 2 * step);
        }
        if (ids.getMax() <= tradeId) {
            searchSegments(files, next, end, 2 * step);
        }
    }

    /** Adds the trade's fills, and returns the range of the ids of its engine. Those of expiries and busts are out of order. */
    private LongSummaryStatistics readSegment(OpenSegments files, int number) throws IOException {
        List<LongBuffer> streams = streamsInMemory.get(number);
        if (streams == null) {
            streams = listFillStreams(
                    files.getFile(number, fingerprints[number - firstSegment]).readSegment());
        }
        int tradingDay = currentDay.tradingDay() - (number < currentDay.firstSegment() ? 1 : 0);
        var ids = new LongSummaryStatistics();
        long[] fields = new long[FIELD_COUNT];
        for (LongBuffer stream : streams) {
            while (stream.hasRemaining()) {
                stream.get(fields);
                long id = fields[TRADE_ID_FIELD];
                if (id > 0
                        && (id - tradeId) % engineCount == 0
                        && fields[KIND_FIELD] / 2 != Reason.TRADE_BUSTED.value()) {
                    ids.accept(id);
                    if (id == tradeId) {
                        fills.add(new LedgerRequest.DatedFill(tradingDay, rows.toFill(fields), /* receipt= */ ""));
                    }
                }
            }
        }
        return ids;
    }

    private static List<LongBuffer> listFillStreams(ArchiveSegment segment) {
        return segment.listStreamKeys().stream()
                .filter(key -> RecordType.fromStreamKey(key) == RecordType.FILL)
                .map(segment::getFields)
                .toList();
    }
}
