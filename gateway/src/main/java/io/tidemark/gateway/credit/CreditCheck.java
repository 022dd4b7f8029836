package io.tidemark.gateway.credit;

import io.tidemark.escrow.holder.ClaimResult;
import io.tidemark.escrow.holder.Holder;
import io.tidemark.escrow.holder.Slice;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.GatewayCounters;
import io.tidemark.gateway.state.LimitSlices;
import io.tidemark.gateway.state.Request;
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
    private final LimitSlices limits;
    private final HeldLeases leases;

    private final FundingProofs proofs;
    private final GatewayCounters counters;
    private final BitSet membersInMarginCall = new BitSet();

    public CreditCheck(
            Holder holder, LimitSlices limits, HeldLeases leases, FundingProofs proofs, GatewayCounters counters) {
        this.proofs = proofs;
        this.holder = holder;
        this.limits = limits;
        this.leases = leases;
        this.counters = counters;
    }

    public int getEpoch() {
        return holder.getEpoch();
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
     * Takes {@code cents} of the funds, counting what the request has reserved. With them it takes {@code lots} of the
     * position limits if it can, which {@link Request#hasLots} then shows.
     *
     * @return {@code NONE} if the caller now owns the credit, {@link Request#PARKED}, or the reason to reject
     */
    public Reason acquireCredit(
            Request request, AccountState account, Contract contract, boolean isLong, int lots, long cents) {
        long weightedLots = (long) lots * contract.weight();
        if (lots > 0 && limits.exceedMemberLimit(account, contract.product(), isLong, weightedLots)) {
            return Reason.MEMBER_POSITION_LIMIT;
        }
        boolean isCoveredClose = !request.isOpening
                && proofs.isSliceCurrent(account.member)
                && cents
                        <= request.reservedCents
                                + account.member.getFundsSlice().getIdle();
        Reason outcome = isCoveredClose || leases.areHeld(account)
                ? takeFunds(request, account, cents)
                : waitForLeases(request, account);
        request.hasLots = outcome == Reason.NONE
                && (lots == 0 || limits.tryTakeLots(account, contract.product(), isLong, weightedLots));
        if (!request.hasWaitedForLedger) {
            request.hasWaitedForLedger = outcome == Request.PARKED;
            boolean isSliceHit = outcome == Reason.NONE ? request.hasLots : isFundsDenial(outcome);
            counters.countCreditCheck(isSliceHit);
            account.member.checkCount++;
            account.member.missCount += isSliceHit ? 0 : 1;
        }
        return outcome;
    }

    /** Returns {@code NONE} if the epoch may take orders, else {@link Request#PARKED} or the reason to reject. */
    public Reason checkEpoch(Request request, AccountState account) {
        if (leases.isEpochConfirmed()) {
            return Reason.NONE;
        }
        releaseReserved(request, account);
        return leases.isConfirmationExpected(request.arrivalNs + LEASE_WAIT_TIMEOUT_NS)
                ? Request.PARKED
                : Reason.CREDIT_UNAVAILABLE;
    }

    /**
     * Like {@link #checkEpoch}, for a resting close that leaves a loss to its margin. A shard that counts the gateway as lost would free
     * that margin at a lower rate.
     */
    public Reason checkEpochAtShard(Request request, AccountState account) {
        return leases.knowsEpoch(account.member.shard) ? Reason.NONE : waitForLeases(request, account);
    }

    /** Returns whether a request that failed with {@code outcome} may also exceed a limit, whose reason takes precedence. */
    public boolean needsLimitVerdict(
            Reason outcome, AccountState account, Contract contract, boolean isLong, int lots) {
        return isFundsDenial(outcome)
                && !limits.hasLots(account, contract.product(), isLong, (long) lots * contract.weight());
    }

    /** Announces the funds that a queued order will claim, so that the slice is refilled while it waits. */
    public void announceClaim(Request request, AccountState account) {
        holder.announceClaim(account.member.getFundsSlice(), request.announcedCents);
    }

    public void endAnnouncement(Request request, AccountState account) {
        holder.endAnnouncement(account.member.getFundsSlice(), request.announcedCents);
    }

    /** Takes {@code cents} if that is possible without waiting. */
    public boolean tryAcquireFunds(AccountState account, long cents) {
        return hasIdleFunds(account, cents) && holder.tryTake(account.member.getFundsSlice(), cents);
    }

    /** Like {@link #acquireCredit}, for a cent that is released at once. A shard lends it only if the member's commitments are funded. */
    public Reason probeFunds(Request request, AccountState account, Contract contract) {
        Reason outcome = acquireCredit(request, account, contract, /* isLong= */ false, /* lots= */ 0, /* cents= */ 1);
        if (outcome == Reason.NONE) {
            holder.unreserveCredit(account.member.getFundsSlice(), 1);
        }
        return outcome;
    }

    public boolean holdsLeases(AccountState account) {
        return leases.areHeld(account);
    }

    public boolean hasIdleFunds(AccountState account, long cents) {
        return leases.areHeld(account)
                && !isInMarginCall(account.member.index)
                && cents <= account.member.getFundsSlice().getIdle();
    }

    /** Applies the result of the pending claim. Returns {@code NONE} if it was granted, else the reason to reject. */
    public Reason completeClaim(Request request, ClaimResult result) {
        if (result == ClaimResult.GRANTED) {
            request.reservedCents = request.claimedCents;
        } else if (result != ClaimResult.PENDING) {
            request.deniedCents = request.claimedCents;
        }
        if (result != ClaimResult.PENDING) {
            request.claimedCents = 0;
        }
        return switch (result) {
            case GRANTED -> Reason.NONE;
            case PENDING -> Request.PARKED;
            case UNAVAILABLE -> Reason.CREDIT_UNAVAILABLE;
            case DENIED -> Reason.INSUFFICIENT_FUNDS;
        };
    }

    /** Withdraws the pending claim and releases what is reserved, if there is any. */
    public void abandonClaim(Request request, AccountState account) {
        if (request.claimedCents > 0) {
            holder.abandonClaim(account.index);
            request.claimedCents = 0;
        }
        releaseReserved(request, account);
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

    private Reason waitForLeases(Request request, AccountState account) {
        releaseReserved(request, account);
        return leases.areExpected(account, request.arrivalNs + LEASE_WAIT_TIMEOUT_NS)
                ? Request.PARKED
                : Reason.CREDIT_UNAVAILABLE;
    }

    /** A fill or a mark may have changed {@code cents} since the request's claim was granted. */
    private Reason takeFunds(Request request, AccountState account, long cents) {
        if (isInMarginCall(account.member.index)) {
            return Reason.MARGIN_CALL;
        }
        Slice slice = account.member.getFundsSlice();
        long missingCents = cents - request.reservedCents;
        if (missingCents <= 0) {
            holder.unreserveCredit(slice, -missingCents);
        } else if (!holder.tryTake(slice, missingCents, request.arrivalNs)) {
            if (request.isOvertaking) {
                return Request.PARKED;
            }
            // Two requests that each kept a part could both be denied although one of them fits.
            releaseReserved(request, account);
            request.claimedCents = cents;
            return completeClaim(
                    request,
                    holder.claimCredit(slice, cents, account.index, request.arrivalNs, request.creditDeadlineNs));
        }
        request.reservedCents = 0;
        return Reason.NONE;
    }

    private void releaseReserved(Request request, AccountState account) {
        if (request.reservedCents > 0) {
            holder.unreserveCredit(account.member.getFundsSlice(), request.reservedCents);
            request.reservedCents = 0;
        }
    }

    private static boolean isFundsDenial(Reason outcome) {
        return outcome == Reason.INSUFFICIENT_FUNDS || outcome == Reason.MARGIN_CALL;
    }
}
