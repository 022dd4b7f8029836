package io.tidemark.escrow.holder;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.RefillTime;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.MessageSink;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.DenialDecoder;
import io.tidemark.protocol.wire.Flag;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The basic tier of the escrow: the slices of one gateway or engine. It is part of that group's replicated state, so a
 * return leaves the slice in a committed entry before the ledger can gain it.
 *
 * <p>Claims and releases only change counters. Requests and returns are sent once per entry, for the net effect.
 */
public final class Holder {
    /** Keeps the sum of all queued claims within a {@code long}. */
    private static final long MAX_QUEUED_CLAIM = 1L << 44;

    private final int group;

    /** An engine's requests are not paced, because another member's order may be waiting for the response. */
    private final boolean isEngine;

    private final OpeningAllocation opening;
    private final AllocationPolicy policy;
    private final @Nullable ClaimListener listener;
    private final LedgerChannels ledger;
    private final AllocationDecoder allocationDecoder = new AllocationDecoder();
    private final DenialDecoder denialDecoder = new DenialDecoder();

    private final SliceTable slices = new SliceTable();
    private final Queue<Slice> dirtySlices = new ArrayDeque<>();
    private final ParkedClaims parkedClaims = new ParkedClaims();
    private final RefillTime refillTime = new RefillTime();
    private final DenialPacer denialPacer = new DenialPacer();
    private final Consumer<Slice> dirtyMarker = this::markDirty;
    private LongUnaryOperator deadlineExtender = claimId -> 0;
    private int epoch;
    private long requestCount;

    private long nowNs;

    /** Without a {@code listener}, the owner polls the claims: see {@link #pollResolvedClaim} and {@link #flushSlices}. */
    public Holder(
            int group,
            GroupLayout layout,
            OpeningAllocation opening,
            AllocationPolicy policy,
            MessageSink sink,
            @Nullable ClaimListener listener) {
        this.group = group;
        isEngine = group >= layout.gatewayCount();
        this.opening = opening;
        this.policy = policy;
        this.listener = listener;
        this.ledger = new LedgerChannels(layout, parkedClaims, refillTime, sink);
    }

    /** Allocates {@code count} slices in advance, so that the first use of that many resources allocates nothing. */
    public void preallocateSlices(int count) {
        slices.preallocateSlices(count);
    }

    /** Sets the function that gets the id of a claim that is about to time out. If it returns a later time, the claim waits until then. */
    public void setDeadlineExtender(LongUnaryOperator extender) {
        deadlineExtender = extender;
    }

    public void beginEntry(long nowNs) {
        this.nowNs = nowNs;
        refillTime.advanceDemandWindow(nowNs);
    }

    /** Returns the slice of {@code resource}, deriving its opening amount on first use. */
    public Slice getSlice(long resource) {
        Slice slice = slices.findSlice(resource);
        return slice != null ? slice : createSlice(resource);
    }

    /** Takes {@code amount} if the slice has it idle. */
    public boolean tryTake(Slice slice, long amount) {
        Invariant.check(amount >= 0, "a claim is not negative", amount);
        if (amount > slice.idle) {
            return false;
        }
        slice.idle -= amount;
        if (slice.isFunds()) {
            slice.recordClaim(amount, refillTime.getDemandWindow());
            if (ledger.needsEarlyRefill(slice)) {
                markDirty(slice);
            }
        }
        return true;
    }

    /** Like {@link #tryTake(Slice, long)}, for a request that may have been waiting since {@code arrivalNs}. */
    public boolean tryTake(Slice slice, long amount, long arrivalNs) {
        boolean isTaken = tryTake(slice, amount);
        if (isTaken && arrivalNs < nowNs && slice.shortage != null) {
            slice.shortage.chargeClaim(amount, arrivalNs);
        }
        return isTaken;
    }

    /** Takes {@code amount}, or parks the claim until {@code deadlineNs} while the ledger looks for the credit. */
    public ClaimResult claimCredit(Slice slice, long amount, long claimId, long deadlineNs) {
        return claimCredit(slice, amount, claimId, nowNs, deadlineNs);
    }

    /** Returns whether the latest denial covers {@code amount}, and its request was sent at or after {@code timeNs}. */
    public boolean isDeniedSince(Slice slice, long amount, long timeNs) {
        return amount >= slice.denialThreshold && timeNs <= slice.denialRequestTimeNs;
    }

