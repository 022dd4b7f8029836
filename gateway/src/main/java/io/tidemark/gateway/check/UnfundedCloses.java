package io.tidemark.gateway.check;

import io.tidemark.gateway.close.SpreadExits;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.FundingProofs;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.FundsClaim;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.gateway.state.ReserveState;
import io.tidemark.protocol.wire.Reason;

/** Lets a close whose reserve is denied pass without it, within the limits of {@link SpreadExits}. */
public final class UnfundedCloses {
    private final LogClock clock;
    private final SpreadExits exits;
    private final FundingProofs proofs;
    private final CreditCheck credit;

    public UnfundedCloses(LogClock clock, SpreadExits exits, FundingProofs proofs, CreditCheck credit) {
        this.clock = clock;
        this.exits = exits;
        this.proofs = proofs;
        this.credit = credit;
    }

    /** Returns the final outcome of a bisected close whose funding has ended with {@code outcome}. */
    Outcome checkClose(Request request, AccountState account, Requirement close, Outcome outcome) {
        ReserveState reserve = account.reserve;
        if (!outcome.isDenied()
                || !exits.canTakeStep(account)
                || reserve.fencedOrderCount > 0
                || proofs.mayHaveHiddenHedge(account, close.isLongSide())) {
            return outcome;
        }
        credit.abandonClaim(request.claim, account);
        long deficit = reserve.deficit - reserve.carriedDeficit;
        // A carried deficit is safe only for the earlier orders, so it counts toward this one.
        long increase = Math.max(0, close.need - (proofs.isProven(account) ? reserve.getUsableCents() : 0) - deficit);
        return switch (exits.addStep(account, close.contract, close.isLongSide(), close.lots, deficit, increase)) {
            case ADDED -> {
                close.addedReserve = 0;
                close.isUnfunded = true;
                yield Outcome.ACQUIRED;
            }
            case AWAITS_PERMIT -> awaitPermit(request.claim, outcome.getReason());
            case REFUSED -> outcome;
        };
    }

    private Outcome awaitPermit(FundsClaim claim, Reason denial) {
        if (!claim.canWait()) {
            return Outcome.PENDING;
        }
        if (claim.permitDeadlineNs == 0) {
            claim.permitDeadlineNs = clock.getNowNs() + CreditCheck.LEASE_WAIT_TIMEOUT_NS;
        }
        return clock.getNowNs() < claim.permitDeadlineNs ? Outcome.pendingAfter(denial) : Outcome.denied(denial);
    }
}
