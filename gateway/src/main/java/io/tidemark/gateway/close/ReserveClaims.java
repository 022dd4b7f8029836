package io.tidemark.gateway.close;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.ReserveState;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RevaluationRequestEncoder;
import java.util.concurrent.TimeUnit;

/** Claims the funds that a close reserve lacks after new marks or terms, and cancels orders if the claim fails. */
public final class ReserveClaims {
    /** The id of a reserve's claim is this plus the account. Smaller ids are of parked requests. */
    public static final long FIRST_CLAIM_ID = 1L << Integer.SIZE;

    /** A channel selects another route about 400 ms after a link has broken. */
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(470);

    private final LogClock clock;
    private final GroupLayout layout;
    private final Holder holder;
    private final CloseReserves reserves;
    private final CloseCancels cancels;
    private final MessageWriter writer;

    public ReserveClaims(
            LogClock clock,
            GroupLayout layout,
            Holder holder,
            CloseReserves reserves,
            CloseCancels cancels,
            MessageWriter writer) {
        this.clock = clock;
        this.layout = layout;
        this.holder = holder;
        this.reserves = reserves;
        this.cancels = cancels;
        this.writer = writer;
    }

    /** Follows a review of the reserve. A smaller claim keeps the deadline of the one that it replaces, so that the cancels are not postponed. */
    void coverDeficit(AccountState account) {
        if (account.reserve.claimedCents == 0) {
            account.reserve.claimDeadlineNs = Math.max(holder.getParkDeadlineNs(), clock.getNowNs() + MIN_TIMEOUT_NS);
        } else if (getDeficit(account) >= account.reserve.claimedCents) {
            return;
        }
        abandonClaim(account);
        claimDeficit(account, holder.isAwaitingCredit(account.member.getFundsSlice()));
    }

    public void onClaimResolved(AccountState account, ClaimResult result) {
        long claimedCents = account.reserve.claimedCents;
        account.reserve.claimedCents = 0;
        reserves.addGrant(account, result == ClaimResult.GRANTED ? claimedCents : 0);
        if (result == ClaimResult.GRANTED) {
            coverDeficit(account);
        } else if (result == ClaimResult.DENIED
                && (getDeficit(account) < claimedCents || account.reserve.followsEarlierRequest)) {
            // A cancel may have lowered the deficit to an amount that the member has. The deadline stays.
            claimDeficit(account, /* followsEarlierRequest= */ false);
        } else {
            cancelUnfundedOrders(account, result);
        }
    }

    /** Returns whether the account's deficit is only of orders that can no longer trade, although their reports are missing. */
    boolean hasStoppedUnfundedOrders(AccountState account) {
        return account.reserve.claimedCents == 0 && cancels.areCancelsRelayed(account);
    }

    void abandonClaim(AccountState account) {
        if (account.reserve.claimedCents > 0) {
            holder.abandonClaim(FIRST_CLAIM_ID + account.index);
            account.reserve.claimedCents = 0;
        }
    }

    /** Cancels orders of the account, so that its reserve falls by at least {@code cents}. */
    public void revokeReserve(AccountState account, long cents) {
        ReserveState reserve = account.reserve;
        long maxCents = Math.max(0, reserve.getTotalCents() - cents);
        reserve.revokedCents = Math.max(reserve.revokedCents, reserve.getTotalCents() - maxCents);
        cancels.cancelExcess(account, maxCents + getToleratedNeed(account), Reason.SHORTFALL);
    }

    private void claimDeficit(AccountState account, boolean followsEarlierRequest) {
        long deficit = getDeficit(account);
        if (deficit == 0) {
            return;
        }
        Slice funds = account.member.getFundsSlice();
        // A fill may have freed margin at the ledger, which an earlier denial does not include.
        holder.expireDenial(funds);
        ClaimResult result =
                holder.claimCredit(funds, deficit, FIRST_CLAIM_ID + account.index, account.reserve.claimDeadlineNs);
        switch (result) {
            case GRANTED -> reserves.addGrant(account, deficit);
            case PENDING -> {
                account.reserve.claimedCents = deficit;
                account.reserve.followsEarlierRequest = followsEarlierRequest;
                writer.send(
                        layout.getShardGroup(account.member.shard),
                        writer.begin(new RevaluationRequestEncoder()).member(account.member.index));
            }
            default -> cancelUnfundedOrders(account, result);
        }
    }

    private void cancelUnfundedOrders(AccountState account, ClaimResult failure) {
        if (reserves.tryRelaxReserve(account)) {
            claimDeficit(account, /* followsEarlierRequest= */ false);
        } else if (reserves.awaitsFunding(account)) {
            cancels.cancelExcess(
                    account,
                    account.reserve.getTotalCents() + getToleratedNeed(account),
                    failure == ClaimResult.DENIED ? Reason.INSUFFICIENT_FUNDS : Reason.CREDIT_UNAVAILABLE);
        }
    }

    /** The cancels judge by the relaxed need, which excludes the carried deficit of a relaxed reserve already. */
    private static long getToleratedNeed(AccountState account) {
        return account.reserve.isRelaxed ? 0 : account.reserve.carriedDeficit;
    }

    private static long getDeficit(AccountState account) {
        return account.reserve.isDeficitDue ? Math.max(0, account.reserve.deficit - account.reserve.carriedDeficit) : 0;
    }
}
