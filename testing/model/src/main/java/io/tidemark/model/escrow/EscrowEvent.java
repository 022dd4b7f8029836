package io.tidemark.model.escrow;

/** Something that clients, the market or an operator do to the escrow. */
enum EscrowEvent {
    CLAIM,
    /** Of a live or a parked order. A parked order's timeout has the same effect. */
    CANCEL,
    /** An engine reserves lots for an order that never arrives. It releases them at any later time. */
    RESERVE,
    FILL,
    CLOSE,
    /** A deposit or a higher limit. */
    INCREASE,
    /** A loss or a lower limit. */
    DECREASE,
    HIGHER_MARGIN,
    WITHDRAWAL,
    /** Of epoch 0 of gateway 0. */
    FENCE,
    /** The ledger's clock passes all of its timeouts. */
    TIMEOUT
}
