package io.tidemark.gateway.check;

import io.tidemark.gateway.close.CloseReserves;
import io.tidemark.gateway.close.ReserveNeeds;
import io.tidemark.gateway.close.SpreadExits;
import io.tidemark.gateway.credit.CreditCheck;
import io.tidemark.gateway.credit.FundingProofs;
import io.tidemark.gateway.order.FurtherLots;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.Request;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.MarginMath;
import org.jspecify.annotations.Nullable;

/**
 * Takes an order's own freeze together with what it adds to its account's close reserve. After a denial it tries the smaller reserve
 * of a bisection, and then a close may be a step. Each method returns {@code NONE}, {@link Request#PARKED} or the reason to reject, and its
 * {@code denial} is {@code NONE} unless a claim of the request has failed.
 */
public final class OrderFunding {
    private final Contracts contracts;
    private final FundingProofs proofs;
    private final CreditCheck credit;
    private final CloseReserves reserves;
    private final FurtherLots further = new FurtherLots();
    private long nowNs;

    public OrderFunding(Contracts contracts, FundingProofs proofs, CreditCheck credit, CloseReserves reserves) {
        this.proofs = proofs;
        this.contracts = contracts;
        this.credit = credit;
        this.reserves = reserves;
    }

    public void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    boolean isExempt(AccountState account) {
        return reserves.getExits().isExempt(account.member);
    }

    /** Passes a new close of an exempt member, and returns its lot margin. In a hedge, the shard retains what it releases beyond its loss. */
    long exemptClose(Request request, AccountState account, long uncoveredLoss) {
        request.isUnfunded = account.hasConfirmedLots;

        return account.hasConfirmedLots ? Math.min(0, uncoveredLoss) : 0;
    }

    /** Takes {@code cents}, and what {@code lots} of a new order or of a further version of {@code replaced} add to the reserve. */
    Reason fundOpeningLots(
            Request request, AccountState account, @Nullable Order replaced, int lots, long cents, Reason denial) {
        Reason outcome = denial == Reason.NONE ? fundLots(request, account, replaced, lots, 0, cents, denial) : denial;
        boolean mayNeedLess = account.hasConfirmedLots && lots > 0 && cents < request.deniedCents;
        return outcome == Reason.INSUFFICIENT_FUNDS && mayNeedLess
                ? fundLots(request, account, replaced, lots, /* lotMargin= */ 0, cents, outcome)
                : outcome;
    }

    /** Funds a new close that freezes {@code lotMargin} for each lot. A negative one applies only if {@link Request#isRetained} then holds. */
    Reason fundNewClose(Request request, AccountState account, long lotMargin, Reason denial) {
        int lots = (int) request.quantity;
        long cents = MarginMath.multiplySaturated(lots, Math.max(0, lotMargin));
        return fundLots(request, account, /* replaced= */ null, lots, lotMargin, MarginMath.capCents(cents), denial);
    }

    /** Takes {@code cents}, and what a version of {@code close} with {@code extraLots} more lots and {@code lotMargin} adds to the reserve. */
    Reason fundReplacedClose(
            Request request,
            AccountState account,
            Order close,
            int extraLots,
            long lotMargin,
            long cents,
            Reason denial) {
        boolean retainsLess = close.lotMargin < 0 && lotMargin > close.lotMargin;
        if (isExempt(account) || (extraLots == 0 && !retainsLess)) {
            request.isUnfunded = isExempt(account) && account.hasConfirmedLots;
            return acquireFunds(request, account, close.contract, close.isBuy, /* lots= */ 0, cents, denial);
        }
        Reason outcome =
                denial == Reason.NONE ? fundLots(request, account, close, extraLots, lotMargin, cents, denial) : denial;
        if (outcome != Reason.NONE && outcome != Request.PARKED) {
            outcome = fundLots(request, account, close, extraLots, lotMargin, cents, outcome);
        }
        return cents > 0 ? outcome : judgeStep(request, account, close.contract, close.isBuy, extraLots, outcome);
    }

    /** Judges a bisected close as a step out of a spread, if {@code outcome} refuses its reserve. */
    Reason judgeStep(Request request, AccountState account, int contract, boolean isBuy, int lots, Reason outcome) {
        SpreadExits exits = reserves.getExits();
        if (outcome == Reason.NONE
                || outcome == Request.PARKED
                || !exits.canTakeStep(account)
                || account.fencedOrderCount > 0
                || proofs.mayHaveHiddenHedge(account, /* isLong= */ !isBuy)) {
            return outcome;
        }
        credit.abandonClaim(request, account);
        long deficit = account.unfundedReserve - account.carriedDeficit;
        // A carried deficit is safe only for the earlier orders, so it counts toward the step.
        long increase =
                Math.max(0, request.need - (proofs.isProven(account) ? account.getUsableReserve() : 0) - deficit);
        request.stepDenial = Reason.NONE;
        return switch (exits.addStep(account, contract, /* isLong= */ !isBuy, lots, deficit, increase)) {
            case ADDED -> {
                request.addedReserve = 0;
                request.isUnfunded = true;
                yield Reason.NONE;
            }
            case AWAITS_PERMIT -> awaitPermit(request, outcome);
            case REFUSED -> outcome;
        };
    }

