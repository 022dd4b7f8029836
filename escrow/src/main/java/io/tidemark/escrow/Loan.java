package io.tidemark.escrow;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The ledger's record of one slice: what one epoch of one holder has of one resource. */
final class Loan {
    static final long NO_DENIAL = 0;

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

    long busyUntilNs;
    long returnedTotal;
    long denialThreshold = NO_DENIAL;
    int allocationNumber;

    /** The latest allocation that required a return. */
    int lastCutNumber;

    /** The allocation that the holder must answer before a withdrawal or a new limit is acknowledged, or 0. */
    int awaitedNumber;

    boolean isFenced;

    Loan(int holder, int epoch) {
        this.holder = holder;
        this.epoch = epoch;
    }

    /** Returns the most that a sweep or a reclaim can recover. A fence frees the frozen part too. */
    long getRecoverable() {
        return Math.max(0, isFenced ? outstanding : Math.min(outstanding, idleLimit));
    }

    boolean isCutUnanswered() {
        return idleLimit > allowance;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeShort(holder);
        output.writeInt(epoch);
        output.writeLong(outstanding);
        output.writeLong(allowance);
        boolean hasProtocolState =
                allocationNumber > 0 || returnedTotal != 0 || denialThreshold != NO_DENIAL || isFenced;
        output.writeBoolean(hasProtocolState);
        if (hasProtocolState) {
            output.writeLong(idleLimit);
            output.writeLong(busyUntilNs);
            output.writeLong(returnedTotal);
            output.writeLong(denialThreshold);
            output.writeInt(allocationNumber);
            output.writeInt(lastCutNumber);
            output.writeInt(awaitedNumber);
            output.writeBoolean(isFenced);
        }
    }

    static Loan readSnapshot(DataInput input) throws IOException {
        Loan loan = new Loan(input.readUnsignedShort(), input.readInt());
        loan.outstanding = input.readLong();
        loan.allowance = input.readLong();
        loan.idleLimit = loan.allowance;
        if (input.readBoolean()) {
            loan.idleLimit = input.readLong();
            loan.busyUntilNs = input.readLong();
            loan.returnedTotal = input.readLong();
            loan.denialThreshold = input.readLong();
            loan.allocationNumber = input.readInt();
            loan.lastCutNumber = input.readInt();
            loan.awaitedNumber = input.readInt();
            loan.isFenced = input.readBoolean();
        }
        return loan;
    }
}
