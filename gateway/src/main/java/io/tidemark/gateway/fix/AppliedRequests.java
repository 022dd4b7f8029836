package io.tidemark.gateway.fix;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The numbers and times of a session's latest requests. A client may turn out to have restarted its sequence before any
 * Logon since its last confirmation. Its queued requests are then older than those that were applied behind that Logon, and
 * only the numbers tell them apart. All times are on the client's clock.
 */
final class AppliedRequests {
    private static final int MAX_RANGE_COUNT = 16;

    /** Requests that were applied without a Logon or a rewind between them. */
    private static final class Range {
        long firstSeqNum;
        long lastSeqNum;
        long lastTimeUs;
    }

    /** The latest time of the requests that are in no range. */
    long mergedTimeUs = FixSession.NO_TIME;

    /** The first {@link #rangeCount} are in use, oldest first. */
    private final List<Range> ranges = new ArrayList<>();

    private final LongConsumer cutoffListener;
    private int rangeCount;
    private boolean isLastRangeOpen;

    // Of the latest cancel, replace or mass cancel that may refer to an order which the gateway has not received.
    private long cancelSeqNum;
    private long cancelTimeUs = FixSession.NO_TIME;

    /** {@code cutoffListener} gets the time of a range that is merged before a rewound sequence has passed it again. */
    AppliedRequests(LongConsumer cutoffListener) {
        this.cutoffListener = cutoffListener;
    }

    void addRequest(long seqNum, long timeUs) {
        if (!isLastRangeOpen) {
            openRange(seqNum);
        }
        Range range = ranges.get(rangeCount - 1);
        range.lastSeqNum = seqNum;
        range.lastTimeUs = Math.max(range.lastTimeUs, timeUs);
    }

    /** Call this if the request that was added last may refer to an order which the gateway has not received. */
    void recordUnmatchedCancel() {
        Range range = ranges.get(rangeCount - 1);
        if (!isOvertakenByCancel(range.lastSeqNum, range.lastTimeUs)) {
            cancelSeqNum = range.lastSeqNum;
            cancelTimeUs = range.lastTimeUs;
        }
    }

    /** Returns whether such a request has overtaken the resent request with {@code seqNum} and {@code timeUs}. */
    boolean isOvertakenByCancel(long seqNum, long timeUs) {
        return seqNum < cancelSeqNum && timeUs <= cancelTimeUs;
    }

    void closeRange() {
        isLastRangeOpen = false;
    }

    /** Returns the latest time of the ranges that contain {@code seqNum}, or {@code NO_TIME}. */
    long findRangeTimeUs(long seqNum) {
        long timeUs = FixSession.NO_TIME;
        for (int index = 0; index < rangeCount; index++) {
            Range range = ranges.get(index);
            if (seqNum >= range.firstSeqNum && seqNum <= range.lastSeqNum) {
                timeUs = Math.max(timeUs, range.lastTimeUs);
            }
        }
        return timeUs;
    }

    /** Replaces all ranges with {@link #mergedTimeUs}. */
    void mergeRanges(long expectedSeqNum) {
        for (int index = 0; index < rangeCount; index++) {
            mergeRange(ranges.get(index), expectedSeqNum);
        }
        rangeCount = 0;
        isLastRangeOpen = false;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                ranges.subList(0, rangeCount),
                range -> Snapshots.writeLongs(output, range.firstSeqNum, range.lastSeqNum, range.lastTimeUs));
        output.writeBoolean(isLastRangeOpen);
        Snapshots.writeLongs(output, mergedTimeUs, cancelSeqNum, cancelTimeUs);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            openRange(input.readLong());
            addRequest(input.readLong(), input.readLong());
        });
        isLastRangeOpen = input.readBoolean();
        mergedTimeUs = input.readLong();
        cancelSeqNum = input.readLong();
        cancelTimeUs = input.readLong();
    }

    private void openRange(long firstSeqNum) {
        if (rangeCount == MAX_RANGE_COUNT) {
            mergeRange(ranges.remove(0), firstSeqNum);
            rangeCount--;
        }
        if (rangeCount == ranges.size()) {
            ranges.add(new Range());
        }
        Range range = ranges.get(rangeCount++);
        range.firstSeqNum = firstSeqNum;
        range.lastTimeUs = FixSession.NO_TIME;
        isLastRangeOpen = true;
    }

    private void mergeRange(Range range, long expectedSeqNum) {
        mergedTimeUs = Math.max(mergedTimeUs, range.lastTimeUs);
        if (range.lastSeqNum >= expectedSeqNum) {
            cutoffListener.accept(range.lastTimeUs);
        }
    }
}
