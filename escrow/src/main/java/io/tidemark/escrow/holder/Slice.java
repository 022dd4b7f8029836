package io.tidemark.escrow.holder;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of one resource that one holder alone may spend. The handle stays valid across epochs. */
public final class Slice {
    static final long NO_DENIAL = Long.MAX_VALUE;
    static final long NO_REQUEST = -1;

    /** The peak claim decays by 1/128 with each claim. */
    private static final int PEAK_DECAY_SHIFT = 7;

    /** The part of the gross demand that remains after one demand window, for a mean over about 1 s. */
    private static final double GROSS_DECAY_FACTOR = 0.99;

    /** The powers of {@link #GROSS_DECAY_FACTOR}. Higher ones count as 0. */
    private static final double[] GROSS_DECAY_POWERS = DoubleStream.iterate(1, power -> GROSS_DECAY_FACTOR * power)
            .limit(512)
            .toArray();

    /** The steady demand is the sum of the claims of this many demand windows. */
    private static final int STEADY_WINDOW_COUNT = 10;

    /** By the number of windows since the first claim, the factor from the gross demand to the steady demand. */
    private static final double[] STEADY_FACTORS = IntStream.rangeClosed(0, GROSS_DECAY_POWERS.length)
            .mapToDouble(age -> STEADY_WINDOW_COUNT / ((1 - getGrossDecay(age + 1L)) / (1 - GROSS_DECAY_FACTOR)))
            .toArray();

    /** The forecast of a burst is this multiple of the net demand. */
    private static final int BURST_FACTOR = 4;

    // The JVM lays out fields of one size in this order. A claim or a release of lots touches only the first four.

    /** Set once, at the first use. */
    long resource;

    long idle;
    long allowance;
    long requestTimeNs = NO_REQUEST;

    // A claim or a release of funds also touches the fields up to reportedEstimate.

    /** An early request needs less idle than this. It falls with each short grant, which bounds their number. */
    long refillCeiling;

    /** The largest recent claim. */
    long peakClaim;

    /** Claims less releases, never below 0, and halved in each demand window. */
    long netDemand;

    long demandWindow;

    /** The sum of the claims, with exponential decay. */
    long grossDemand;

    /** The demand window in which {@link #grossDemand} last rose from 0. */
    long firstDemandWindow;

    /** The steady demand in the latest request. */
    long reportedDemand;

    /** A claim of at least this amount is denied if it arrived by {@link #denialRequestTimeNs}. */
    long denialThreshold = NO_DENIAL;

    /** The sum of the announced claims that are queued behind parked ones. */
    long queuedAmount;

    /** The frozen funds of which a sweep may release some, and their bound in the latest request. */
    long estimate;

    long reportedEstimate;

    /** Whether the steady demand has changed so much that the ledger should move the slice's level. */
    boolean isReportDue;

    /** Credit that has left {@link #idle} and goes back to the ledger at the end of the entry. */
    long returning;

    /** What is frozen for requests that an engine may still refuse, or reserved for orders that may never arrive. */
    long provisional;

    /** Whether the latest return stated a provisional amount, whose changes the ledger must therefore learn. */
    boolean isProvisionalReported;

    /** The freeze that the fills of this epoch have not collected. */
    long uncollectedTotal;

    long grantedTotal;
    long returnedTotal;

    /** The smallest parked claim in the request in flight, or {@code Long.MAX_VALUE} for an early refill. */
    long requestedClaim;

    /** The waiting claims plus the forecast in the request in flight. */
    long requestedDemand;

    /** Null unless the latest answer of the ledger showed a shortage. */
    @Nullable
    ClaimBudget shortage;

    /** When the request of the latest denial was sent. */
    long denialRequestTimeNs;

    /** The rate limit of the requests that repeat a denied one is used up until this time. */
    long repeatChargeEndNs;

    int allocationNumber;
    long requestCount;

    boolean isReturnDue;
    boolean isDirty;

    Slice() {}

    public long getResource() {
        return resource;
    }

    public long getIdle() {
        return idle;
    }

