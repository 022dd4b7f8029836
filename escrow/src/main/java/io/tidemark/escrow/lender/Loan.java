package io.tidemark.escrow.lender;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.SaturatingMath;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The ledger's record of one slice: what one epoch of one holder has of one resource. */
final class Loan {
    static final long NO_DENIAL = 0;

    /** How long a holder is exempt from trims after a trim that its demand prevented. */
    private static final long BUSY_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** A holder that owes a return for this long is regarded as unreachable. */
    static final long RETURN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long[] NO_TOTALS = {};

    final int holder;
    final int epoch;

    /**
     * Idle, frozen or in transit. It is negative while a return or an opening fill has overtaken, on another channel, the
     * closing fill that freed its lots.
     */
    long outstanding;

    long allowance;

    /** The most that can be idle at the holder. It exceeds the allowance until the holder has answered a cut. */
    long idleLimit;

    private long busyUntilNs;
    long grantedTotal;
    long returnedTotal;
    long denialThreshold = NO_DENIAL;
    long allocationNumber;

    /** The latest allocation that requires a return, or 0 once the holder has answered it. */
    private long lastCutNumber;

    /** Since when the holder has owed a return and sent none. */
    private long returnDueSinceNs;

    /** The allocation that the holder must answer before a withdrawal or a new limit is acknowledged, or 0. */
    long awaitedNumber;

    boolean isFenced;

    /** The holder's {@code Slice.provisional} amount, as of its latest return. */
    long provisional;

    /** The part of a gateway's close reserves that the ledger collects with the margin. It is not {@link #outstanding}. */
    long withheldCredit;

    /** By engine, what a gateway had frozen for the filled lots. Omitted engines have 0. */
    long[] freezeTotals = NO_TOTALS;

    /** The holder's {@code Slice.reportedEstimate}, until it has answered a sweep. */
    long estimateBound;

    /** For a position limit: a gateway's weight among the gateways, or an engine's reserve in weighted lots. */
    long share;

    /** For funds: the steady demand in the latest request. */
    long demand;

    Loan(int holder, int epoch) {
        this.holder = holder;
        this.epoch = epoch;
    }

    void addFilledFreeze(int engine, long amount) {
        if (engine >= freezeTotals.length) {
            freezeTotals = Arrays.copyOf(freezeTotals, engine + 1);
        }
        freezeTotals[engine] += amount;
    }

    /** Returns the estimate of the idle amount. */
    long getLevel() {
        return Math.min(outstanding, AllocationPolicy.toLevel(allowance));
    }

    /** Returns the most that a sweep or a reclaim can recover. A fence frees the frozen part too. */
    long getRecoverable() {
        long lentAmount = isFenced ? outstanding : Math.min(outstanding, SaturatingMath.add(idleLimit, estimateBound));
        return Math.max(0, lentAmount) + (isFenced || idleLimit > 0 ? Math.max(0, withheldCredit) : 0);
    }

    boolean isCutUnanswered() {
        return idleLimit > allowance;
    }

    boolean isReturnDue() {
        return lastCutNumber != 0;
    }

    boolean isUnreachable(long nowNs) {
        return isFenced || (isReturnDue() && nowNs - returnDueSinceNs >= RETURN_TIMEOUT_NS);
    }

    boolean canBeTrimmed(long nowNs) {
        return nowNs >= busyUntilNs && !isReturnDue();
    }

    /** Returns whether the holder must answer this allocation with a return. */
    boolean recordAllocation(long amount, long newAllowance, boolean isTrim, long nowNs) {
        allocationNumber++;
        grantedTotal += amount;
        // The holder uses what it can of a grant above its allowance at once. The rest counts as available until it
        // answers.
        boolean isExactGrant = amount > newAllowance;
        boolean requiresReturn =
                isTrim || isExactGrant || newAllowance < allowance || allocationNumber == awaitedNumber;
        if (requiresReturn) {
            returnDueSinceNs = isReturnDue() ? returnDueSinceNs : nowNs;
            lastCutNumber = allocationNumber;
        }
        allowance = newAllowance;
        idleLimit = isExactGrant ? SaturatingMath.add(idleLimit, amount) : Math.max(idleLimit, allowance);
        return requiresReturn;
    }

    /** Applies a return that the holder sent with {@code keptAllowance} in force, after {@code seenCount} allocations modulo 2^32. */
    void recordReturn(long amount, long keptAllowance, int seenCount, long nowNs) {
        long seenNumber = allocationNumber - ((int) allocationNumber - seenCount);
        returnedTotal += amount;
        estimateBound = keptAllowance == 0 ? 0 : estimateBound;
        if (seenNumber >= awaitedNumber) {
            awaitedNumber = 0;
        }
        if (seenNumber < lastCutNumber) {
            returnDueSinceNs = nowNs;
            return;
        }
        if (isReturnDue() && keptAllowance >= allowance) {
            busyUntilNs = nowNs + BUSY_DURATION_NS;
        }
        // An allocation that crossed this return has set the holder's allowance again.
        if (seenNumber == allocationNumber) {
            allowance = Math.min(allowance, keptAllowance);
        }
        lastCutNumber = 0;
        idleLimit = allowance;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeShort(holder);
        output.writeInt(epoch);
        output.writeLong(outstanding);
        output.writeLong(allowance);
        output.writeLong(share);
        boolean hasProtocolState = allocationNumber > 0
                || returnedTotal != 0
                || denialThreshold != NO_DENIAL
                || isFenced
                || provisional != 0
                || withheldCredit != 0
                || estimateBound != 0
                || freezeTotals.length > 0
                || demand != 0;
        output.writeBoolean(hasProtocolState);
        if (hasProtocolState) {
            output.writeLong(idleLimit);
            output.writeLong(busyUntilNs);
            output.writeLong(grantedTotal);
            output.writeLong(returnedTotal);
            output.writeLong(denialThreshold);
            output.writeLong(allocationNumber);
            output.writeLong(lastCutNumber);
            output.writeLong(returnDueSinceNs);
            output.writeLong(awaitedNumber);
            output.writeBoolean(isFenced);
            output.writeLong(provisional);
            output.writeLong(demand);
            Snapshots.writeLongs(output, withheldCredit, estimateBound);
            output.writeShort(freezeTotals.length);
            Snapshots.writeLongs(output, freezeTotals);
        }
    }

    static Loan readSnapshot(DataInput input) throws IOException {
        Loan loan = new Loan(input.readUnsignedShort(), input.readInt());
        loan.outstanding = input.readLong();
        loan.allowance = input.readLong();
        loan.share = input.readLong();
        loan.idleLimit = loan.allowance;
        if (input.readBoolean()) {
            loan.idleLimit = input.readLong();
            loan.busyUntilNs = input.readLong();
            loan.grantedTotal = input.readLong();
            loan.returnedTotal = input.readLong();
            loan.denialThreshold = input.readLong();
            loan.allocationNumber = input.readLong();
            loan.lastCutNumber = input.readLong();
            loan.returnDueSinceNs = input.readLong();
            loan.awaitedNumber = input.readLong();
            loan.isFenced = input.readBoolean();
            loan.provisional = input.readLong();
            loan.demand = input.readLong();
            loan.withheldCredit = input.readLong();
            loan.estimateBound = input.readLong();
            loan.freezeTotals = new long[input.readUnsignedShort()];
            Snapshots.readLongs(input, loan.freezeTotals);
        }
        return loan;
    }
}
