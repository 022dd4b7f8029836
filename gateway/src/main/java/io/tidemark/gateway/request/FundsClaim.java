package io.tidemark.gateway.request;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** The progress of one request toward the funds that its slice lacks. A request that the slice covers leaves it unused. */
public final class FundsClaim {
    public static final long NOT_ANNOUNCED = -1;

    /** The {@link #deadlineNs} of a request that is evaluated ahead of its account's queue, and so must not claim funds. */
    public static final long NO_WAIT = -1;

    /** The log time until which the next claim may wait. */
    public long deadlineNs;

    /** The cents announced to the holder while the request is queued, or {@link #NOT_ANNOUNCED}. */
    public long announcedCents = NOT_ANNOUNCED;

    /** The amount that the holder is waiting for, or 0. */
    public long pendingCents;

    /** What the holder has granted. It is 0 between entries. */
    public long grantedCents;

    /** The smallest amount that was refused. A request that needs less tries again. */
    public long deniedCents;

    /** While the request waits for a smaller claim, a permit or a conversion, the reason for which its funds were refused. Otherwise {@code NONE}. */
    public Reason denial = Reason.NONE;

    /** The log time until which an unfunded close waits for its permit, or 0 before it has asked. */
    public long permitDeadlineNs;

    public boolean hasWaitedForLedger;

    public boolean canWait() {
        return deadlineNs != NO_WAIT;
    }

    /** A decided request has no announced, pending or granted cents. */
    void reset() {
        hasWaitedForLedger = false;
        denial = Reason.NONE;
        deniedCents = 0;
        permitDeadlineNs = 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(announcedCents);
        output.writeBoolean(hasWaitedForLedger);
        output.writeShort(denial.value());
        Snapshots.writeLongs(output, pendingCents, deniedCents, permitDeadlineNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        announcedCents = input.readLong();
        hasWaitedForLedger = input.readBoolean();
        denial = Reason.get(input.readShort());
        pendingCents = input.readLong();
        deniedCents = input.readLong();
        permitDeadlineNs = input.readLong();
    }
}
