package io.tidemark.replication.entry;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The optional end of a leader's first entry: an upper bound on the previous leader's {@code leaderTimeNs} at this one's 0. */
public final class TermAgeTrailer {
    static final int LENGTH = Long.BYTES;

    /** The value of {@code isFirst} in an entry with a trailer. */
    private static final byte FIRST_WITH_TRAILER = 2;

    private TermAgeTrailer() {}

    /** Extends the first entry of a leader, which starts at offset 0 and has no records. Returns its new length. */
    public static int appendTrailer(MutableDirectBuffer entry, int length, long previousTermAgeNs) {
        entry.putByte(EntryFormat.IS_FIRST_OFFSET, FIRST_WITH_TRAILER);
        entry.putLong(length, previousTermAgeNs, LITTLE_ENDIAN);
        return length + LENGTH;
    }

    static boolean isPresent(DirectBuffer buffer, int offset) {
        return buffer.getByte(offset + EntryFormat.IS_FIRST_OFFSET) == FIRST_WITH_TRAILER;
    }

    static long getPreviousTermAgeNs(DirectBuffer buffer, int offset, int length) {
        return buffer.getLong(offset + length - LENGTH, LITTLE_ENDIAN);
    }
}
