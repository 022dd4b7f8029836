package io.tidemark.gateway.state;

import io.tidemark.gateway.request.ParkedQueue;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An account whose home is this gateway. */
public final class AccountState {
    public final int index;
    public final GatewayMember member;

    /** A copy of {@link GatewayMember#limitRow}, which saves a dependent cache miss. */
    public final int memberLimitRow;

    /** The index of its account group, or {@link ReferenceData#NO_GROUP}. */
    public int group;

    // Valid only if the account has a group: the ledger shard that lends its limits, and its row in LimitSlices.
    public int groupShard;
    public int groupLimitRow;

    public long lastSequence;

    /** The id of the last accepted order. A rejected order does not use up its id. */
    public long lastOrderId;

    /** The end of the list of its undecided orders with a client's ids, which increase along it. */
    @Nullable
    Order lastUndecidedOrder;

    // Owned by AccountOrders.
    public int orderCount;
    int firstSlot;
    int lastPositiveSlot;
    int firstNegativeSlot;

    // Owned by OrderedLots. Its entries count each contract once for opening lots and once for closing lots.
    public int firstOrderedRow = OrderedLots.NO_ROW;
    public int orderedEntryCount;
    public long orderedLots;

    // Owned by Positions: the lots held in all contracts.
    long longLots;
    long shortLots;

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

    // Owned by CloseReserves from here on. The two parts of the reserve: frozen from the slice, and withheld by the
    // shard.
    public long closeReserve;
    public long withheldCredit;

    /** What the need exceeded the reserve by at the latest resize. */
    public long unfundedReserve;

    /** The part of {@link #unfundedReserve} that the orders may keep, because the shard withholds it from grants. */
    public long carriedDeficit;

    /** The part of {@link #unfundedReserve} that the shard keeps from grants. It outlasts the carried deficit while the orders lack funds. */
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
    public long claimedReserve;
    public long reserveDeadlineNs;

    /** Whether the pending claim follows another request of the slice, whose denial may be by older marks. */
    public boolean followsEarlierRequest;

    /** The part of the reserve that a shortfall is releasing, and that funds no further order. */
    public long revokedReserve;

    /** Owned by {@code LossHolds}. */
    public long lossHold;

    /** The number of operators' changes that await the funding of its orders. Owned by {@code ReserveReviews}. */
    public int awaitingChangeCount;

    /** Owned by {@code SpreadExits}. */
    public boolean isExitingSpread;

    /** Whether a kill switch of the account, its member or its group is engaged, or its group is changing. */
    public boolean isBlocked;

    boolean isOnlyRegrouping;

    /** Null unless a request of the account waits for credit or a lease. */
    public @Nullable ParkedQueue queue;

    /** The highest order id at the latest settlement, or 0 once the ids have started again. */
    long previousDayOrderId;

    AccountState(int index, GatewayMember member) {
        this.index = index;
        this.member = member;
        memberLimitRow = member.limitRow;
    }

    /** Is valid only if {@link #isBlocked}. */
    public Reason getBlockReason() {
        return isOnlyRegrouping ? Reason.ACCOUNT_REGROUPED : Reason.KILL_SWITCH;
    }

    /** Returns the id that a new order must exceed. An undecided order uses up its id until it is rejected. */
    public long getHighestOrderId() {
        return lastUndecidedOrder == null ? lastOrderId : Math.max(lastOrderId, lastUndecidedOrder.orderId);
    }

    /** Follows a settlement. */
    public void allowOrderIdRestart() {
        previousDayOrderId = getHighestOrderId();
    }

    /** Follows the rejection of an undecided order. Its id must not make a lower one of this trading day look like an earlier day's. */
    public void limitPreviousDayOrderId() {
        previousDayOrderId = Math.min(previousDayOrderId, getHighestOrderId());
    }

    /** Starts the order ids again, if the account has had no order accepted on this trading day, and has no live order with a client's id. */
    public boolean tryRestartOrderIds() {
        if (lastOrderId > previousDayOrderId || lastPositiveSlot != OrderTable.NO_SLOT) {
            return false;
        }
        lastOrderId = 0;
        previousDayOrderId = 0;
        return true;
    }

