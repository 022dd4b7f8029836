package io.tidemark.ledger.archive;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ArchiveCheckpointDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The archive's replicated state: the retained days, and the records that are not yet in files. Every replica seals the
 * same segments. A sealed segment stays here, and so in every snapshot, until a logged checkpoint says that two replicas
 * have synced its file. Trimming the log therefore never loses a record.
 */
public final class ArchiveState {
    public static final int DEFAULT_SEGMENT_BYTES = 4 << 20;

    /** Stands for the fingerprint of a pending segment, whose computation would add a millisecond to an entry. A fingerprint is odd. */
    private static final long DEFERRED_FINGERPRINT = 2;

    private final NavigableMap<Integer, ArchiveDay> days = new TreeMap<>();
    private final List<ArchiveSegment> pendingSegments = new ArrayList<>();

    /** Those of the latest sealed segments, as far as they are retained and have one. */
    private final LongArrayList fingerprints = new LongArrayList();

    private ArchiveSegment openSegment = new ArchiveSegment(0);
    private int segmentBytes = DEFAULT_SEGMENT_BYTES;

    /** Starts the first day, or the day behind the one that {@link #beginStatements} has settled. */
    public void startDay(int tradingDay, long startTimeUs, boolean isWhole) {
        if (isStarted()) {
            sealSegment();
        }
        days.put(
                tradingDay,
                new ArchiveDay(tradingDay, startTimeUs, isWhole, openSegment.getNumber(), ArchiveDay.NOT_SETTLED));
    }

    public void addRecord(RecordType type, int member, long... fields) {
        Invariant.check(fields.length == type.getFieldCount(), "a record has the fields of its type", fields.length);
        openSegment.addFields(type.getStreamKey(member), fields);
        if (openSegment.getByteCount() >= segmentBytes) {
            sealSegment();
        }
    }

    /** Marks the current day as settled. Its remaining records are those of the statements. */
    public void beginStatements() {
        ArchiveDay day = getCurrentDay();
        days.put(
                day.tradingDay(),
                new ArchiveDay(
                        day.tradingDay(),
                        day.startTimeUs(),
                        day.isWhole(),
                        day.firstSegment(),
                        openSegment.getNumber()));
    }

    public void applyCheckpoint(ArchiveCheckpointDecoder checkpoint) {
        for (ArchiveSegment segment : pendingSegments) {
            int index = segment.getNumber() - getFirstFingerprintSegment();
            if (index >= 0 && segment.getNumber() < checkpoint.storedSegmentEnd()) {
                fingerprints.setLong(index, resolveFingerprint(index));
            }
        }
        pendingSegments.removeIf(segment -> segment.getNumber() < checkpoint.storedSegmentEnd());
        days.headMap(Math.min(checkpoint.firstTradingDay(), days.lastKey())).clear();
        segmentBytes = checkpoint.segmentBytes();
        int expiredCount = getFirstDay().firstSegment() - getFirstFingerprintSegment();
        if (expiredCount > 0) {
            long[] retained = fingerprints.toLongArray();
            fingerprints.clear();
            Arrays.stream(retained, expiredCount, retained.length).forEach(fingerprints::addLong);
        }
    }

    /** Returns false before the first log entry. The methods about days require true. */
    public boolean isStarted() {
        return !days.isEmpty();
    }

    public List<ArchiveDay> listDays() {
        return List.copyOf(days.values());
    }

    public @Nullable ArchiveDay findDay(int tradingDay) {
        return days.get(tradingDay);
    }

    public ArchiveDay getFirstDay() {
        return Objects.requireNonNull(findDay(days.firstKey()));
    }

    public ArchiveDay getCurrentDay() {
        return Objects.requireNonNull(findDay(days.lastKey()));
    }

    /** Returns the number behind the last segment of {@code day}. */
    public int getSegmentEnd(ArchiveDay day) {
        ArchiveDay nextDay = findDay(day.tradingDay() + 1);
        return nextDay == null ? openSegment.getNumber() + 1 : nextDay.firstSegment();
    }

    /** Returns the number below which segments exist only as files. */
    public int getStoredSegmentEnd() {
        return getSealedSegmentEnd() - pendingSegments.size();
    }

    /** Returns the number of the open segment. */
    public int getSealedSegmentEnd() {
        return openSegment.getNumber();
    }

    /** Returns a segment with a number from {@link #getStoredSegmentEnd} to {@link #getSealedSegmentEnd}, inclusive. */
    public ArchiveSegment getSegment(int number) {
        return number == openSegment.getNumber() ? openSegment : pendingSegments.get(number - getStoredSegmentEnd());
    }

    /** Returns what the file of a sealed segment must contain, or {@link ArchiveSegment#NO_FINGERPRINT} if that is unknown. */
    public long getFingerprint(int number) {
        int index = number - getFirstFingerprintSegment();
        return index >= 0 && index < fingerprints.size() ? resolveFingerprint(index) : ArchiveSegment.NO_FINGERPRINT;
    }

    public int getSegmentBytes() {
        return segmentBytes;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(segmentBytes);
        Snapshots.writeEach(output, days.values(), day -> day.writeSnapshot(output));
        Snapshots.writeEach(output, pendingSegments, segment -> segment.writeSnapshot(output));
        openSegment.writeSnapshot(output);
        output.writeInt(fingerprints.size());
        for (int index = 0; index < fingerprints.size(); index++) {
            output.writeLong(resolveFingerprint(index));
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        segmentBytes = input.readInt();
        Snapshots.readEach(input, () -> {
            ArchiveDay day = ArchiveDay.readSnapshot(input);
            days.put(day.tradingDay(), day);
        });
        Snapshots.readEach(input, () -> pendingSegments.add(ArchiveSegment.readSnapshot(input)));
        openSegment = ArchiveSegment.readSnapshot(input);
        Snapshots.readEach(input, () -> fingerprints.addLong(input.readLong()));
    }

    private int getFirstFingerprintSegment() {
        return getSealedSegmentEnd() - fingerprints.size();
    }

    private long resolveFingerprint(int index) {
        long fingerprint = fingerprints.getLong(index);
        return fingerprint == DEFERRED_FINGERPRINT
                ? getSegment(getFirstFingerprintSegment() + index).computeFingerprint()
                : fingerprint;
    }

    private void sealSegment() {
        pendingSegments.add(openSegment);
        fingerprints.addLong(DEFERRED_FINGERPRINT);
        openSegment = openSegment.createSuccessor();
    }
}
