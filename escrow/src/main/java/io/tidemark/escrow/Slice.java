package io.tidemark.escrow;

import io.tidemark.margin.MarginMath;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The part of one resource that one holder alone may spend. The handle stays valid across epochs. */
public final class Slice {
    static final long NO_DENIAL = Long.MAX_VALUE;
    static final long NO_REQUEST = -1;
    static final long NO_SHORTAGE = -1;

    // The order path touches only the first eight fields, which the JVM lays out in this order.
    long idle;

    /** An early request needs less idle than this. It falls with each short grant, which bounds their number. */
    long refillCeiling;

    long allowance;

    /** The largest recent claim. */
    long peakClaim;

    /** Claims less releases, never below 0, and halved in each demand window. */
    long netDemand;

    long demandWindow;

    /** A claim of at least this amount is denied without asking the ledger. */
    long denialThreshold = NO_DENIAL;

    long requestTimeNs = NO_REQUEST;

    /** Set once, at the first use. */
    long resource;

    /** Credit that has left {@link #idle} and goes back to the ledger at the end of the entry. */
    long returning;

    long returnedTotal;

    /** The smallest parked claim in the request in flight, or {@code Long.MAX_VALUE} for an early refill. */
    long requestedClaim;

    /** The sum of the announced claims that are queued behind parked ones. */
    long queuedAmount;

    /** The claims that arrived up to this time need more than exists. */
    long shortageTimeNs = NO_SHORTAGE;

    /** What existed anywhere at {@link #shortageTimeNs}, less what those claims have taken since. */
    long shortageBound;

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
        return idle + requestTimeNs;
    }

    /** Returns the number of requests sent to the ledger, in all epochs. */
    public long getRequestCount() {
        return requestCount;
    }

    void takeCredit(long amount, long currentWindow) {
        idle -= amount;
        peakClaim = Math.max(amount, peakClaim - (peakClaim >> 4));
        addDemand(amount, currentWindow);
    }

    void addDemand(long amount, long currentWindow) {
        netDemand = SaturatingMath.add(getNetDemand(currentWindow), amount);
        demandWindow = currentWindow;
    }

    long getNetDemand(long currentWindow) {
        return netDemand >> Math.min(currentWindow - demandWindow, Long.SIZE - 1);
    }

    /** Returns what the slice needs during {@code windowCount} demand windows. One large claim is not a trend. */
    long getExpectedDemand(long currentWindow, int windowCount) {
        long trend = Math.max(0, getNetDemand(currentWindow) - peakClaim);
        return SaturatingMath.add(MarginMath.multiplySaturated(trend, windowCount), peakClaim);
    }

    /** Returns whether the claims ahead of this one have taken the credit that existed after it arrived. */
    boolean exceedsShortageBound(long amount, long arrivalNs) {
        return arrivalNs <= shortageTimeNs && amount > shortageBound;
    }

    /** Returns down to half of the allowance, so that the next releases cause no further message. */
    void enforceAllowance() {
        if (idle > allowance) {
            returning += idle - allowance / 2;
            idle = allowance / 2;
            refillCeiling = Math.min(refillCeiling, idle);
        }
    }

    /** Forgets all credit and protocol state, as at the start of an epoch. */
    void reset() {
        idle = 0;
        refillCeiling = 0;
        allowance = 0;
        returning = 0;
        returnedTotal = 0;
        denialThreshold = NO_DENIAL;
        shortageTimeNs = NO_SHORTAGE;
        requestTimeNs = NO_REQUEST;
        allocationNumber = 0;
        isReturnDue = false;
    }

    /** Omits the fields that are always clear between entries. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(resource);
        output.writeLong(idle);
        output.writeLong(refillCeiling);
        output.writeLong(allowance);
        output.writeLong(peakClaim);
        output.writeLong(netDemand);
        output.writeLong(demandWindow);
        output.writeLong(returnedTotal);
        output.writeLong(denialThreshold);
        output.writeLong(requestTimeNs);
        output.writeLong(requestedClaim);
        output.writeLong(queuedAmount);
        output.writeLong(shortageTimeNs);
        output.writeLong(shortageBound);
        output.writeInt(allocationNumber);
        output.writeLong(requestCount);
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
        slice.returnedTotal = input.readLong();
        slice.denialThreshold = input.readLong();
        slice.requestTimeNs = input.readLong();
        slice.requestedClaim = input.readLong();
        slice.queuedAmount = input.readLong();
        slice.shortageTimeNs = input.readLong();
        slice.shortageBound = input.readLong();
        slice.allocationNumber = input.readInt();
        slice.requestCount = input.readLong();
        return slice;
    }
}
