package io.tidemark.gateway;

import io.tidemark.escrow.Holder;
import io.tidemark.escrow.ResourceIds;
import io.tidemark.escrow.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member that has accounts on this gateway. */
final class GatewayMember {
    final int index;

    /** The ledger shard that lends its funds and limits. */
    final int shard;

    /** Its row in {@link LimitSlices}. */
    final int limitRow;

    /** In index order. */
    final List<AccountState> accounts = new ArrayList<>();

    /** The sum of {@link Order#frozen} over the member's orders. */
    long frozen;

    /** By engine: the sum of {@link Order#frozen} there, and the id of the member's last trade. {@link EngineExposures} reads them. */
    final long[] frozenByEngine;

    final long[] lastTradeIds;

    /** By engine, what the filled lots of the current epoch had frozen. {@link Shortfalls} reads it. */
    final long[] freezeTotals;

    /** Owned by {@link MassCancels}. */
    long massCancelChargeEndNs;

    /** Owned by {@link OrderTable}. */
    int orderCount;

    // Owned by CloseReserves: the sums of the accounts' withheld credit, and of their linear reserves.
    long withheldCredit;
    long linearReserve;

    /** Owned by {@link ReserveNeeds}. */
    long bisectionChargeEndNs;

    /** Owned by {@link ExemptCloses}. */
    int exemptCloseCount;

    // Owned by CreditCheck.
    long checkCount;
    long missCount;

    private final Holder holder;
    private @Nullable Slice funds;

    GatewayMember(int index, int shard, int limitRow, int engineCount, Holder holder) {
        frozenByEngine = new long[engineCount];
        lastTradeIds = new long[engineCount];
        freezeTotals = new long[engineCount];
        this.index = index;
        this.shard = shard;
        this.limitRow = limitRow;
        this.holder = holder;
    }

    /** For {@link Prefetcher}: reads the funds slice if it is cached, and returns a meaningless sum. */
    long loadFunds() {
        return funds == null ? frozen : frozen + funds.loadFields();
    }

    Slice getFundsSlice() {
        if (funds == null) {
            funds = holder.getSlice(ResourceIds.getFunds(index));
        }
        return funds;
    }
}
