package io.tidemark.gateway;

import io.tidemark.margin.ReferenceData;
import org.jspecify.annotations.Nullable;

/** An account whose home is this gateway. */
final class AccountState {
    final int index;
    final MemberState member;

    /** The index of its account group, or {@link ReferenceData#NO_GROUP}. */
    final int group;

    // Valid only if the account has a group: the ledger shard that lends its limits, and its row in LimitSlices.
    final int groupShard;
    final int groupLimitRow;

    long lastSequence;

    /** The id of the last accepted order. A rejected order does not use up its id. */
    long lastOrderId;

    /** Owned by {@link PositionTable}. */
    int firstPositionRow = PositionTable.NO_ROW;

    /** The open lots of the live closes. Owned by {@link Positions}. */
    long closingLots;

    // Owned by CloseReserves: the frozen cents, the epoch that lent them, and the amount of the pending claim or 0.
    long closeReserve;
    int closeReserveEpoch;
    long claimedCloseReserve;

    /** Owned by {@link SpreadExits}. */
    boolean isExitingSpread;

    /** Whether a kill switch of the account, its member or its group is engaged. */
    boolean isBlocked;

    /** Null unless a request of the account waits for credit or a lease. */
    @Nullable
    RequestQueue queue;

    AccountState(int index, MemberState member, int group, int groupShard, int groupLimitRow) {
        this.index = index;
        this.member = member;
        this.group = group;
        this.groupShard = groupShard;
        this.groupLimitRow = groupLimitRow;
    }

    boolean hasGroup() {
        return group != ReferenceData.NO_GROUP;
    }

    /** For {@link Prefetcher}: reads the start and the end of the object, and returns a meaningless sum. */
    int loadFields() {
        return index + (int) closeReserve + (queue == null ? 0 : 1);
    }
}
