package io.tidemark.escrow.holder;

/** Receives the outcome of each parked claim. It may call back into the {@link Holder}. */
@FunctionalInterface
public interface ClaimListener {
    /** Called from {@code onMessage}, {@code endEntry} and {@code advanceEpoch} only, and never with {@code PENDING}. */
    void onClaimResolved(long claimId, ClaimResult result);
}
