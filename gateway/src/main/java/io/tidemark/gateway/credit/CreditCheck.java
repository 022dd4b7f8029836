package io.tidemark.gateway.credit;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.gateway.order.Requirement;
import io.tidemark.gateway.request.FundsClaim;
import io.tidemark.gateway.request.Outcome;
import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.LimitSlices;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Takes the funds of a request from the member's slice, and then its lots from the limits' slices if they have them.
 *
 * <p>A request waits only for funds, and holds no lots meanwhile. One that lacks lots goes on to its engine with its funds.
 * So no two requests wait for each other. An account has at most one pending claim, whose id is the account's index.
 */
public final class CreditCheck {
    /** Covers the round trip in which a new leader connects to the shards and obtains its leases. */
    public static final long LEASE_WAIT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Holder holder;
    private final Contracts contracts;
    private final LimitSlices limits;
    private final HeldLeases leases;
    private final MarkProbes markProbes;
    private final FundingProofs proofs;
    private final GatewayCounters counters;
    private final BitSet membersInMarginCall = new BitSet();

    public CreditCheck(
            Holder holder,
            Contracts contracts,
            LimitSlices limits,
            HeldLeases leases,
            MarkProbes markProbes,
            FundingProofs proofs,
            GatewayCounters counters) {
        this.holder = holder;
        this.contracts = contracts;
        this.limits = limits;
        this.leases = leases;
        this.markProbes = markProbes;
        this.proofs = proofs;
        this.counters = counters;
    }

    public long getParkTimeoutNs() {
        return holder.getParkTimeoutNs();
    }

    /** Returns until when the claim of {@code account} that has timed out waits on. Its timeout ran from {@code startNs}. */
    public long extendDeadline(AccountState account, long startNs) {
        return leases.extendDeadline(account.member.shard, startNs, getParkTimeoutNs());
    }

    public boolean isInMarginCall(int member) {
        return membersInMarginCall.get(member);
    }

    public void setMarginCall(int member, boolean isInMarginCall) {
        membersInMarginCall.set(member, isInMarginCall);
    }

    /**
     * Takes {@code cents} of the funds, counting what the request was granted. With them it takes the lots of an opening order from
     * the position limits if it can, which {@link Requirement#hasLots} then shows.
     */
    public Outcome acquireCredit(Request request, AccountState account, Requirement requirement, long cents) {
        Contract contract = contracts.getContract(requirement.contract);
        long weightedLots = requirement.isOpening ? (long) requirement.lots * contract.weight() : 0;
        if (weightedLots > 0
                && limits.exceedMemberLimit(account, contract.product(), requirement.isBuy, weightedLots)) {
            return Outcome.denied(Reason.MEMBER_POSITION_LIMIT);
        }
        FundsClaim claim = request.claim;
        boolean isCoveredClose = !requirement.isOpening
                && proofs.isSliceCurrent(account.member)
                && cents <= claim.grantedCents + account.member.getFundsSlice().getIdle();
        Outcome outcome = isCoveredClose || leases.areHeld(account)
                ? takeFunds(request, account, cents)
                : awaitLeases(request, account);
        requirement.hasLots = outcome.isAcquired()
                && (weightedLots == 0
                        || limits.tryTakeLots(account, contract.product(), requirement.isBuy, weightedLots));
        if (!claim.hasWaitedForLedger) {
            claim.hasWaitedForLedger = !outcome.isAcquired() && outcome.isPending();
            countCheck(account.member, /* isSliceHit= */ requirement.hasLots || isFundsDenial(outcome));
        }
        return outcome;
    }

    /** Like {@link #acquireCredit}, for a cent that is released at once. A shard lends it only if the member's commitments are funded. */
    public Outcome probeFunds(Request request, AccountState account, Requirement close) {
        Outcome outcome = acquireCredit(request, account, close, /* cents= */ 1);
        if (outcome.isAcquired()) {
            holder.unreserveCredit(account.member.getFundsSlice(), 1);
        }
        return outcome;
    }

    /** Takes {@code cents} if that is possible without waiting. */
    public boolean tryAcquireFunds(AccountState account, long cents) {
        return leases.areHeld(account)
                && !isInMarginCall(account.member.index)
                && holder.tryTake(account.member.getFundsSlice(), cents);
    }

    public boolean holdsLeases(AccountState account) {
        return leases.areHeld(account);
    }

    /** Returns {@code ACQUIRED} if the epoch may take orders. */
    public Outcome checkEpoch(Request request, AccountState account) {
        if (leases.isEpochConfirmed()) {
            return Outcome.ACQUIRED;
        }
        releaseGrant(request.claim, account);
        return waitIf(leases.isConfirmationExpected(request.arrivalNs + LEASE_WAIT_TIMEOUT_NS));
    }

    /**
     * Like {@link #checkEpoch}, for a resting close that leaves a loss to its margin. A shard that counts the gateway as lost would free
     * that margin at a lower rate.
     */
    public Outcome checkEpochAtShard(Request request, AccountState account) {
        return leases.knowsEpoch(account.member.shard) ? Outcome.ACQUIRED : awaitLeases(request, account);
    }

