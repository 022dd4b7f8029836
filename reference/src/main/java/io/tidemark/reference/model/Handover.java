package io.tidemark.reference.model;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * What an account takes to its next gateway, apart from its positions.
 *
 * @param sourcePosition the position behind the account's last event at its previous gateway, or {@link #LOST_POSITION}
 * @param lastFixId the next gateway gives FIX orders lower ids
 */
public record Handover(
        long sourcePosition, long lastSequence, long lastOrderId, long previousDayOrderId, long lastFixId) {
    public static final long LOST_POSITION = -1;

    /** A range of sequence numbers also has room for what recoveries add: the age of each backup in microseconds, up to two years. */
    private static final int RANGE_SHIFT = 46;

    /** A range has more ids than a gateway issues in years, and 909 of them lie above the ids of the desk's orders. */
    private static final int FIX_RANGE_SHIFT = 40;

    /** Returns the handover from a lost gateway, whose sequence numbers and FIX ids are all in ranges below {@code range}. */
    public static Handover createLost(int range, long lastOrderId) {
        return new Handover(
                LOST_POSITION,
                (long) range << RANGE_SHIFT,
                lastOrderId,
                /* previousDayOrderId= */ 0,
                -((long) range << FIX_RANGE_SHIFT));
    }

    public static int toRange(long sequence) {
        return (int) (sequence >>> RANGE_SHIFT);
    }

    public boolean isLost() {
        return sourcePosition == LOST_POSITION;
    }

    public void writeTo(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, sourcePosition, lastSequence, lastOrderId, previousDayOrderId, lastFixId);
    }

    public static Handover readFrom(DataInput input) throws IOException {
        return new Handover(input.readLong(), input.readLong(), input.readLong(), input.readLong(), input.readLong());
    }
}
