package io.tidemark.gateway;

import static io.tidemark.gateway.Pins.FUNDS;
import static io.tidemark.gateway.Pins.GROUP_LIMIT;
import static io.tidemark.gateway.Pins.MEMBER_LIMIT;
import static io.tidemark.gateway.Pins.STAGE_COUNT;

import io.tidemark.escrow.ClaimResult;
import io.tidemark.escrow.Holder;
import io.tidemark.escrow.Slice;
import io.tidemark.margin.Contract;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;

/**
 * Takes the lots and the funds of an opening request from the slices, all or nothing.
 *
 * <p>A request that waits for one resource pins the earlier ones and none of the later ones. All requests use the same
 * order, so two of them can neither deadlock nor livelock, and the first failure is the reason that takes precedence.
 * An account has at most one pending claim, whose id is the account's index.
 */
final class CreditCheck {
    /** Covers the round trip in which a new leader connects to the shards and obtains its leases. */
    static final long LEASE_WAIT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Holder holder;
    private final LimitSlices limits;
    private final Leases leases;
    private final GatewayCounters counters;
    private final BitSet membersInMarginCall = new BitSet();

    CreditCheck(Holder holder, LimitSlices limits, Leases leases, GatewayCounters counters) {
        this.holder = holder;
        this.limits = limits;
        this.leases = leases;
        this.counters = counters;
    }

    int getEpoch() {
        return holder.getEpoch();
    }

    long getParkTimeoutNs() {
        return holder.getParkTimeoutNs();
    }

    boolean isInMarginCall(int member) {
        return membersInMarginCall.get(member);
    }

    void setMarginCall(int member, boolean isInMarginCall) {
        membersInMarginCall.set(member, isInMarginCall);
    }

    /**
     * Takes {@code lots} of the position limits and {@code cents} of the funds, counting what the request has pinned.
     *
     * @return {@code NONE} if the caller now owns the credit, {@link Request#PARKED}, or the reason to reject
     */
    Reason acquireCredit(
            Request request, AccountState account, Contract contract, boolean isLong, int lots, long cents) {
        request.pins.product = contract.product();
        request.pins.isLong = isLong;
        request.pins.epoch = holder.getEpoch();
        Reason outcome = leases.areHeld(account)
                ? pinResources(request, account, (long) lots * contract.weight(), cents)
                : waitForLeases(request, account);
        if (outcome == Reason.NONE) {
            Arrays.fill(request.pins.amounts, 0);
        }
        if (!request.hasWaitedForLedger) {
            request.hasWaitedForLedger = outcome == Request.PARKED;
            boolean isSliceHit = outcome != Request.PARKED && outcome != Reason.CREDIT_UNAVAILABLE;
            counters.countCreditCheck(isSliceHit);
            account.member.checkCount++;
            account.member.missCount += isSliceHit ? 0 : 1;
        }
        return outcome;
    }

    /** Returns {@code NONE} if the epoch may take orders, else {@link Request#PARKED} or the reason to reject. */
    Reason checkEpoch(Request request, AccountState account) {
        if (leases.isEpochConfirmed()) {
            return Reason.NONE;
        }
        releasePins(request.pins, account, MEMBER_LIMIT);
        return leases.isConfirmationExpected(request.arrivalNs + LEASE_WAIT_TIMEOUT_NS)
                ? Request.PARKED
                : Reason.CREDIT_UNAVAILABLE;
    }

    /** Announces the credit that a queued order will claim, so that its slices are refilled while it waits. */
    void announceClaims(Request request, AccountState account, Contract contract) {
        visitAnnouncedClaims(request, account, contract, holder::announceClaim);
    }

    void endAnnouncement(Request request, AccountState account, Contract contract) {
        visitAnnouncedClaims(request, account, contract, holder::endAnnouncement);
    }

    /** Takes {@code cents} if that is possible without waiting. */
    boolean tryAcquireFunds(AccountState account, long cents) {
        return leases.areHeld(account)
                && !isInMarginCall(account.member.index)
                && holder.tryTake(account.member.getFundsSlice(), cents);
    }

