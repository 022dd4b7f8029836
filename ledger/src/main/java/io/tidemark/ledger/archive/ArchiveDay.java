package io.tidemark.ledger.archive;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Where a trading day's records are.
 *
 * @param startTimeUs the wall time from which the records are complete
 * @param isWhole false for the day during which a release without an archive was upgraded
 * @param statementSegment the first segment with records of the settlement, or {@link #NOT_SETTLED}
 */
public record ArchiveDay(int tradingDay, long startTimeUs, boolean isWhole, int firstSegment, int statementSegment) {
    static final int NOT_SETTLED = -1;

    public boolean isSettled() {
        return statementSegment != NOT_SETTLED;
    }

    /** Returns the first segment that can have records of {@code type}. A statement's types require a settled day. */
    public int getStartSegment(RecordType type) {
        return type.isPartOfStatement() ? statementSegment : firstSegment;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(tradingDay);
        output.writeLong(startTimeUs);
        output.writeBoolean(isWhole);
        output.writeInt(firstSegment);
        output.writeInt(statementSegment);
    }

    static ArchiveDay readSnapshot(DataInput input) throws IOException {
        return new ArchiveDay(input.readInt(), input.readLong(), input.readBoolean(), input.readInt(), input.readInt());
    }
}