    /** Returns the idle amount after a refill, which is expected unless the ledger has reported a shortage. */
    public long getExpectedIdle() {
        return denialThreshold == NO_DENIAL && shortage == null
                ? Math.max(idle, AllocationPolicy.toLevel(allowance))
                : idle;
    }

    /** Returns the amount that is due to the ledger and has not been sent yet. */
    public long getReturning() {
        return returning;
    }

    /** For prefetching: reads each cache line of the order path, and returns a meaningless sum. */
    public long loadFields() {
        return resource + requestTimeNs + (isFunds() ? grossDemand + reportedEstimate : 0);
    }

    /** Returns the number of requests sent to the ledger, in all epochs. */
    public long getRequestCount() {
        return requestCount;
    }

    boolean isFunds() {
        return ResourceIds.isFunds(resource);
    }

    /** Adds a claim of funds to the forecasts. The slices of a limit have none, because they follow the reports of the engines. */
    void recordClaim(long amount, long currentWindow) {
        peakClaim = Math.max(amount, peakClaim - (peakClaim >> PEAK_DECAY_SHIFT));
        addDemand(amount, currentWindow);
    }

    void addDemand(long amount, long currentWindow) {
        if (currentWindow != demandWindow) {
            netDemand = decayNetDemand(currentWindow);
            grossDemand = decayGrossDemand(currentWindow);
            demandWindow = currentWindow;
            isReportDue = AllocationPolicy.isReportDue(getSteadyDemand(currentWindow), reportedDemand, allowance);
        }
        if (grossDemand == 0) {
            firstDemandWindow = currentWindow;
        }
        netDemand = SaturatingMath.add(netDemand, amount);
        grossDemand = SaturatingMath.add(grossDemand, amount);
    }

    void subtractDemand(long amount) {
        netDemand = Math.max(0, netDemand - amount);
    }

    private long decayNetDemand(long currentWindow) {
        return netDemand >> Math.min(currentWindow - demandWindow, Long.SIZE - 1);
    }

    private long decayGrossDemand(long currentWindow) {
        return (long) (grossDemand * getGrossDecay(currentWindow - demandWindow));
    }

    private static double getGrossDecay(long windowCount) {
        return windowCount < GROSS_DECAY_POWERS.length ? GROSS_DECAY_POWERS[(int) windowCount] : 0;
    }

    /** Returns the mean sum of the claims of 100 ms. The mean starts at the first claim, so it is unbiased at the open. */
    long getSteadyDemand(long currentWindow) {
        double factor = STEADY_FACTORS[(int) Math.min(currentWindow - firstDemandWindow, STEADY_FACTORS.length - 1)];
        return (long) (factor * Math.max(0, decayGrossDemand(currentWindow) - peakClaim));
    }

    /** Returns what the slice needs in a burst until a refill can arrive. One large claim is not a trend. */
    long getExpectedDemand(long currentWindow) {
        return MarginMath.multiplySaturated(Math.max(0, decayNetDemand(currentWindow) - peakClaim), BURST_FACTOR);
    }

    /** Returns down to the level, so that the next releases cause no further message. */
    void enforceAllowance() {
        if (idle > allowance) {
            returnSurplus(AllocationPolicy.toLevel(allowance));
        }
    }

    /** Lowers the level to {@code targetLevel}, but the idle amount not below {@code demand}. */
    void trimAllowance(long targetLevel, long demand) {
        returnSurplus(Math.max(targetLevel, demand));
        allowance = Math.min(allowance, AllocationPolicy.toAllowance(Math.max(targetLevel, idle)));
    }

    void returnSurplus(long level) {
        if (idle > level) {
            returning += idle - level;
            idle = level;
            refillCeiling = Math.min(refillCeiling, idle);
        }
    }

    /** Forgets all credit and protocol state, as at the start of an epoch. */
    void reset() {
        idle = 0;
        refillCeiling = 0;
        allowance = 0;
        returning = 0;
        provisional = 0;
        isProvisionalReported = false;
        uncollectedTotal = 0;
        grantedTotal = 0;
        returnedTotal = 0;
        denialThreshold = NO_DENIAL;
        shortage = null;
        requestTimeNs = NO_REQUEST;
        allocationNumber = 0;
        isReturnDue = false;
        reportedDemand = 0;
        reportedEstimate = 0;
    }