    /** Lets the request wait if the current mark of {@code contract} can still arrive in time. */
    public Outcome awaitMarks(Request request, AccountState account, int contract) {
        if (!markProbes.requestMarks(contract, request.arrivalNs)) {
            return Outcome.denied(Reason.ENGINE_UNAVAILABLE);
        }
        abandonClaim(request.claim, account);
        return Outcome.PENDING;
    }

    /** Returns whether an opening order that failed with {@code outcome} may also exceed a limit, whose reason takes precedence. */
    public boolean needsLimitVerdict(Outcome outcome, AccountState account, Requirement requirement) {
        Contract contract = contracts.getContract(requirement.contract);
        return isFundsDenial(outcome)
                && !limits.hasLots(
                        account, contract.product(), requirement.isBuy, (long) requirement.lots * contract.weight());
    }

    /** Announces the {@code cents} that a queued order will claim, so that the slice is refilled while it waits. */
    public void announceClaim(FundsClaim claim, AccountState account, long cents) {
        claim.announcedCents = cents;
        holder.announceClaim(account.member.getFundsSlice(), cents);
    }

    /** Must be called before a queued request is decided. */
    public void endAnnouncement(FundsClaim claim, AccountState account) {
        if (claim.announcedCents != FundsClaim.NOT_ANNOUNCED) {
            holder.endAnnouncement(account.member.getFundsSlice(), claim.announcedCents);
            claim.announcedCents = FundsClaim.NOT_ANNOUNCED;
        }
    }

    /** Applies the holder's {@code result} for the pending cents. */
    public Outcome completeClaim(FundsClaim claim, ClaimResult result) {
        if (result == ClaimResult.PENDING) {
            return Outcome.PENDING;
        }
        long cents = claim.pendingCents;
        claim.pendingCents = 0;
        if (result == ClaimResult.GRANTED) {
            claim.grantedCents = cents;
            return Outcome.ACQUIRED;
        }
        claim.deniedCents = cents;
        return Outcome.denied(result == ClaimResult.DENIED ? Reason.INSUFFICIENT_FUNDS : Reason.CREDIT_UNAVAILABLE);
    }

    /** Withdraws the pending cents and releases the granted ones, if there are any. */
    public void abandonClaim(FundsClaim claim, AccountState account) {
        if (claim.pendingCents > 0) {
            holder.abandonClaim(account.index);
            claim.pendingCents = 0;
        }
        releaseGrant(claim, account);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(membersInMarginCall.cardinality());
        for (int member : membersInMarginCall.stream().toArray()) {
            output.writeInt(member);
        }
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> membersInMarginCall.set(input.readInt()));
    }

    private Outcome awaitLeases(Request request, AccountState account) {
        releaseGrant(request.claim, account);
        return waitIf(leases.areExpected(account, request.arrivalNs + LEASE_WAIT_TIMEOUT_NS));
    }

    /** A fill or a mark may have changed {@code cents} since the request's claim was granted. */
    private Outcome takeFunds(Request request, AccountState account, long cents) {
        if (isInMarginCall(account.member.index)) {
            return Outcome.denied(Reason.MARGIN_CALL);
        }
        Slice slice = account.member.getFundsSlice();
        long missingCents = cents - request.claim.grantedCents;
        if (missingCents <= 0) {
            holder.unreserveCredit(slice, -missingCents);
        } else if (!holder.tryTake(slice, missingCents, request.arrivalNs)) {
            return request.claim.canWait() ? claimFunds(request, account, cents) : Outcome.PENDING;
        }
        request.claim.grantedCents = 0;
        return Outcome.ACQUIRED;
    }

    private Outcome claimFunds(Request request, AccountState account, long cents) {
        FundsClaim claim = request.claim;
        // Two requests that each kept a part could both be denied although one of them fits.
        releaseGrant(claim, account);
        claim.pendingCents = cents;
        Slice slice = account.member.getFundsSlice();
        return completeClaim(
                claim, holder.claimCredit(slice, cents, account.index, request.arrivalNs, claim.deadlineNs));
    }

    private void releaseGrant(FundsClaim claim, AccountState account) {
        if (claim.grantedCents > 0) {
            holder.unreserveCredit(account.member.getFundsSlice(), claim.grantedCents);
            claim.grantedCents = 0;
        }
    }

    private void countCheck(GatewayMember member, boolean isSliceHit) {
        counters.countCreditCheck(isSliceHit);
        member.checkCount++;
        member.missCount += isSliceHit ? 0 : 1;
    }

    private static Outcome waitIf(boolean isExpected) {
        return isExpected ? Outcome.PENDING : Outcome.denied(Reason.CREDIT_UNAVAILABLE);
    }

    private static boolean isFundsDenial(Outcome outcome) {
        return outcome.isDeniedFor(Reason.INSUFFICIENT_FUNDS) || outcome.isDeniedFor(Reason.MARGIN_CALL);
    }
}
