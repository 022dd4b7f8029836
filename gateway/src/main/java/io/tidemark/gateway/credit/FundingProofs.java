package io.tidemark.gateway.credit;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.OrderedLots;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.FundingStatusDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether a member's equity covers what the member has committed, at the current marks and rates. A close that takes no funds
 * relies on that if it shares the account's reserve, or if the shard collects the gross margin of a hedge that this gateway lacks.
 */
public final class FundingProofs {
    /** A shard corrects the slices within this time of a new mark. */
    private static final long MAX_CORRECTION_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final HeldLeases leases;
    private final SampledMargins margins;
    private final Positions positions;

    // By member, the fields of the latest FundingStatus.
    private final BitSet unfundedMembers = new BitSet();
    private final BitSet unprovenMembers = new BitSet();

    public FundingProofs(HeldLeases leases, SampledMargins margins, Positions positions) {
        this.leases = leases;
        this.margins = margins;
        this.positions = positions;
    }

    public void onStatus(FundingStatusDecoder status) {
        unfundedMembers.set(status.member(), status.unfunded() == Flag.TRUE);
        unprovenMembers.set(status.member(), status.unproven() == Flag.TRUE);
    }

    /** A member must be able to close while its shard is stopped, so its slice needs no lease unless a change may have devalued it since. */
    public boolean isSliceCurrent(GatewayMember member) {
        return !leases.isSuspended(member)
                && (leases.isHeld(member.shard)
                        || margins.areConstantSince(leases.getGrantRequestNs(member.shard) - MAX_CORRECTION_DELAY_NS));
    }

    /** The shard's status may not reflect the confirmation that follows a fence, so fenced orders void it. */
    public boolean isProven(AccountState account) {
        return account.reserve.fencedOrderCount == 0
                && !unprovenMembers.get(account.member.index)
                && isSliceCurrent(account.member);
    }

    /** Like {@link #isProven}, but false without the lease. It samples no marks. */
    public boolean isProvenByLease(AccountState account) {
        return leases.isHeld(account.member.shard) && isProven(account);
    }

    /** Returns whether a fenced order, or one on an engine whose reports are missing, may have opened the side opposite to {@code isLong}. */
    public boolean mayHaveHiddenHedge(AccountState account, boolean isLong) {
        OrderedLots lots = positions.getOrderedLots();
        for (int row = account.firstOrderedRow; row != OrderedLots.NO_ROW; row = lots.getNextRow(row)) {
            if (lots.getLots(row, /* isOpening= */ true, !isLong) > 0
                    && (account.reserve.fencedOrderCount > 0 || !margins.isCurrent(lots.getContract(row)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the closes of the side {@code isLong} may undo a hidden hedge whose gross margin the member lacks. */
    public boolean hasUnfundedHiddenHedge(AccountState account, boolean isLong) {
        return unfundedMembers.get(account.member.index) && mayHaveHiddenHedge(account, isLong);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, unfundedMembers);
        Snapshots.writeBits(output, unprovenMembers);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, unfundedMembers);
        Snapshots.readBits(input, unprovenMembers);
    }
}
