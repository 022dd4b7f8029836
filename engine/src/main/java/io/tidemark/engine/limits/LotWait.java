package io.tidemark.engine.limits;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;

/** An order's wait for lots of a position limit from the ledger. */
public final class LotWait {
    /**
     * The terms of a new order or of a replace. Unless {@code refusal} is {@code NONE}, they are only checked.
     *
     * @param isConditional whether the gateway releases {@code lotMargin} if the order is still a close
     */
    public record Version(
            long sequence,
            int quantity,
            int gatewayQuantity,
            long price,
            long lotMargin,
            boolean isOpening,
            boolean isConditional,
            Reason refusal) {}

    public final BookOrder order;

    /** The first waits for the lots, and the order's later replaces wait behind it. */
    public final Queue<Version> versions = new ArrayDeque<>(2);

    /** The weighted lots that the first version has taken, of the member's limit and of the group's. */
    final long[] reservedLots = new long[2];

    long claimId;
    public int claimedLimit;
    long claimedLots;
    public long deadlineNs;

    LotWait(BookOrder order) {
        this.order = order;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, reservedLots);
        Snapshots.writeLongs(output, claimId, claimedLots, deadlineNs);
        output.writeInt(claimedLimit);
        Snapshots.writeEach(output, versions, version -> {
            output.writeLong(version.sequence);
            output.writeInt(version.quantity);
            output.writeInt(version.gatewayQuantity);
            output.writeLong(version.price);
            output.writeLong(version.lotMargin);
            output.writeBoolean(version.isOpening);
            output.writeBoolean(version.isConditional);
            output.writeShort(version.refusal.value());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readLongs(input, reservedLots);
        claimId = input.readLong();
        claimedLots = input.readLong();
        deadlineNs = input.readLong();
        claimedLimit = input.readInt();
        Snapshots.readEach(
                input,
                () -> versions.add(new Version(
                        input.readLong(),
                        input.readInt(),
                        input.readInt(),
                        input.readLong(),
                        input.readLong(),
                        input.readBoolean(),
                        input.readBoolean(),
                        Reason.get(input.readShort()))));
    }
}