    /** Returns whether a sweep could recover more than the ledger assumes. */
    boolean exceedsReportedBound() {
        return estimate > reportedEstimate && estimate - reportedEstimate > allowance - idle;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(resource);
        output.writeLong(idle);
        output.writeLong(refillCeiling);
        output.writeLong(allowance);
        boolean hasProtocolState = hasProtocolState();
        output.writeBoolean(hasProtocolState);
        if (!hasProtocolState) {
            return;
        }
        output.writeLong(peakClaim);
        output.writeLong(netDemand);
        output.writeLong(demandWindow);
        output.writeLong(grossDemand);
        output.writeLong(grantedTotal);
        output.writeLong(returnedTotal);
        output.writeLong(denialThreshold);
        output.writeLong(requestTimeNs);
        output.writeLong(requestedClaim);
        output.writeLong(requestedDemand);
        output.writeLong(queuedAmount);
        output.writeBoolean(shortage != null);
        if (shortage != null) {
            shortage.writeSnapshot(output);
        }
        output.writeInt(allocationNumber);
        output.writeLong(requestCount);
        output.writeLong(firstDemandWindow);
        output.writeLong(reportedDemand);
        output.writeBoolean(isReportDue);
        boolean hasDenial = denialRequestTimeNs != 0 || repeatChargeEndNs != 0;
        output.writeBoolean(hasDenial);
        if (hasDenial) {
            Snapshots.writeLongs(output, denialRequestTimeNs, repeatChargeEndNs);
        }
        boolean hasRareFields = hasRareFields();
        output.writeBoolean(hasRareFields);
        if (hasRareFields) {
            output.writeLong(provisional);
            output.writeBoolean(isProvisionalReported);
            output.writeLong(returning);
            output.writeBoolean(isReturnDue);
            Snapshots.writeLongs(output, uncollectedTotal, estimate, reportedEstimate);
        }
    }

    /** Returns false for most slices of a limit, which no message has named. */
    private boolean hasProtocolState() {
        return isFunds()
                || allocationNumber != 0
                || requestCount != 0
                || grantedTotal != 0
                || returnedTotal != 0
                || denialRequestTimeNs != 0
                || hasRareFields();
    }

    private boolean hasRareFields() {
        return provisional != 0
                || isProvisionalReported
                || returning != 0
                || isReturnDue
                || uncollectedTotal != 0
                || estimate != 0
                || reportedEstimate != 0;
    }

    static Slice readSnapshot(DataInput input) throws IOException {
        Slice slice = new Slice();
        slice.resource = input.readLong();
        slice.idle = input.readLong();
        slice.refillCeiling = input.readLong();
        slice.allowance = input.readLong();
        if (!input.readBoolean()) {
            return slice;
        }
        slice.peakClaim = input.readLong();
        slice.netDemand = input.readLong();
        slice.demandWindow = input.readLong();
        slice.grossDemand = input.readLong();
        slice.grantedTotal = input.readLong();
        slice.returnedTotal = input.readLong();
        slice.denialThreshold = input.readLong();
        slice.requestTimeNs = input.readLong();
        slice.requestedClaim = input.readLong();
        slice.requestedDemand = input.readLong();
        slice.queuedAmount = input.readLong();
        slice.shortage = input.readBoolean() ? ClaimBudget.readSnapshot(input) : null;
        slice.allocationNumber = input.readInt();
        slice.requestCount = input.readLong();
        slice.firstDemandWindow = input.readLong();
        slice.reportedDemand = input.readLong();
        slice.isReportDue = input.readBoolean();
        if (input.readBoolean()) {
            slice.denialRequestTimeNs = input.readLong();
            slice.repeatChargeEndNs = input.readLong();
        }
        if (input.readBoolean()) {
            slice.provisional = input.readLong();
            slice.isProvisionalReported = input.readBoolean();
            slice.returning = input.readLong();
            slice.isReturnDue = input.readBoolean();
            slice.uncollectedTotal = input.readLong();
            slice.estimate = input.readLong();
            slice.reportedEstimate = input.readLong();
        }
        return slice;
    }
}
