package io.tidemark.escrow.holder;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.RefillTime;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CreditRequestEncoder;
import io.tidemark.protocol.wire.CreditReturnEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Decides when a slice needs a return or a request, and sends it to the shard of its resource. */
final class LedgerChannels {
    /** The request in flight is replaced once the demand has grown by this factor, as at the start of a burst. */
    private static final int DEMAND_GROWTH_FACTOR = 4;

    private final GroupLayout layout;

    private final ParkedClaims parkedClaims;
    private final RefillTime refillTime;
    private final MessageSink sink;
    private final MessageWriter writer;

    /** By shard, the slices whose messages wait until its channel is no longer full. */
    private final List<Set<Slice>> heldBackSlices;

    private final CreditRequestEncoder requestEncoder = new CreditRequestEncoder();
    private final CreditReturnEncoder returnEncoder = new CreditReturnEncoder();

    LedgerChannels(GroupLayout layout, ParkedClaims parkedClaims, RefillTime refillTime, MessageSink sink) {

        this.layout = layout;

        this.parkedClaims = parkedClaims;
        this.refillTime = refillTime;
        this.sink = sink;
        this.writer = new MessageWriter(sink);
        heldBackSlices = Stream.<Set<Slice>>generate(LinkedHashSet::new)
                .limit(layout.shardCount())
                .toList();
    }

    /** Holds the slice's messages back if their channel is full. Its returns then add up to one. */
    boolean tryHoldBack(Slice slice) {
        boolean isFull = sink.isFull(layout.getShardGroup(getShard(slice)));
        if (isFull) {
            holdBack(slice);
        }
        return isFull;
    }

    void holdBack(Slice slice) {
        heldBackSlices.get(getShard(slice)).add(slice);
    }

    /** Passes the held-back slices whose channel has room again to {@code consumer}. */
    void drainHeldBackSlices(Consumer<Slice> consumer) {
        for (int shard = 0; shard < heldBackSlices.size(); shard++) {
            if (!heldBackSlices.get(shard).isEmpty() && !sink.isFull(layout.getShardGroup(shard))) {
                heldBackSlices.get(shard).forEach(consumer);
                heldBackSlices.get(shard).clear();
            }
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                heldBackSlices.stream().flatMap(Set::stream).toList(),
                slice -> output.writeLong(slice.resource));
    }

    void readSnapshot(DataInput input, LongFunction<Slice> slices) throws IOException {
        Snapshots.readEach(input, () -> holdBack(slices.apply(input.readLong())));
    }

    void sendDueReturn(Slice slice, int epoch) {
        slice.enforceAllowance();
        // The ledger decides an engine's request for lots without a sweep of that engine, so a return precedes the
        // request.
        boolean hasContendedReservation = slice.provisional > 0 && !slice.isFunds() && parkedClaims.hasClaims(slice);
        if (slice.returning == 0 && !slice.isReturnDue && (!hasContendedReservation || slice.isProvisionalReported)) {
            return;
        }
        slice.isProvisionalReported = hasContendedReservation || (slice.allowance == 0 && slice.provisional > 0);
        writer.begin(returnEncoder)
                .resource(slice.resource)
                .amount(slice.returning)
                .allowance(slice.allowance)
                .epoch(epoch)
                .allocationNumber(slice.allocationNumber)
                .provisionalAmount(slice.isProvisionalReported ? slice.provisional : 0)
                .uncollectedTotal(slice.uncollectedTotal);
        writer.send(layout.getShardGroup(getShard(slice)), returnEncoder);
        slice.returnedTotal += slice.returning;
        slice.returning = 0;
        slice.isReturnDue = false;
    }

    /** Returns whether a request was sent. */
    boolean sendDueRequest(Slice slice, int epoch, long nowNs) {
        long requiredAmount = parkedClaims.sumWaitingClaims(slice);
        long smallestClaim = parkedClaims.getSmallestAmount(slice);
        boolean hasMissed = smallestClaim != Long.MAX_VALUE;
        if (!hasMissed && !needsEarlyRefill(slice)) {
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
        slice.isReportDue = false;
        slice.reportedDemand = slice.getSteadyDemand(refillTime.getDemandWindow());
        slice.requestedClaim = smallestClaim;
        slice.requestedDemand = totalDemand;
        if (slice.estimate > 0 && slice.allowance > 0) {
            // The factor saves reports. After a miss the bound also falls, because it limits the queue's budget.
            long parkedAmount = requiredAmount - slice.queuedAmount;
            long bound = SaturatingMath.add(SaturatingMath.add(slice.estimate, slice.estimate), parkedAmount);
            slice.reportedEstimate = hasMissed ? bound : Math.max(slice.reportedEstimate, bound);
        }
        long peakClaim = Math.max(slice.peakClaim, hasMissed ? smallestClaim : 0);
        writer.begin(requestEncoder)
                .resource(slice.resource)
                .requestNumber(++slice.requestCount)
                .grantedTotal(slice.grantedTotal)
                .idleAmount(slice.idle)
                .smallestClaim(hasMissed ? smallestClaim : 0)
                .requiredAmount(requiredAmount)
                .expectedDemand(slice.isFunds() ? expectedDemand : peakClaim)
                .steadyDemand(slice.reportedDemand)
                .estimateBound(slice.reportedEstimate)
                .peakClaim(peakClaim)
                .claimAgeNs(hasMissed ? nowNs - parkedClaims.getOldestArrivalNs(slice) : 0)
                .refillTimeNs(refillTime.getMeanNs())
                .epoch(epoch);
        writer.send(layout.getShardGroup(getShard(slice)), requestEncoder);
        return true;
    }

    /** The slices of a limit follow the reports of the engines instead. */
    boolean needsEarlyRefill(Slice slice) {
        boolean isReportDue = (slice.isReportDue || slice.exceedsReportedBound())
                && slice.allowance > 0
                && slice.denialThreshold == Slice.NO_DENIAL;
        return slice.isFunds() && (isReportDue || (slice.idle < slice.refillCeiling && isBelowLowWaterMark(slice)));
    }

    private boolean isBelowLowWaterMark(Slice slice) {
        return slice.idle - slice.queuedAmount
                < Math.max(
                        AllocationPolicy.getLowWaterMark(slice.allowance),
                        slice.getExpectedDemand(refillTime.getDemandWindow()));
    }

    private int getShard(Slice slice) {
        return layout.getOwnerShard(ResourceIds.getOwner(slice.resource));
    }
}