    /** Like {@link #claimCredit(Slice, long, long, long)}, for a request that has been waiting since {@code arrivalNs}. */
    public ClaimResult claimCredit(Slice slice, long amount, long claimId, long arrivalNs, long deadlineNs) {
        if (tryTake(slice, amount, arrivalNs)) {
            return ClaimResult.GRANTED;
        }

        if (isDenied(slice, amount, arrivalNs)) {
            return ClaimResult.DENIED;
        }
        parkedClaims.addClaim(new Claim(claimId, slice, amount, arrivalNs, deadlineNs));
        markDirty(slice);
        return ClaimResult.PENDING;
    }

    /**
     * Announces a claim that is queued behind a parked one. Without this, a busy account would discover its empty slices
     * one round trip after another. {@link #endAnnouncement} must follow when the claim leaves the queue.
     */
    public void announceClaim(Slice slice, long amount) {
        slice.queuedAmount += Math.min(amount, MAX_QUEUED_CLAIM);
        addExpectedDemand(slice, amount);
    }

    /** Asks for a refill unless the slice covers {@code amount} on top of its recent demand. */
    public void addExpectedDemand(Slice slice, long amount) {
        slice.addDemand(amount, refillTime.getDemandWindow());
        if (SaturatingMath.add(slice.netDemand, slice.queuedAmount) > slice.idle
                && slice.denialThreshold == Slice.NO_DENIAL) {
            slice.refillCeiling = Long.MAX_VALUE;
        }
        if (ledger.needsEarlyRefill(slice)) {
            markDirty(slice);
        }
    }

    public void endAnnouncement(Slice slice, long amount) {
        slice.queuedAmount -= Math.min(amount, MAX_QUEUED_CLAIM);
        // The claim counts as demand again when it is taken.
        slice.subtractDemand(amount);
        slice.grossDemand = Math.max(0, slice.grossDemand - amount);
        Invariant.check(slice.queuedAmount >= 0, "only an announced claim leaves the queue", slice.resource);
    }

    /** Withdraws a pending claim. The listener is not called for it. */
    public void abandonClaim(long claimId) {
        Claim claim = parkedClaims.removeClaim(claimId);
        if (claim != null && claim.result == ClaimResult.GRANTED) {
            unreserveCredit(claim.slice, claim.amount);
        }
    }

    /** Like {@link #releaseCredit}, for credit that an undecided request had taken. */
    public void unreserveCredit(Slice slice, long amount) {
        if (slice.shortage != null) {
            slice.shortage.refundClaim(amount);
        }
        releaseCredit(slice, amount, epoch);
    }

    /**
     * Gives back credit that was taken in {@code creditEpoch}, or adds the lots of a closing fill. Credit of an older
     * epoch is dropped, because the ledger reclaims all of that epoch's unspent credit itself.
     */
    public void releaseCredit(Slice slice, long amount, int creditEpoch) {
        Invariant.check(amount >= 0, "a release is not negative", amount);
        if (creditEpoch != epoch || amount == 0) {
            return;
        }
        if (slice.allowance == 0) {
            // The ledger may be short of a loss or a lower limit, so no later order of this entry may reuse it.
            slice.returning += amount;
            markDirty(slice);
        } else {
            slice.idle = Math.addExact(slice.idle, amount);
            if (slice.idle > slice.allowance
                    || slice.requestTimeNs != Slice.NO_REQUEST
                    || (slice.isFunds() && slice.exceedsReportedBound())) {
                markDirty(slice);
            }
        }
        if (slice.isFunds()) {
            slice.subtractDemand(amount);
            slice.denialThreshold = SaturatingMath.add(slice.denialThreshold, amount);
        }
    }

    /** Like {@link #releaseCredit}, for credit that the ledger is about to collect: it goes back instead of becoming idle. */
    public void returnCredit(Slice slice, long amount, int creditEpoch) {
        Invariant.check(amount >= 0, "a return is not negative", amount);
        if (creditEpoch == epoch && amount > 0) {
            slice.returning += amount;
            slice.denialThreshold = SaturatingMath.add(slice.denialThreshold, amount);
            markDirty(slice);
        }
    }

    /**
     * Adds to the funds that are frozen for requests that an engine may still refuse for a limit, or to an engine's reserved
     * lots. The ledger delays the denial of a claim that their release would cover.
     */
    public void addProvisional(Slice slice, long amount, int creditEpoch) {
        if (creditEpoch == epoch && amount != 0) {
            slice.provisional += amount;
            if (slice.allowance == 0 || slice.isProvisionalReported) {
                slice.isReturnDue = true;
                markDirty(slice);
            }
        }
    }

    /** Sets the frozen funds that are only an upper bound of a need, and become exact in a sweep. The ledger denies no claim that they cover. */
    public void setEstimate(Slice slice, long amount) {
        slice.estimate = amount;
        if (slice.exceedsReportedBound()) {
            markDirty(slice);
        }
    }

