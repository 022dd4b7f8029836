package io.tidemark.protocol.admin;

/** Whether a contract takes orders. */
public enum ContractStatus {
    OPEN,
    /** Its product or the whole market is halted. Resting orders stay, and can be cancelled. */
    HALTED
}
