package io.tidemark.gateway.state;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The close reserve of one account. The classes of the package {@code close} change it. Amounts are cents. */
public final class ReserveState {
    public static final long NO_BASE = Long.MAX_VALUE;

    /** Owned by {@code ConfirmedPositions}. */
    public boolean hasConfirmedLots;

    // Owned by ReserveNeeds: the cached figures of the confirmed positions, and the version of the margins that they
    // use.
    // The slack, and the bound of the ordered and the unconfirmed lots, are 0 unless the account is large.
    public long marginVersion = -1;
    public long hedgedProducts = -1;
    public long hedgeCredit;
    public long linearSlack;
    public long orderedBound;
    public boolean isLarge;

    /** The need by ranges, without any retention, of the lots that were ordered at the latest resize. Is {@link #NO_BASE} if that did not compute it. */
    public long baseNeed = NO_BASE;

    /** The linear bounds of the lots that were ordered since then, and what the earlier ones can add to the slack. It is 0 without a base. */
    public long addedBound;

    // Owned by CloseReserves from here on. The two parts of the reserve: frozen from the slice, and withheld by the
    // shard.
    public long frozenCents;
    public long withheldCredit;

    /** What the need exceeded the reserve by at the latest resize. */
    public long deficit;

    /** The part of {@link #deficit} that the orders may keep, because the shard withholds it from grants. */
    public long carriedDeficit;

    /** The part of {@link #deficit} that the shard keeps from grants. It outlasts the carried deficit while the orders lack funds. */
    public long heldDeficit;

    /** Whether the carried deficit is what the need exceeds the relaxed need by. Otherwise it is of orders from before a fence or an upgrade, or of a fill at a stale mark. */
    public boolean isRelaxed;

    /** Whether the rest of the deficit is a lack of funds. Otherwise an earlier bound proves that the reserve suffices. */
    public boolean isDeficitDue;

    public boolean isLinear;
    public boolean hasUnconfirmedLots;
    public boolean isResizeScheduled;

    /** The key of the order whose leg the need bisects, or 0. */
    public long bisectedOrderKey;

    /** The live orders of a fenced epoch, if they can change a hedge.  */
    public int fencedOrderCount;

    // Owned by ReserveClaims: the amount of the pending claim or 0, and when it times out.
    public long claimedCents;
    public long claimDeadlineNs;

    /** Whether the pending claim follows another request of the slice, whose denial may be by older marks. */
    public boolean followsEarlierRequest;

    /** The part of the reserve that a shortfall is releasing, and that funds no further order. */
    public long revokedCents;

    /** Owned by {@code LossHolds}. */
    public long lossHold;

    /** The number of operators' changes that await the funding of its orders. Owned by {@code ReserveReviews}. */
    public int awaitingChangeCount;

    /** Owned by {@code SpreadExits}. */
    public boolean isExitingSpread;

    public long getTotalCents() {
        return frozenCents + withheldCredit;
    }

    public boolean hasBase() {
        return baseNeed != NO_BASE;
    }

    public void clearBase() {
        baseNeed = NO_BASE;
        addedBound = 0;
    }

    /** Returns what the shard keeps from grants. */
    public long getShardHold() {
        return MarginMath.capCents(lossHold + heldDeficit);
    }

    public long getUsableCents() {
        return getTotalCents() - revokedCents;
    }

    /** Returns false if the end of an order can change nothing about the reserve. */
    public boolean isActive() {
        return getTotalCents() > 0 || deficit > 0 || lossHold > 0 || isExitingSpread;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        boolean isUsed = hasConfirmedLots
                || hasUnconfirmedLots
                || isActive()
                || (bisectedOrderKey | fencedOrderCount | claimedCents) != 0;
        output.writeBoolean(isUsed);
        if (isUsed) {
            Snapshots.writeLongs(
                    output, frozenCents, withheldCredit, deficit, carriedDeficit, revokedCents, lossHold, heldDeficit);
            Snapshots.writeLongs(output, hasConfirmedLots ? marginVersion : -1, hedgeCredit, linearSlack, orderedBound);
            output.writeLong(hasConfirmedLots ? hedgedProducts : -1);
            Snapshots.writeLongs(output, bisectedOrderKey, claimedCents, claimedCents > 0 ? claimDeadlineNs : 0);
            output.writeInt(fencedOrderCount);
            output.writeBoolean(isLarge);
            output.writeBoolean(isLinear);
            output.writeBoolean(isRelaxed);
            output.writeBoolean(isDeficitDue);
            output.writeBoolean(hasUnconfirmedLots);
            output.writeBoolean(claimedCents > 0 && followsEarlierRequest);
            Snapshots.writeLongs(output, baseNeed, addedBound);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        if (input.readBoolean()) {
            frozenCents = input.readLong();
            withheldCredit = input.readLong();
            deficit = input.readLong();
            carriedDeficit = input.readLong();
            revokedCents = input.readLong();
            lossHold = input.readLong();
            heldDeficit = input.readLong();
            marginVersion = input.readLong();
            hedgeCredit = input.readLong();
            linearSlack = input.readLong();
            orderedBound = input.readLong();
            hedgedProducts = input.readLong();
            bisectedOrderKey = input.readLong();
            claimedCents = input.readLong();
            claimDeadlineNs = input.readLong();
            fencedOrderCount = input.readInt();
            isLarge = input.readBoolean();
            isLinear = input.readBoolean();
            isRelaxed = input.readBoolean();
            isDeficitDue = input.readBoolean();
            hasUnconfirmedLots = input.readBoolean();
            followsEarlierRequest = input.readBoolean();
            baseNeed = input.readLong();
            addedBound = input.readLong();
        }
    }

    /** For prefetching: reads the start, the middle and the end of the object, and returns a meaningless sum. */
    public long loadFields() {
        return marginVersion + heldDeficit + (isExitingSpread ? 1 : 0);
    }
}