    /** Returns whether a claim is parked, or a request that states the idle amount is in flight. */
    public boolean isAwaitingCredit(Slice slice) {
        return slice.requestTimeNs != Slice.NO_REQUEST || parkedClaims.hasClaims(slice);
    }

    /** Makes the next miss ask the ledger, for a caller who knows that credit was freed there, as by a closing fill. */
    public void expireDenial(Slice slice) {
        slice.denialThreshold = Slice.NO_DENIAL;
    }

    /** Applies an {@code Allocation} or a {@code Denial}. */
    public void onMessage(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case AllocationDecoder.TEMPLATE_ID -> onAllocation(Messages.wrapDecoder(allocationDecoder, buffer, offset));
            case DenialDecoder.TEMPLATE_ID -> onDenial(Messages.wrapDecoder(denialDecoder, buffer, offset));
            default -> throw Invariant.createViolation("a holder cannot handle template " + templateId);
        }
        notifyListener();
    }

    /** Resolves the claims that can be, and sends this entry's returns and requests. It is for an owner with a listener. */
    public void endEntry() {
        markDueSlices();
        do {
            flushSlices();
            for (Claim claim = findTimedOutClaim(); claim != null; claim = findTimedOutClaim()) {
                extendClaim(claim, deadlineExtender.applyAsLong(claim.id));
            }
            notifyListener();
        } while (hasDirtySlices());
    }

    /** Starts the end of an entry, by scheduling the returns and requests that have waited for their time. */
    public void markDueSlices() {
        ledger.drainHeldBackSlices(dirtyMarker);
        denialPacer.drainDueSlices(nowNs, dirtyMarker);
    }

    /**
     * Grants the claims that the changed slices cover, and sends their returns and requests. An owner without a listener ends an entry
     * with {@link #markDueSlices}, and then repeats this, {@link #findTimedOutClaim} and {@link #pollResolvedClaim} while {@link #hasDirtySlices}.
     */
    public void flushSlices() {
        for (Slice slice = dirtySlices.poll(); slice != null; slice = dirtySlices.poll()) {
            grantParkedClaims(slice);
            if (!ledger.tryHoldBack(slice)) {
                ledger.sendDueReturn(slice, epoch);
                sendDueRequest(slice);
            }
            slice.isDirty = false;
        }
    }

    public boolean hasDirtySlices() {
        return !dirtySlices.isEmpty();
    }

    /** Returns the next claim whose deadline has passed, for {@link #extendClaim}. Those that the ledger's budget excludes are denied instead. */
    public @Nullable Claim findTimedOutClaim() {
        Claim claim = parkedClaims.findExpiredClaim(nowNs);
        while (claim != null && isBeyondShortageBudget(claim.slice, claim.amount, claim.arrivalNs)) {
            parkedClaims.resolveClaim(claim, ClaimResult.DENIED);
            claim = parkedClaims.findExpiredClaim(nowNs);
        }
        return claim;
    }

    /** Lets a timed-out claim wait until {@code deadlineNs}, or fails it if that has passed too. */
    public void extendClaim(Claim claim, long deadlineNs) {
        if (deadlineNs > nowNs) {
            parkedClaims.postponeClaim(claim, deadlineNs);
        } else {
            parkedClaims.resolveClaim(claim, ClaimResult.UNAVAILABLE);
        }
    }

    /** Returns the next claim with a result, or null. An owner without a listener polls all of them after {@link #onMessage} and {@link #advanceEpoch}. */
    public @Nullable Claim pollResolvedClaim() {
        return parkedClaims.pollResolvedClaim();
    }

    /**
     * Learns the refill time from the response to another message that was sent to the ledger at {@code sendTimeNs}, so
     * that it is known before the first miss. A response that an outage has delayed is ignored.
     */
    public void recordLedgerRoundTrip(long sendTimeNs) {
        if (nowNs - sendTimeNs < RefillTime.MAX_SAMPLE_NS) {
            refillTime.addSample(nowNs - sendTimeNs);
        }
    }

    public long getParkTimeoutNs() {
        return refillTime.extendTimeoutNs(policy.parkTimeoutNs());
    }

    /** Returns the deadline of a claim that starts to wait now. */
    public long getParkDeadlineNs() {
        return nowNs + getParkTimeoutNs();
    }

    public long getNextDeadlineNs() {
        return Math.min(parkedClaims.getNextDeadlineNs(), denialPacer.getNextDeadlineNs());
    }

    /** Moves to {@code newEpoch} if it is later: drops all idle credit and fails the pending claims. */
    public void advanceEpoch(int newEpoch) {
        if (newEpoch > epoch) {
            epoch = newEpoch;
            getSlices().forEach(Slice::reset);
            failClaims();
            notifyListener();
        }
    }

    /** Returns the log time of the current entry. */
    public long getTimeNs() {
        return nowNs;
    }

    public int getEpoch() {
        return epoch;
    }

    /** Returns the idle amount of {@code resource} without changing any state. */
    public long getIdle(long resource) {
        Slice slice = slices.findSlice(resource);
        return slice != null ? slice.idle : getOpeningAmount(resource);
    }

    /** Returns the slices that have been used, in order of first use. */
    public List<Slice> getSlices() {
        return slices.getSlices();
    }

    /** Returns the number of requests sent to the ledger, counting each resource separately. */
    public long getRequestCount() {
        return requestCount;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(epoch);
        output.writeLong(requestCount);
        refillTime.writeSnapshot(output);
        slices.writeSnapshot(output);
        parkedClaims.writeSnapshot(output);
        ledger.writeSnapshot(output);
        denialPacer.writeSnapshot(output);
        Invariant.check(dirtySlices.isEmpty(), "endEntry follows the last claim or release of an entry");
    }

    public void readSnapshot(DataInput input) throws IOException {
        epoch = input.readInt();
        requestCount = input.readLong();
        refillTime.readSnapshot(input);
        slices.readSnapshot(input);
        parkedClaims.readSnapshot(input, this::getSlice);
        ledger.readSnapshot(input, this::getSlice);
        denialPacer.readSnapshot(input, this::getSlice);
    }

    private void notifyListener() {
        if (listener != null) {
            for (Claim claim = pollResolvedClaim(); claim != null; claim = pollResolvedClaim()) {
                listener.onClaimResolved(claim.id, claim.result);
            }
        }
    }

    private void sendDueRequest(Slice slice) {
        boolean repeatsDenial = slice.denialThreshold != Slice.NO_DENIAL
                && parkedClaims.hasClaims(slice)
                && parkedClaims.getSmallestAmount(slice) >= slice.denialThreshold;
        if ((!repeatsDenial || tryRepeatRequest(slice)) && ledger.sendDueRequest(slice, epoch, nowNs)) {
            requestCount++;
        }
    }

    /** Returns whether the slice may repeat a denied request now. Its claims get a whole timeout from the time of that request. */
    private boolean tryRepeatRequest(Slice slice) {
        if (slice.requestTimeNs != Slice.NO_REQUEST) {
            return false;
        }
        long deadlineNs = Math.max(nowNs, DenialPacer.getNextRequestNs(slice)) + getParkTimeoutNs();
        for (Claim claim : parkedClaims.listClaims(slice)) {
            if (claim.deadlineNs < deadlineNs) {
                parkedClaims.postponeClaim(claim, deadlineNs);
            }
        }
        return isEngine || denialPacer.tryChargeRequest(slice, nowNs);
    }

    private void onAllocation(AllocationDecoder allocation) {
        if (allocation.epoch() != epoch) {
            return;
        }
        Slice slice = getSlice(allocation.resource());
        slice.allocationNumber++;
        slice.denialThreshold = Slice.NO_DENIAL;
        slice.isReturnDue |= allocation.requiresReturn() == Flag.TRUE;
        slice.allowance = allocation.allowance();
        slice.reportedEstimate = slice.allowance == 0 ? 0 : slice.reportedEstimate;
        if (allocation.trimTarget() > 0) {
            long expectedDemand = slice.getExpectedDemand(refillTime.getDemandWindow());
            slice.trimAllowance(
                    allocation.trimTarget(), SaturatingMath.add(parkedClaims.sumWaitingClaims(slice), expectedDemand));
        }
        if (allocation.recallAmount() > 0) {
            slice.returnSurplus(Math.max(0, slice.idle - allocation.recallAmount()));
        }
        slice.enforceAllowance();
        slice.idle = Math.addExact(slice.idle, allocation.amount());
        slice.grantedTotal += allocation.amount();
        if (slice.requestTimeNs != Slice.NO_REQUEST && allocation.requestNumber() == slice.requestCount) {
            updateShortage(slice, allocation);
            refillTime.addSample(nowNs - slice.requestTimeNs - allocation.requestAgeNs());
            slice.requestTimeNs = Slice.NO_REQUEST;
        }
        grantParkedClaims(slice);
        denyParkedClaims(slice);
        slice.refillCeiling = slice.idle - slice.idle / 4;
        markDirty(slice);
    }

    private void updateShortage(Slice slice, AllocationDecoder response) {
        long localAmount = slice.idle + slice.returning + slice.returnedTotal - response.returnedTotal();
        long budget = SaturatingMath.add(response.availableElsewhere(), localAmount);
        long oldestArrivalNs = parkedClaims.getOldestArrivalNs(slice);
        if (!slice.isFunds() || oldestArrivalNs == Long.MAX_VALUE || budget >= parkedClaims.sumWaitingClaims(slice)) {
            slice.shortage = null;
        } else {
            slice.shortage = Objects.requireNonNullElseGet(slice.shortage, ClaimBudget::new);
            slice.shortage.offerBudget(budget, slice.requestTimeNs, oldestArrivalNs);
        }
    }

    private void onDenial(DenialDecoder denial) {
        if (denial.epoch() != epoch) {
            return;
        }
        Slice slice = getSlice(denial.resource());
        boolean isFunds = slice.isFunds();
        if (isFunds && denial.requestNumber() > 0 && denial.requestNumber() != slice.requestCount) {
            // The shard responds to the later request too.
            return;
        }
        long unseenReturns = slice.returnedTotal - denial.returnedTotal() + slice.returning;
        slice.denialThreshold = SaturatingMath.add(denial.threshold(), unseenReturns);
        // The response to an early request would revoke the denial, and the next claim would ask again.
        slice.refillCeiling = 0;
        slice.denialRequestTimeNs = isFunds ? slice.requestTimeNs : nowNs;
        slice.requestTimeNs = Slice.NO_REQUEST;
        grantParkedClaims(slice);
        if (isFunds) {
            denyParkedClaims(slice);
        } else {
            // The denial of a limit leaves out this slice. It is not remembered, because a gateway can free lots and
            // forward an order that needs them before a revocation would arrive.
            slice.denialThreshold = SaturatingMath.add(slice.denialThreshold, slice.idle);
            denyParkedClaims(slice);
            expireDenial(slice);
        }
        markDirty(slice);
    }

    private void denyParkedClaims(Slice slice) {
        List<Claim> claims = parkedClaims.listClaims(slice);
        for (int index = 0; index < claims.size(); index++) {
            if (isDenied(slice, claims.get(index).amount, claims.get(index).arrivalNs)) {
                parkedClaims.resolveClaim(claims.get(index), ClaimResult.DENIED);
            }
        }
    }

    private void failClaims() {
        for (Claim claim = parkedClaims.findExpiredClaim(Long.MAX_VALUE);
                claim != null;
                claim = parkedClaims.findExpiredClaim(Long.MAX_VALUE)) {
            boolean isDenied = isBeyondShortageBudget(claim.slice, claim.amount, claim.arrivalNs);
            parkedClaims.resolveClaim(claim, isDenied ? ClaimResult.DENIED : ClaimResult.UNAVAILABLE);
        }
    }

    /** A cancel or a close at another holder may have freed the amount of a claim that is newer than the denial. */
    private boolean isDenied(Slice slice, long amount, long arrivalNs) {
        return isDeniedSince(slice, amount, arrivalNs)
                || (isBeyondShortageBudget(slice, amount, arrivalNs) && refillTime.isOverdue(nowNs - arrivalNs));
    }

    /** The budget assumes that the other queues get their parts, so it proves nothing while the ledger does not answer. */
    private boolean isBeyondShortageBudget(Slice slice, long amount, long arrivalNs) {
        return slice.shortage != null
                && slice.shortage.excludesClaim(amount, arrivalNs)
                && (slice.requestTimeNs == Slice.NO_REQUEST
                        || nowNs - slice.requestTimeNs < getParkTimeoutNs() * 3 / 4);
    }

    private void grantParkedClaims(Slice slice) {
        List<Claim> claims = parkedClaims.listClaims(slice);
        for (int index = 0; index < claims.size(); index++) {
            if (tryTake(slice, claims.get(index).amount, claims.get(index).arrivalNs)) {
                parkedClaims.resolveClaim(claims.get(index), ClaimResult.GRANTED);
            }
        }
    }

    private void markDirty(Slice slice) {
        if (!slice.isDirty) {
            slice.isDirty = true;
            dirtySlices.add(slice);
        }
    }

    private Slice createSlice(long resource) {
        Slice slice = slices.createSlice(resource);
        slice.idle = getOpeningAmount(resource);
        slice.allowance = opening.getAllowance(resource, slice.idle);
        slice.refillCeiling = slice.idle - slice.idle / 8;
        return slice;
    }

    private long getOpeningAmount(long resource) {
        return epoch == 0 ? opening.getSlice(resource, group) : 0;
    }
}