    /** Applies the result of the pending claim. Returns {@code NONE} if it was granted, else the reason to reject. */
    Reason completeClaim(Pins pins, ClaimResult result) {
        if (result == ClaimResult.GRANTED) {
            pins.amounts[pins.claimedStage] = pins.claimedAmount;
        }
        if (result != ClaimResult.PENDING) {
            pins.claimedAmount = 0;
        }
        return switch (result) {
            case GRANTED -> Reason.NONE;
            case PENDING -> Request.PARKED;
            case UNAVAILABLE -> Reason.CREDIT_UNAVAILABLE;
            case DENIED -> getDenialReason(pins.claimedStage);
        };
    }

    /** Withdraws the pending claim and releases the pins, if there are any. */
    void abandonClaim(Pins pins, AccountState account) {
        if (pins.claimedAmount > 0) {
            holder.abandonClaim(account.index);
            pins.claimedAmount = 0;
        }
        releasePins(pins, account, MEMBER_LIMIT);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(membersInMarginCall.cardinality());
        for (int member : membersInMarginCall.stream().toArray()) {
            output.writeInt(member);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> membersInMarginCall.set(input.readInt()));
    }

    private Reason waitForLeases(Request request, AccountState account) {
        releasePins(request.pins, account, MEMBER_LIMIT);
        return leases.areExpected(account, request.arrivalNs + LEASE_WAIT_TIMEOUT_NS)
                ? Request.PARKED
                : Reason.CREDIT_UNAVAILABLE;
    }

    private Reason pinResources(Request request, AccountState account, long weightedLots, long cents) {
        Reason outcome = pinCredit(request, account, MEMBER_LIMIT, weightedLots);
        if (outcome == Reason.NONE && account.hasGroup()) {
            outcome = pinCredit(request, account, GROUP_LIMIT, weightedLots);
        }
        if (outcome != Reason.NONE) {
            return outcome;
        }
        return isInMarginCall(account.member.index) ? Reason.MARGIN_CALL : pinCredit(request, account, FUNDS, cents);
    }

    /** Makes the pin of {@code stage} exactly {@code amount}, which a fill or a mark may have changed during a wait. */
    private Reason pinCredit(Request request, AccountState account, int stage, long amount) {
        Pins pins = request.pins;
        Slice slice = getSlice(pins, account, stage);
        long missingAmount = amount - pins.amounts[stage];
        if (missingAmount <= 0) {
            holder.unpinCredit(slice, -missingAmount, pins.epoch);
        } else if (!holder.tryTake(slice, missingAmount, request.arrivalNs)) {
            // Two requests that each kept a part of one resource could both be denied although one of them fits.
            releasePins(pins, account, stage);
            pins.claimedStage = stage;
            pins.claimedAmount = amount;
            return completeClaim(
                    pins,
                    holder.claimCredit(slice, amount, account.index, request.arrivalNs, request.creditDeadlineNs));
        }
        pins.amounts[stage] = amount;
        return Reason.NONE;
    }

    private void releasePins(Pins pins, AccountState account, int firstStage) {
        for (int stage = firstStage; stage < STAGE_COUNT; stage++) {
            if (pins.amounts[stage] > 0) {
                holder.unpinCredit(getSlice(pins, account, stage), pins.amounts[stage], pins.epoch);
                pins.amounts[stage] = 0;
            }
        }
    }

    private void visitAnnouncedClaims(
            Request request, AccountState account, Contract contract, ObjLongConsumer<Slice> visitor) {
        long weightedLots = request.quantity * contract.weight();
        visitor.accept(limits.getMemberSlice(account, contract.product(), request.isBuy), weightedLots);
        if (account.hasGroup()) {
            visitor.accept(limits.getGroupSlice(account, contract.product(), request.isBuy), weightedLots);
        }
        visitor.accept(account.member.getFundsSlice(), request.announcedCents);
    }

    private Slice getSlice(Pins pins, AccountState account, int stage) {
        return switch (stage) {
            case MEMBER_LIMIT -> limits.getMemberSlice(account, pins.product, pins.isLong);
            case GROUP_LIMIT -> limits.getGroupSlice(account, pins.product, pins.isLong);
            default -> account.member.getFundsSlice();
        };
    }

    private static Reason getDenialReason(int stage) {
        return switch (stage) {
            case MEMBER_LIMIT -> Reason.MEMBER_POSITION_LIMIT;
            case GROUP_LIMIT -> Reason.GROUP_POSITION_LIMIT;
            default -> Reason.INSUFFICIENT_FUNDS;
        };
    }
}
