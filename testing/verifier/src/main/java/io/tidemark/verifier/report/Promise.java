package io.tidemark.verifier.report;

/** What a client history can prove wrong. {@code docs/guarantees.md} gives the exact meaning of each. */
public enum Promise {
    MARGIN_WITHIN_EQUITY,
    MARGIN_FORMULA,
    POSITION_LIMITS,
    CLOSE_WITHIN_POSITION,
    DURABILITY,
    EXACTLY_ONCE,
    MATCHING,
    DEPOSIT_USABLE,
    EVENT_ORDER,
    EVERY_REQUEST_ANSWERED,
    CREDIT_RECLAIMED
}
