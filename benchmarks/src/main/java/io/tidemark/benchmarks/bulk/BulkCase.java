package io.tidemark.benchmarks.bulk;

/** An operation on all orders of one member. */
enum BulkCase {
    SWEEP,
    KILL_SWITCH,
    MASS_CANCEL,
    DISCONNECT,
    SHORTFALL,
    FENCE,
    SETTLEMENT,
    QUERY,

    /** A mass cancel of a fifth as many orders, each at a price of its own, which were cancelled from the worst price up. */
    PRICE_LEVELS,

    /** A two-thousandth as many orders, each cancelled 1,000 times while the engine is paused. */
    REPEATED_CANCELS
}
