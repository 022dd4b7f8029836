package io.tidemark.protocol.admin;

/** Whether a contract takes orders. */
public enum ContractStatus {
    OPEN,
    /** Its product or the whole market is halted. Resting orders stay, and can be cancelled. */
    HALTED,
    /** It has settled at its final price, and never trades again. */
    EXPIRED
}
