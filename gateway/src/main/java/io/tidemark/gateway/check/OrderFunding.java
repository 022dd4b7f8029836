package io.tidemark.gateway.check;

import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ReserveNeeds;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.FundingProofs;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.FundsClaim;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;

/**
 * Acquires a {@link Requirement}: the order's own freeze together with what it adds to its account's close reserve. After a denial it
 * tries the smaller reserve of a bisection, and then a close may pass {@linkplain UnfundedCloses unfunded}. Each {@code denial} is
 * {@code NONE} unless a claim of the request has failed.
 */
public final class OrderFunding {
    private final Contracts contracts;
    private final FundingProofs proofs;
    private final CreditCheck credit;
    private final CloseReserves reserves;
    private final UnfundedCloses unfundedCloses;

    public OrderFunding(
            Contracts contracts,
            FundingProofs proofs,
            CreditCheck credit,
            CloseReserves reserves,
            UnfundedCloses unfundedCloses) {
        this.contracts = contracts;
        this.proofs = proofs;
        this.credit = credit;
        this.reserves = reserves;
        this.unfundedCloses = unfundedCloses;
    }

    boolean isExempt(AccountState account) {
        return reserves.getExits().isExempt(account.member);
    }

    /** Lets a new order pass without funds. In a hedge, the shard retains what a close releases beyond its loss. */
    void exemptOrder(AccountState account, Requirement requirement, long uncoveredLoss) {
        requirement.isUnfunded = account.reserve.hasConfirmedLots;
        requirement.setLotFreeze(account.reserve.hasConfirmedLots ? Math.min(0, uncoveredLoss) : 0);
    }

    /** A resting close that leaves a loss to its margin needs a shard that knows the epoch. */
    Outcome checkRestingLoss(Request request, AccountState account, int contract, long uncoveredLoss) {
        boolean reliesOnMargin = uncoveredLoss > -contracts.getPortfolio().getLotMargin(contract);
        return reliesOnMargin ? credit.checkEpochAtShard(request, account) : Outcome.ACQUIRED;
    }

    Outcome fundOpeningLots(Request request, AccountState account, Requirement requirement, Reason denial) {
        Outcome outcome = fundUnlessDenied(request, account, requirement, denial);
        if (!outcome.isAcquired() && outcome.isDeniedFor(Reason.INSUFFICIENT_FUNDS)) {
            boolean mayNeedLess = account.reserve.hasConfirmedLots
                    && requirement.lots > 0
                    && requirement.cents < request.claim.deniedCents;
            return mayNeedLess ? fundRequirement(request, account, requirement, outcome.getReason()) : outcome;
        }
        return outcome;
    }

    /**
     * If funds are short, the close next freezes no loss, and at last has all of its margin retained. {@link Requirement#lotMargin} then
     * shows what it secures.
     */
    Outcome fundNewClose(Request request, AccountState account, Requirement requirement, Reason denial) {
        Outcome outcome = fundRequirement(request, account, requirement, denial);
        if (outcome.isDenied()) {
            outcome =
                    retryClose(request, account, requirement, Math.min(0, requirement.lotMargin), outcome.getReason());
            long releasedMargin = contracts.getPortfolio().getLotMargin(requirement.contract);
            if (outcome.isDenied() && requirement.lotMargin > -releasedMargin) {
                outcome = retryClose(request, account, requirement, -releasedMargin, outcome.getReason());
            }
            outcome = unfundedCloses.checkClose(request, account, requirement, outcome);
        }
        requirement.lotMargin = requirement.isRetained ? requirement.lotMargin : Math.max(0, requirement.lotMargin);
        return outcome;
    }

    Outcome fundReplacedClose(
            Request request, AccountState account, Order close, Requirement requirement, Reason denial) {
        boolean retainsLess = close.lotMargin < 0 && requirement.lotMargin > close.lotMargin;
        if (isExempt(account) || (requirement.lots == 0 && !retainsLess)) {
            requirement.isUnfunded = isExempt(account) && account.reserve.hasConfirmedLots;
            return acquireFunds(request, account, requirement, denial);
        }
        Outcome outcome = fundUnlessDenied(request, account, requirement, denial);
        if (outcome.isDenied()) {
            outcome = fundRequirement(request, account, requirement, outcome.getReason());
        }
        return requirement.cents > 0 ? outcome : unfundedCloses.checkClose(request, account, requirement, outcome);
    }

