package io.tidemark.reference.model;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import io.tidemark.protocol.base.Snapshots;


/**
 * What an account takes to its next gateway, apart from its positions.
 *
 * @param sourcePosition the position behind the account's last event at its previous gateway, or {@link #LOST_POSITION}
 * @param lastFixId the next gateway gives FIX orders lower ids
 */
public record Handover(long sourcePosition, long lastSequence, long lastOrderId, long previousDayOrderId, long lastFixId) {
    public static final long LOST_POSITION = -1;

    /** A range has more numbers than a gateway issues in years. The FIX ids of 909 ranges lie above the ids of the desk's orders. */
    private static final int RANGE_SHIFT = 40;

    /** Returns the handover from a lost gateway, whose sequence numbers and FIX ids are all in ranges below {@code range}. */
    public static Handover createLost(int range, long lastOrderId) {
        long rangeStart = (long) range << RANGE_SHIFT;
        return new Handover(LOST_POSITION, rangeStart, lastOrderId, /* previousDayOrderId= */ 0, -rangeStart);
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
