package io.tidemark.escrow.holder;

/** The outcome of a claim on a slice. */
public enum ClaimResult {
    /** The amount is taken from the slice. The claimant spends or releases it. */
    GRANTED,
    /** The claim is parked, and the {@link ClaimListener} receives its outcome. */
    PENDING,
    /** The ledger has proved that the amount is not available anywhere. */
    DENIED,
    /** The amount may exist, but did not arrive before the deadline or the end of the epoch. */
    UNAVAILABLE
}
