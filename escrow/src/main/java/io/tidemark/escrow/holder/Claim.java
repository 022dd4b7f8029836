package io.tidemark.escrow.holder;

/** A claim that waits for credit of a slice, or has just been resolved. */
public final class Claim {
    final long id;
    final Slice slice;
    final long amount;
    final long arrivalNs;
    long deadlineNs;
    ClaimResult result = ClaimResult.PENDING;

    Claim(long id, Slice slice, long amount, long arrivalNs, long deadlineNs) {
        this.id = id;
        this.slice = slice;
        this.amount = amount;
        this.arrivalNs = arrivalNs;
        this.deadlineNs = deadlineNs;
    }

    public long getId() {
        return id;
    }

    public ClaimResult getResult() {
        return result;
    }
}