    private Reason awaitPermit(Request request, Reason denial) {
        if (request.isOvertaking) {
            return Request.PARKED;
        }
        if (request.permitDeadlineNs == 0) {
            request.permitDeadlineNs = nowNs + CreditCheck.LEASE_WAIT_TIMEOUT_NS;
        }
        request.stepDenial = nowNs < request.permitDeadlineNs ? denial : Reason.NONE;
        return nowNs < request.permitDeadlineNs ? Request.PARKED : denial;
    }

    /** After a {@code denial} it bisects the account's bisected leg or that of this order, whichever needs less. */
    private Reason fundLots(
            Request request,
            AccountState account,
            @Nullable Order replaced,
            int lots,
            long lotMargin,
            long cents,
            Reason denial) {
        further.setRequest(request, replaced, lots, lotMargin);
        // Without a proof the slice counts as empty, so that no order relies on the excess of a linear reserve.
        long otherCents = account.hasConfirmedLots && !proofs.isProven(account) ? Money.MAX_CENTS : cents;
        request.isBisected = false;
        request.addedReserve = denial == Reason.NONE || !account.hasConfirmedLots
                ? reserves.computeLinearIncrease(account, further, otherCents)
                : CloseReserves.NOT_LINEAR;
        request.isRetained = request.addedReserve == CloseReserves.NOT_LINEAR;
        request.need = 0;
        if (request.addedReserve == CloseReserves.NOT_LINEAR) {
            request.need = denial == Reason.NONE
                    ? reserves.computeNeed(account, further, ReserveNeeds.NO_LEG)
                    : computeBisectedNeed(request, account);
            request.addedReserve = reserves.toIncrease(account, request.need, otherCents);
        }
        boolean isBuy = further.isLong == further.isOpening;
        if (!further.isOpening && cents + request.addedReserve == 0 && needsProof(request, account)) {
            boolean isDenied = denial != Reason.NONE && request.deniedCents <= 1;
            return isDenied
                    ? denial
                    : recordOutcome(
                            request,
                            credit.probeFunds(request, account, contracts.getContract(further.contract)),
                            1,
                            denial);
        }
        return acquireFunds(
                request,
                account,
                further.contract,
                isBuy,
                further.isOpening ? lots : 0,
                cents + request.addedReserve,
                denial);
    }

    /** Returns whether the close {@link #further} relies on funds that the member has committed earlier, and may no longer have. */
    private boolean needsProof(Request request, AccountState account) {
        return ((request.need > 0 && account.getReserve() > 0) || proofs.mayHaveHiddenHedge(account, further.isLong))
                && !proofs.isProven(account);
    }

    private long computeBisectedNeed(Request request, AccountState account) {
        long need = account.bisectedOrderKey == ReserveNeeds.NO_LEG
                ? Long.MAX_VALUE
                : reserves.computeNeed(account, further, account.bisectedOrderKey);
        long ownNeed = need <= account.getUsableReserve()
                ? need
                : reserves.computeNeed(account, further, ReserveNeeds.FURTHER_LEG);
        request.isBisected = ownNeed < need;
        return Math.min(need, ownNeed);
    }

    /** A {@code denial} holds only for the amount that was refused, and for larger ones. {@code lots} count toward the position limits. */
    private Reason acquireFunds(
            Request request, AccountState account, int contract, boolean isBuy, int lots, long cents, Reason denial) {
        if (cents == 0 && !request.isOpening) {
            return Reason.NONE;
        } else if (cents > Money.MAX_CENTS) {
            request.deniedCents = cents;
            return Reason.INVALID_QUANTITY;
        } else if (denial != Reason.NONE && cents >= request.deniedCents) {
            return denial;
        }
        Reason outcome = credit.acquireCredit(request, account, contracts.getContract(contract), isBuy, lots, cents);
        return recordOutcome(request, outcome, cents, denial);
    }

    private static Reason recordOutcome(Request request, Reason outcome, long cents, Reason denial) {
        if (outcome == Request.PARKED) {
            request.stepDenial = denial;
        } else if (outcome != Reason.NONE) {
            request.deniedCents = cents;
        }
        return outcome;
    }
}
