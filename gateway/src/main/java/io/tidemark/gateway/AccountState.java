package io.tidemark.gateway;

import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import org.jspecify.annotations.Nullable;

/** An account whose home is this gateway. */
final class AccountState {
    final int index;
    final GatewayMember member;

    /** The index of its account group, or {@link ReferenceData#NO_GROUP}. */
    final int group;

    // Valid only if the account has a group: the ledger shard that lends its limits, and its row in LimitSlices.
    final int groupShard;
    final int groupLimitRow;

    long lastSequence;

    /** The id of the last accepted order. A rejected order does not use up its id. */
    long lastOrderId;

    /** The end of the list of its undecided orders with a client's ids, which increase along it. */
    @Nullable
    Order lastUndecidedOrder;

    // Owned by AccountOrders.
    int orderCount;
    int firstSlot;
    int lastPositiveSlot;
    int firstNegativeSlot;

    /** Owned by {@link PositionTable}. */
    int firstPositionRow = PositionTable.NO_ROW;

    // Owned by Positions: the lots held in all contracts, and the open lots that the close reserve counts.
    long longLots;
    long shortLots;
    long closingLots;

    // Owned by CloseReserves: the frozen cents, the epoch that lent them, and the amount of the pending claim or 0.
    long closeReserve;
    int closeReserveEpoch;
    long claimedCloseReserve;

    /** When the pending claim times out. Owned by {@link CloseReserves}. */
    long reserveDeadlineNs;

    /** Whether the pending claim follows another request of the slice, whose denial may be by older marks. Owned by {@link CloseReserves}. */
    boolean followsEarlierRequest;

    /** The margin that fills have freed, and that the shard will grant for the reserve. Owned by {@link CloseReserves}. */
    long requestedReserve;

    /** What the live closes needed beyond the frozen and the requested cents, at the latest search. */
    long unfundedReserve;

    /** The part of the reserve that a shortfall is releasing, and that funds no further close. */
    long revokedReserve;

    /** A cache: the latest epoch in which the account had no order of an earlier one. */
    int checkedEpoch;

    // Owned by CloseReserves. While the reserve is an estimate: the bounds of the live closes, and of those filled
    // since the search.
    boolean isReserveEstimated;

    /** Of an estimate: what its next close or fill must add besides its own bound. */
    long unfundedSlack;

    long liveCloseBound;
    long filledCloseBound;

    /** Of an estimate: the gross margin less the requirement, or {@code Long.MAX_VALUE} after a fill. */
    long maxReserve;

    /** The account's part of its slice's estimate. */
    long countedEstimate;

    /** Owned by {@link FillAcks}: what the fills that the shard was not told of have collected from their freezes. */
    long unsentFrozen;

    // Owned by CloseSearches.
    boolean isSearchScheduled;
    long nextSearchNs;
    long searchChargeEndNs;

    /** Owned by {@link SpreadExits}. */
    boolean isExitingSpread;

    /** Whether a kill switch of the account, its member or its group is engaged. */
    boolean isBlocked;

    /** Null unless a request of the account waits for credit or a lease. */
    @Nullable
    ParkedQueue queue;

    /** The highest order id at the latest settlement, or 0 once the ids have started again. */
    long previousDayOrderId;

    AccountState(int index, GatewayMember member, int group, int groupShard, int groupLimitRow) {
        this.index = index;
        this.member = member;
        this.group = group;
        this.groupShard = groupShard;
        this.groupLimitRow = groupLimitRow;
    }

    /** Returns the id that a new order must exceed. An undecided order uses up its id until it is rejected. */
    long getHighestOrderId() {
        return lastUndecidedOrder == null ? lastOrderId : Math.max(lastOrderId, lastUndecidedOrder.orderId);
    }

    /** Follows a settlement. */
    void allowOrderIdRestart() {
        previousDayOrderId = getHighestOrderId();
    }

    /** Follows the rejection of an undecided order. Its id must not make a lower one of this trading day look like an earlier day's. */
    void limitPreviousDayOrderId() {
        previousDayOrderId = Math.min(previousDayOrderId, getHighestOrderId());
    }

    /** Starts the order ids again, if the account has had no order accepted on this trading day, and has no live order with a client's id. */
    boolean tryRestartOrderIds() {
        if (lastOrderId > previousDayOrderId || lastPositiveSlot != OrderTable.NO_SLOT) {
            return false;
        }
        lastOrderId = 0;
        previousDayOrderId = 0;
        return true;
    }

    /** Returns the oldest undecided order that matches {@code reservation}. The engine gives its lots to the same one. */
    @Nullable
    Order findReservedOrder(LotsReservedDecoder reservation) {
        Order oldest = null;
        for (Order order = lastUndecidedOrder; order != null; order = order.previousUndecided) {
            if (order.getReservableRequestId() == reservation.requestId()
                    && order.epoch == reservation.epoch()
                    && order.contract == reservation.contract()
                    && order.quantity == reservation.quantity()
                    && order.getSide() == reservation.side()) {
                oldest = order;
            }
        }
        return oldest;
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
    boolean holdsBothSides() {
        return longLots > 0 && shortLots > 0;
    }

    boolean hasGroup() {
        return group != ReferenceData.NO_GROUP;
    }

    /** For {@link Prefetcher}: reads the start and the end of the object, and returns a meaningless sum. */
    int loadFields() {
        return index + (int) closeReserve + (queue == null ? 0 : 1);
    }
}
