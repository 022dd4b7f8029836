package io.tidemark.gateway.state;

import io.tidemark.gateway.request.ParkedQueue;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.limits.LimitTable;
import org.jspecify.annotations.Nullable;

/** An account whose home is this gateway, or what is left of one that has moved. */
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
    public long longLots;
    public long shortLots;

    /** The sum of {@link Order#frozen} over its orders. */
    public long frozen;

    /** The stricter of the exchange's and the member's limits, or null if it has none. */
    public @Nullable LimitTable limits;

    // A cache of AccountUsage, on which no result depends: the margin at the version, and the lots opened or closed
    // since.
    public long valuedVersion;
    public long grossMargin;
    public long requirement;
    public long changedLots;

    public final ReserveState reserve = new ReserveState();

    /** Whether a kill switch of the account, its member or its group is engaged, its group is changing, or it is released. */
    public boolean isBlocked;

    boolean isOnlyRegrouping;

    /** Whether the account is leaving, has left or is expected. Only a request for one of its live orders has an event then. */
    public boolean isReleased;

    /** Whether another gateway is its home. It has orders and positions only if it was moved while this gateway was lost. */
    public boolean isAbsent;

    /** Null unless a request of the account waits for credit or a lease. */
    public @Nullable ParkedQueue queue;

    /** The highest order id at the latest settlement, or 0 once the ids have started again. */
    public long previousDayOrderId;

    AccountState(int index, GatewayMember member) {
        this.index = index;
        this.member = member;
        memberLimitRow = member.limitRow;
    }

    /** Is valid only if {@link #isBlocked}. */
    public Reason getBlockReason() {
        if (isReleased) {
            return Reason.ACCOUNT_MOVED;
        }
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

    public boolean hasGroup() {
        return group != ReferenceData.NO_GROUP;
    }

    /** For {@code Prefetcher}: reads the start and the end of the object, and returns a meaningless sum. */
    public int loadFields() {
        return index + (int) (lastSequence + changedLots) + (queue == null ? 0 : 1);
    }
}
