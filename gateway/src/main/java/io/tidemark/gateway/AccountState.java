package io.tidemark.gateway;

import org.jspecify.annotations.Nullable;

/** An account whose home is this gateway. */
final class AccountState {
    final int index;
    final MemberState member;

    /** Null for an account that belongs to no group. */
    final @Nullable LimitSlices groupLimits;

    long lastSequence;

    /** The id of the last accepted order. A rejected order does not use up its id. */
    long lastOrderId;

    /** Owned by {@link PositionTable}. */
    int firstPositionRow = PositionTable.NO_ROW;

    /** Whether a kill switch of the account, its member or its group is engaged. */
    boolean isBlocked;

    /** Null unless a request of the account waits for credit or a lease. */
    @Nullable
    RequestQueue queue;

    AccountState(int index, MemberState member, @Nullable LimitSlices groupLimits) {
        this.index = index;
        this.member = member;
        this.groupLimits = groupLimits;
    }

    /** For {@link Prefetcher}: reads the start and the end of the object, and returns a meaningless sum. */
    int loadFields() {
        return index + (queue == null ? 0 : 1);
    }
}
