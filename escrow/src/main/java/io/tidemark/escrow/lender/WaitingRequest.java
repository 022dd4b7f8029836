package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.RefillTime;
import io.tidemark.protocol.wire.CreditRequestDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/**
 * A holder's latest {@code CreditRequest} for one resource. What the pool cannot cover stays on back order after the
 * answer, so returned credit is passed on without another round trip.
 */
final class WaitingRequest {
    private static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    final Loan loan;
    final long arrivalTimeNs;

    // The fields of the message.
    final long requestNumber;
    private final long grantedTotal;
    final long idleAmount;
    final long smallestClaim;
    final long requiredAmount;
    final long expectedDemand;
    final long peakClaim;
    private final long claimAgeNs;
    private final long refillTimeNs;

    boolean isAnswered;
    boolean isDenialDeferred;

    /** What the current entry grants. It is 0 between entries. */
    long plannedGrant;

    WaitingRequest(Loan loan, CreditRequestDecoder message, long nowNs) {
        this.loan = loan;
        arrivalTimeNs = nowNs;
        requestNumber = message.requestNumber();
        grantedTotal = message.grantedTotal();
        idleAmount = message.idleAmount();
        smallestClaim = message.smallestClaim();
        requiredAmount = message.requiredAmount();
        expectedDemand = message.expectedDemand();
        peakClaim = message.peakClaim();
        claimAgeNs = message.claimAgeNs();
        refillTimeNs = message.refillTimeNs();
    }

    WaitingRequest(Loan loan, DataInput snapshot) throws IOException {
        this.loan = loan;
        arrivalTimeNs = snapshot.readLong();
        requestNumber = snapshot.readLong();
        grantedTotal = snapshot.readLong();
        idleAmount = snapshot.readLong();
        smallestClaim = snapshot.readLong();
        requiredAmount = snapshot.readLong();
        expectedDemand = snapshot.readLong();
        peakClaim = snapshot.readLong();
        claimAgeNs = snapshot.readLong();
        refillTimeNs = snapshot.readLong();
        isAnswered = snapshot.readBoolean();
        isDenialDeferred = snapshot.readBoolean();
    }

    /** Returns the sum of the grants that the holder had not received when it asked. */
    long getGrantedAmount() {
        return loan.grantedTotal - grantedTotal + plannedGrant;
    }

    /** Returns whether the holder has parked claims, and no grant has covered even the smallest. */
    boolean isBlocked() {
        return getGrantedAmount() < smallestClaim;
    }

    /**
     * Returns what the holder's waiting claims still lack. The remainder that was too small for a parked claim does not
     * count, because a sweep may have taken it.
     */
    long getBacklog() {
        return Math.max(0, requiredAmount - getGrantedAmount() - (smallestClaim > 0 ? 0 : idleAmount));
    }

    /** Returns what the holder has left after its waiting claims, unless it has used more since it asked. */
    long getProjectedIdle() {
        return Math.max(0, idleAmount + getGrantedAmount() - requiredAmount);
    }

    long getUnmetForecast() {
        return Math.max(0, expectedDemand - getProjectedIdle());
    }

    /** Returns the time at which the request will have waited here for {@code count} of its holder's round trips. */
    long getTimeAfterRoundTripsNs(int count) {
        return arrivalTimeNs + count * getRoundTripNs();
    }

    /** Is bounded, because an outage raises the holder's measurement, and must not delay the sweeps after it. */
    long getRoundTripNs() {
        return Math.min(refillTimeNs, AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS);
    }

    /** Returns a time at which the claims behind the request have expired, so that it no longer keeps the pool swept. */
    long getDeadlineNs() {
        return arrivalTimeNs + Math.max(MIN_TIMEOUT_NS, RefillTime.ROUND_TRIPS_PER_DECISION * refillTimeNs);
    }

    /** Returns when the oldest parked claim arrived, on the shard's clock and late by the delay of the message. */
    long getClaimTimeNs() {
        return arrivalTimeNs - claimAgeNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(arrivalTimeNs);
        output.writeLong(requestNumber);
        output.writeLong(grantedTotal);
        output.writeLong(idleAmount);
        output.writeLong(smallestClaim);
        output.writeLong(requiredAmount);
        output.writeLong(expectedDemand);
        output.writeLong(peakClaim);
        output.writeLong(claimAgeNs);
        output.writeLong(refillTimeNs);
        output.writeBoolean(isAnswered);
        output.writeBoolean(isDenialDeferred);
    }
}
