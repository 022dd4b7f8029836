package io.tidemark.gateway.close;

import io.tidemark.gateway.credit.HeldLeases;
import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * The time after a gateway's own outage in which the other groups may still be starting. Stale marks and a silent shard then prove no
 * lack of funds, so the resting orders keep their reserves. It ends once all marks are current and all leases are held.
 */
public final class StartupPeriod {
    /** A failover is shorter, and an idle gateway has an entry for each probe. */
    private static final long MIN_OUTAGE_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** As long as a shard that has been down waits before it fences a gateway. */
    private static final long MAX_DURATION_NS = TimeUnit.SECONDS.toNanos(120);

    private final HeldLeases leases;
    private final SampledMargins margins;
    private final Positions positions;

    /** Is 0 outside the period. */
    private long endNs;

    public StartupPeriod(HeldLeases leases, SampledMargins margins, Positions positions) {
        this.leases = leases;
        this.margins = margins;
        this.positions = positions;
    }

    /** Must be called in each entry, after the marks are sampled. */
    void updatePeriod(long nowNs) {
        if (leases.getEntryGapNs() >= MIN_OUTAGE_NS) {
            endNs = nowNs + MAX_DURATION_NS;
        } else if (endNs != 0 && (nowNs >= endNs || (margins.getStaleCount() == 0 && leases.areAllHeld()))) {
            endNs = 0;
        }
    }

    /** Returns whether the account's reserve depends on a group that may not have started. An operator's change does not wait for that. */
    boolean defersReview(AccountState account) {
        return endNs != 0
                && account.reserve.awaitingChangeCount == 0
                && (!leases.isHeld(account.member.shard) || hasStaleContract(account));
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(endNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        endNs = input.readLong();
    }

    private boolean hasStaleContract(AccountState account) {
        OrderedLots lots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            if (margins.hasRange(lots.getContract(row))) {
                return true;
            }
        }
        return margins.hasRange(positions.getHeldLots(), account.index);
    }
}
