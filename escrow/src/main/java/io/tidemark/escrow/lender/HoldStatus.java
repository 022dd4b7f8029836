package io.tidemark.escrow.lender;

/** The progress of a withdrawal's hold on a pool. */
public enum HoldStatus {
    /** Some holder has neither answered the recall nor been reclaimed. */
    WAITING,
    /** Every slice is recalled, and the pool holds the amount. */
    COVERED,
    /** The amount is not available anywhere. */
    UNCOVERED
}
