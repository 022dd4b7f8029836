package io.tidemark.escrow;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.CreditRequestEncoder;
import io.tidemark.protocol.wire.CreditReturnEncoder;

/** Decides when a slice needs a return or a request, and sends it to the shard of its resource. */
final class LedgerChannels {
    /** The request in flight is replaced once the demand has grown by this factor, as at the start of a burst. */
    private static final int DEMAND_GROWTH_FACTOR = 4;

    private final GroupLayout layout;
    private final AllocationPolicy policy;
    private final ParkedClaims parkedClaims;
    private final RefillTime refillTime;
    private final MessageWriter writer;
    private final CreditRequestEncoder requestEncoder = new CreditRequestEncoder();
    private final CreditReturnEncoder returnEncoder = new CreditReturnEncoder();

    LedgerChannels(
            GroupLayout layout,
            AllocationPolicy policy,
            ParkedClaims parkedClaims,
            RefillTime refillTime,
            MessageSink sink) {
        this.layout = layout;
        this.policy = policy;
        this.parkedClaims = parkedClaims;
        this.refillTime = refillTime;
        this.writer = new MessageWriter(sink);
    }

    void sendDueReturn(Slice slice, int epoch) {
        slice.enforceAllowance();
        if (slice.returning == 0 && !slice.isReturnDue) {
            return;
        }
        writer.begin(returnEncoder)
                .resource(slice.resource)
                .amount(slice.returning)
                .allowance(slice.allowance)
                .epoch(epoch)
                .allocationNumber(slice.allocationNumber);
        writer.send(getShardGroup(slice), returnEncoder);
        slice.returnedTotal += slice.returning;
        slice.returning = 0;
        slice.isReturnDue = false;
    }

    /** Returns whether a request was sent. */
    boolean sendDueRequest(Slice slice, int epoch, long nowNs) {
        long requiredAmount = parkedClaims.sumWaitingClaims(slice);
        long smallestClaim = parkedClaims.getSmallestAmount(slice);
        boolean hasMissed = smallestClaim != Long.MAX_VALUE;
        boolean needsCredit = hasMissed ? isBelowLowWaterMark(slice, requiredAmount) : needsEarlyRefill(slice);
        if (!needsCredit) {
            return false;
        }
        long expectedDemand = slice.getExpectedDemand(refillTime.getDemandWindow());
        long totalDemand = SaturatingMath.add(requiredAmount, expectedDemand);
        // A smaller claim replaces the request in flight, which may be waiting for an unreachable holder.
        if (slice.requestTimeNs != Slice.NO_REQUEST
                && smallestClaim >= slice.requestedClaim
                && totalDemand / DEMAND_GROWTH_FACTOR <= slice.requestedDemand) {
            return false;
        }
        slice.requestTimeNs = nowNs;
        slice.requestedClaim = smallestClaim;
        slice.requestedDemand = totalDemand;
        long peakClaim = Math.max(slice.peakClaim, hasMissed ? smallestClaim : 0);
        writer.begin(requestEncoder)
                .resource(slice.resource)
                .requestNumber(++slice.requestCount)
                .grantedTotal(slice.grantedTotal)
                .idleAmount(slice.idle)
                .smallestClaim(hasMissed ? smallestClaim : 0)
                .requiredAmount(requiredAmount)
                .expectedDemand(Math.max(expectedDemand, peakClaim))
                .peakClaim(peakClaim)
                .claimAgeNs(hasMissed ? nowNs - parkedClaims.getOldestArrivalNs(slice) : 0)
                .refillTimeNs(refillTime.getMeanNs())
                .epoch(epoch);
        writer.send(getShardGroup(slice), requestEncoder);
        return true;
    }

    boolean needsEarlyRefill(Slice slice) {
        return slice.idle < slice.refillCeiling && isBelowLowWaterMark(slice, slice.queuedAmount);
    }

    private boolean isBelowLowWaterMark(Slice slice, long waitingAmount) {
        long expectedDemand = slice.getExpectedDemand(refillTime.getDemandWindow());
        return slice.idle - waitingAmount < policy.getLowWaterMark(slice.resource, slice.allowance, expectedDemand);
    }

    private int getShardGroup(Slice slice) {
        return layout.getShardGroup(layout.getOwnerShard(ResourceIds.getOwner(slice.resource)));
    }
}
