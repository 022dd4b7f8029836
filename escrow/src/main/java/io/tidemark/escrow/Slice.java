package io.tidemark.escrow;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The part of one resource that one holder alone may spend. The handle stays valid across epochs. */
public final class Slice {
    static final long NO_DENIAL = Long.MAX_VALUE;
    static final long NO_REQUEST = -1;

    /** The peak claim decays by 1/128 with each claim. */
    private static final int PEAK_DECAY_SHIFT = 7;

    /**
     * A busy holder's releases balance its claims on average, so its net demand says little about the next burst. Its trend
     * is at least its gross demand divided by this.
     */
    private static final int GROSS_DEMAND_DIVISOR = 2;

    // The order path touches only the first eleven fields, which the JVM lays out in this order.
    long idle;

    /** An early request needs less idle than this. It falls with each short grant, which bounds their number. */
    long refillCeiling;

    long allowance;

    /** The largest recent claim. */
    long peakClaim;

    /** Claims less releases, never below 0, and halved in each demand window. */
    long netDemand;

    long demandWindow;

    /** Like {@link #netDemand}, without the releases. */
    long grossDemand;

    /** A claim of at least this amount is denied without asking the ledger. */
    long denialThreshold = NO_DENIAL;

    long requestTimeNs = NO_REQUEST;

    /** The sum of the announced claims that are queued behind parked ones. */
    long queuedAmount;

    /** Set once, at the first use. */
    long resource;

    /** Credit that has left {@link #idle} and goes back to the ledger at the end of the entry. */
    long returning;

    /** What is frozen for requests that an engine may still refuse, or reserved for orders that may never arrive. */
    long provisional;

    /** Whether the latest return stated a provisional amount, whose changes the ledger must therefore learn. */
    boolean isProvisionalReported;

    long grantedTotal;
    long returnedTotal;

    /** The smallest parked claim in the request in flight, or {@code Long.MAX_VALUE} for an early refill. */
    long requestedClaim;

    /** The waiting claims plus the forecast in the request in flight. */
    long requestedDemand;

    /** Null unless the latest answer of the ledger showed a shortage. */
    @Nullable
    Shortage shortage;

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

    /** For prefetching: reads the first and the last field of the order path, and returns a meaningless sum. */
    public long loadFields() {
        return idle + demandWindow + resource;
    }

    /** Returns the number of requests sent to the ledger, in all epochs. */
    public long getRequestCount() {
        return requestCount;
    }

    void takeCredit(long amount, long currentWindow) {
        idle -= amount;
        peakClaim = Math.max(amount, peakClaim - (peakClaim >> PEAK_DECAY_SHIFT));
        addDemand(amount, currentWindow);
    }

    void addDemand(long amount, long currentWindow) {
        netDemand = SaturatingMath.add(decayDemand(netDemand, currentWindow), amount);
        grossDemand = SaturatingMath.add(decayDemand(grossDemand, currentWindow), amount);
        demandWindow = currentWindow;
    }

    void subtractDemand(long amount) {
        netDemand = Math.max(0, netDemand - amount);
    }

    private long decayDemand(long demand, long currentWindow) {
        return demand >> Math.min(currentWindow - demandWindow, Long.SIZE - 1);
    }

    /** Returns what the slice needs until a refill can arrive. One large claim is not a trend. */
    long getExpectedDemand(long currentWindow) {
        long demand = decayDemand(Math.max(netDemand, grossDemand / GROSS_DEMAND_DIVISOR), currentWindow);
        long trend = Math.max(0, demand - peakClaim);
        return SaturatingMath.add(SaturatingMath.add(trend, trend), peakClaim);
    }

    /** Returns down to half of the allowance, so that the next releases cause no further message. */
    void enforceAllowance() {
        if (idle > allowance) {
            returnSurplus(allowance / 2);
        }
    }

    /** Lowers the allowance toward {@code target}, but neither it nor the idle amount below {@code demand}. */
    void trimAllowance(long target, long demand) {
        allowance = Math.min(allowance, Math.max(target, demand));
        returnSurplus(Math.max(demand, allowance / 2));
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
        grantedTotal = 0;
        returnedTotal = 0;
        denialThreshold = NO_DENIAL;
        shortage = null;
        requestTimeNs = NO_REQUEST;
        allocationNumber = 0;
        isReturnDue = false;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(resource);
        output.writeLong(idle);
        output.writeLong(refillCeiling);
        output.writeLong(allowance);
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
        boolean hasRareFields = provisional != 0 || isProvisionalReported || returning != 0 || isReturnDue;
        output.writeBoolean(hasRareFields);
        if (hasRareFields) {
            output.writeLong(provisional);
            output.writeBoolean(isProvisionalReported);
            output.writeLong(returning);
            output.writeBoolean(isReturnDue);
        }
    }

    static Slice readSnapshot(DataInput input) throws IOException {
        Slice slice = new Slice();
        slice.resource = input.readLong();
        slice.idle = input.readLong();
        slice.refillCeiling = input.readLong();
        slice.allowance = input.readLong();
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
        slice.shortage = input.readBoolean() ? Shortage.readSnapshot(input) : null;
        slice.allocationNumber = input.readInt();
        slice.requestCount = input.readLong();
        if (input.readBoolean()) {
            slice.provisional = input.readLong();
            slice.isProvisionalReported = input.readBoolean();
            slice.returning = input.readLong();
            slice.isReturnDue = input.readBoolean();
        }
        return slice;
    }
}
