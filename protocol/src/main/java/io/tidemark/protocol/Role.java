package io.tidemark.protocol;

/** The state machine that a replica group runs. */
public enum Role {
    GATEWAY,
    ENGINE,
    LEDGER;

    /** Returns the lower-case name used in files, node names and JSON. */
    public String getCode() {
        return Codes.getCode(this);
    }
}
