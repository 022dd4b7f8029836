package io.tidemark.reference.limits;

import static io.tidemark.reference.limits.LimitTable.NO_LIMIT;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ProtectionUpdateDecoder;
import io.tidemark.protocol.wire.ProtectionUpdateEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;

/** The exchange's limits on single requests. A <em>subject</em> is the index of a product, or of a member for a rate limit. */
@SuppressWarnings("EnumOrdinal") // The ordinal of a kind is its row.
public final class OrderProtections {
    /** The ordinals are stored. */
    public enum Kind {
        /** In ticks. */
        PRICE_BAND,
        /** In cents. */
        MAX_ORDER_VALUE,
        /** In requests per second. */
        RATE_LIMIT
    }

    /** By kind and subject. */
    private final long[][] limits = new long[Kind.values().length][0];

    // Of any product. An order within them reads no row.
    private long lowestPriceBand = NO_LIMIT;
    private long lowestOrderValue = NO_LIMIT;

    public long getLowestPriceBand() {
        return lowestPriceBand;
    }

    public long getLowestOrderValue() {
        return lowestOrderValue;
    }

    /** Returns {@link LimitTable#NO_LIMIT} unless it is set. */
    public long getLimit(Kind kind, int subject) {
        long[] row = limits[kind.ordinal()];
        return subject < row.length ? row[subject] : NO_LIMIT;
    }

    /** Returns the subjects with a limit, in ascending order. */
    public IntStream streamSubjects(Kind kind) {
        return IntStream.range(0, limits[kind.ordinal()].length).filter(subject -> getLimit(kind, subject) != NO_LIMIT);
    }

    public static byte[] encodeUpdate(Kind kind, int subject, long limit) {
        return Messages.encode(
                new ProtectionUpdateEncoder(),
                update -> update.maximum(limit).subject(subject).kind((short) kind.ordinal()));
    }

    /** Applies a {@code ProtectionUpdate}. */
    public void applyUpdate(DirectBuffer buffer, int offset) {
        ProtectionUpdateDecoder update = Messages.wrapDecoder(new ProtectionUpdateDecoder(), buffer, offset);
        setLimit(Kind.values()[update.kind()], update.subject(), update.maximum());
        updateLowestLimits();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        for (Kind kind : Kind.values()) {
            Snapshots.writeEach(output, streamSubjects(kind).boxed().toList(), subject -> {
                output.writeInt(subject);
                output.writeLong(getLimit(kind, subject));
            });
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        for (Kind kind : Kind.values()) {
            Snapshots.readEach(input, () -> setLimit(kind, input.readInt(), input.readLong()));
        }
        updateLowestLimits();
    }

    private void updateLowestLimits() {
        lowestPriceBand = LongStream.of(limits[Kind.PRICE_BAND.ordinal()]).min().orElse(NO_LIMIT);
        lowestOrderValue =
                LongStream.of(limits[Kind.MAX_ORDER_VALUE.ordinal()]).min().orElse(NO_LIMIT);
    }

    private void setLimit(Kind kind, int subject, long limit) {
        long[] row = limits[kind.ordinal()];
        if (subject >= row.length) {
            limits[kind.ordinal()] = Arrays.copyOf(row, 2 * subject + 1);
            Arrays.fill(limits[kind.ordinal()], row.length, 2 * subject + 1, NO_LIMIT);
        }
        limits[kind.ordinal()][subject] = limit;
    }
}