    private Outcome retryClose(
            Request request, AccountState account, Requirement requirement, long lotMargin, Reason denial) {
        requirement.wasCreditUnavailable = denial == Reason.CREDIT_UNAVAILABLE;
        requirement.setLotFreeze(lotMargin);
        return fundRequirement(request, account, requirement, denial);
    }

    private Outcome fundUnlessDenied(Request request, AccountState account, Requirement requirement, Reason denial) {
        return denial == Reason.NONE ? fundRequirement(request, account, requirement, denial) : Outcome.denied(denial);
    }

    private Outcome fundRequirement(Request request, AccountState account, Requirement requirement, Reason denial) {
        if (account.reserve.hasConfirmedLots) {
            computeReserve(account, requirement, /* isDenied= */ denial != Reason.NONE);
        } else {
            requirement.clearReserve();
        }
        if (!requirement.isOpening && requirement.getTotalCents() == 0 && needsProof(account, requirement)) {
            return denial != Reason.NONE && request.claim.deniedCents <= 1
                    ? Outcome.denied(denial)
                    : recordOutcome(
                            request.claim, credit.probeFunds(request, account, requirement), /* cents= */ 1, denial);
        }
        return acquireFunds(request, account, requirement, denial);
    }

    /** Sets what the requirement adds to the reserve of a hedged account. */
    private void computeReserve(AccountState account, Requirement requirement, boolean isDenied) {
        // Without a proof the slice counts as empty, so that no order relies on the excess of a linear reserve.
        long otherCents = proofs.isProven(account) ? requirement.cents : Money.MAX_CENTS;
        requirement.clearReserve();
        requirement.addedReserve =
                isDenied ? CloseReserves.NOT_LINEAR : reserves.computeLinearIncrease(account, requirement, otherCents);
        if (requirement.addedReserve == CloseReserves.NOT_LINEAR) {
            requirement.isRetained = true;
            requirement.need = isDenied
                    ? computeBisectedNeed(account, requirement)
                    : reserves.computeNeed(account, requirement, ReserveNeeds.NO_LEG);
            requirement.addedReserve = reserves.toIncrease(account, requirement.need, otherCents);
        }
    }

    /** Bisects the account's bisected leg or that of this order, whichever needs less. */
    private long computeBisectedNeed(AccountState account, Requirement requirement) {
        long need = account.reserve.bisectedOrderKey == ReserveNeeds.NO_LEG
                ? Long.MAX_VALUE
                : reserves.computeNeed(account, requirement, account.reserve.bisectedOrderKey);
        long ownNeed = need <= account.reserve.getUsableCents()
                ? need
                : reserves.computeNeed(account, requirement, ReserveNeeds.FURTHER_LEG);
        requirement.isBisected = ownNeed < need;
        return Math.min(need, ownNeed);
    }

    /** Returns whether a close relies on funds that the member has committed earlier, and may no longer have. With a proof it takes constant time. */
    private boolean needsProof(AccountState account, Requirement close) {
        return !proofs.isProvenByLease(account)
                && ((close.need > 0 && account.reserve.getTotalCents() > 0)
                        || proofs.mayHaveHiddenHedge(account, close.isLongSide()))
                && !proofs.isProven(account);
    }

    /** A {@code denial} holds only for the amount that was refused, and for larger ones. */
    private Outcome acquireFunds(Request request, AccountState account, Requirement requirement, Reason denial) {
        long cents = requirement.getTotalCents();
        if (cents == 0 && !requirement.isOpening) {
            return Outcome.ACQUIRED;
        } else if (cents > Money.MAX_CENTS) {
            return recordOutcome(request.claim, Outcome.denied(Reason.INVALID_QUANTITY), cents, denial);
        } else if (denial != Reason.NONE && cents >= request.claim.deniedCents) {
            return Outcome.denied(denial);
        }
        return recordOutcome(request.claim, credit.acquireCredit(request, account, requirement, cents), cents, denial);
    }

    private static Outcome recordOutcome(FundsClaim claim, Outcome outcome, long cents, Reason denial) {
        if (outcome.isAcquired()) {
            return outcome;
        } else if (outcome.isPending()) {
            return Outcome.pendingAfter(denial);
        }
        claim.deniedCents = cents;
        return outcome;
    }
}
