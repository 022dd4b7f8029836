package io.tidemark.ledger.state;

/** A shard's stored metrics. The lower-case name is the metric name. */
public enum LedgerCounter {
    FILL_REPORTS_TOTAL,
    CREDIT_REQUESTS_TOTAL,
    CREDIT_RETURNS_TOTAL,
    DEPOSITS_TOTAL,
    WITHDRAWALS_TOTAL,
    REJECTED_TRANSFERS_TOTAL,
    CORRECTION_PASSES_TOTAL,
    RECOMPUTED_ACCOUNTS_TOTAL,
    /** From the first to the last log entry of the latest pass. */
    CORRECTION_PASS_MICROSECONDS,
    /** From the log entry with an operator's latest mark, or the first of a burst, to the one that corrects the last member. */
    MARK_CORRECTION_MICROSECONDS,
    MARGIN_CALLS_TOTAL,
    SHORTFALL_REDUCTIONS_TOTAL,
    FENCES_TOTAL,
    RECLAIMS_TOTAL
}