    void addUndecidedOrder(Order order) {
        if (order.orderId > 0) {
            order.previousUndecided = lastUndecidedOrder;
            if (lastUndecidedOrder != null) {
                lastUndecidedOrder.nextUndecided = order;
            }
            lastUndecidedOrder = order;
        }
    }

    void removeUndecidedOrder(Order order) {
        if (order.previousUndecided != null) {
            order.previousUndecided.nextUndecided = order.nextUndecided;
        }
        if (order.nextUndecided != null) {
            order.nextUndecided.previousUndecided = order.previousUndecided;
        } else if (order.orderId > 0) {
            lastUndecidedOrder = order.previousUndecided;
        }
        order.previousUndecided = null;
        order.nextUndecided = null;
    }

    /** Returns false if no close can raise the requirement. */
    public boolean holdsBothSides() {
        return longLots > 0 && shortLots > 0;
    }

    public long getReserve() {
        return closeReserve + withheldCredit;
    }

    /** Returns what the shard keeps from grants. */
    public long getShardHold() {
        return MarginMath.capCents(lossHold + heldDeficit);
    }

    public long getUsableReserve() {
        return getReserve() - revokedReserve;
    }

    /** Returns false if the end of an order can change nothing about the reserve. */
    public boolean hasReserve() {
        return getReserve() > 0 || unfundedReserve > 0 || lossHold > 0 || isExitingSpread;
    }

    public void writeReserve(DataOutput output) throws IOException {
        boolean isUsed = hasConfirmedLots
                || hasUnconfirmedLots
                || hasReserve()
                || (bisectedOrderKey | fencedOrderCount | claimedReserve) != 0;
        output.writeBoolean(isUsed);
        if (isUsed) {
            Snapshots.writeLongs(
                    output,
                    closeReserve,
                    withheldCredit,
                    unfundedReserve,
                    carriedDeficit,
                    revokedReserve,
                    lossHold,
                    heldDeficit);
            Snapshots.writeLongs(output, hasConfirmedLots ? marginVersion : -1, hedgeCredit, linearSlack, orderedBound);
            output.writeLong(hasConfirmedLots ? hedgedProducts : -1);
            Snapshots.writeLongs(output, bisectedOrderKey, claimedReserve, claimedReserve > 0 ? reserveDeadlineNs : 0);
            output.writeInt(fencedOrderCount);
            output.writeBoolean(isLarge);
            output.writeBoolean(isLinear);
            output.writeBoolean(isRelaxed);
            output.writeBoolean(isDeficitDue);
            output.writeBoolean(hasUnconfirmedLots);
            output.writeBoolean(claimedReserve > 0 && followsEarlierRequest);
        }
    }

    public void readReserve(DataInput input) throws IOException {
        if (input.readBoolean()) {
            closeReserve = input.readLong();
            withheldCredit = input.readLong();
            unfundedReserve = input.readLong();
            carriedDeficit = input.readLong();
            revokedReserve = input.readLong();
            lossHold = input.readLong();
            heldDeficit = input.readLong();
            marginVersion = input.readLong();
            hedgeCredit = input.readLong();
            linearSlack = input.readLong();
            orderedBound = input.readLong();
            hedgedProducts = input.readLong();
            bisectedOrderKey = input.readLong();
            claimedReserve = input.readLong();
            reserveDeadlineNs = input.readLong();
            fencedOrderCount = input.readInt();
            isLarge = input.readBoolean();
            isLinear = input.readBoolean();
            isRelaxed = input.readBoolean();
            isDeficitDue = input.readBoolean();
            hasUnconfirmedLots = input.readBoolean();
            followsEarlierRequest = input.readBoolean();
        }
    }

    public boolean hasGroup() {
        return group != ReferenceData.NO_GROUP;
    }

    /** For {@code Prefetcher}: reads the start and the end of the object, and returns a meaningless sum. */
    public int loadFields() {
        return index + (int) (hedgeCredit + revokedReserve + previousDayOrderId) + (queue == null ? 0 : 1);
    }
}
