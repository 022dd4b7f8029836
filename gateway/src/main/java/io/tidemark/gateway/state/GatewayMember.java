package io.tidemark.gateway.state;

import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.escrow.policy.ResourceIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A member that has accounts on this gateway. */
public final class GatewayMember {
    public final int index;

    /** The ledger shard that lends its funds and limits. */
    public final int shard;

    /** Its row in {@link LimitSlices}. */
    public final int limitRow;

    /** In index order. */
    public final List<AccountState> accounts = new ArrayList<>();

    /** The sum of {@link Order#frozen} over the member's orders. */
    public long frozen;

    /** By engine: the sum of {@link Order#frozen} there, and the id of the member's last trade. {@code EngineExposures} reads them. */
    public final long[] frozenByEngine;

    public final long[] lastTradeIds;

    /** By engine, what the filled lots of the current epoch had frozen. {@code Shortfalls} reads it. */
    public final long[] freezeTotals;

    /** Owned by {@code MassCancels}. */
    public long massCancelChargeEndNs;

    /** A second divided by its rate limit, or 0 without one. */
    public int requestIntervalNs;

    /** Owned by {@code RateLimits}. */
    public long rateChargeEndNs;

    /** Owned by {@link OrderTable}. */
    public int orderCount;

    // Owned by CloseReserves: the sums of the accounts' withheld credit, and of their linear reserves.
    public long withheldCredit;
    public long linearReserve;

    /** Owned by {@code ReserveNeeds}. */
    public long bisectionChargeEndNs;

    /** Owned by {@code ExemptCloses}. */
    public int exemptCloseCount;

    // Owned by CreditCheck.
    public long checkCount;
    public long missCount;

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

    /** For prefetching: reads both ends of the object, and returns a meaningless sum. */
    public int loadFields() {
        return index + (funds == null ? 1 : 0);
    }

    /** For prefetching: reads the funds slice if it is cached and the totals by engine, and returns a meaningless sum. */
    public long loadFunds() {
        return frozenByEngine[frozenByEngine.length / 2]
                + frozenByEngine[frozenByEngine.length - 1]
                + (funds == null ? 0 : funds.loadFields());
    }

    public Slice getFundsSlice() {
        if (funds == null) {
            funds = holder.getSlice(ResourceIds.getFunds(index));
        }
        return funds;
    }
}
