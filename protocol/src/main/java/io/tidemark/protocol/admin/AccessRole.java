package io.tidemark.protocol.admin;

/** What an authenticated party may do. */
public enum AccessRole {
    /** Trades and reads its own accounts and funds. */
    MEMBER,
    /** Reads everything. */
    READ_ONLY,
    /** Reads everything, moves funds and sends commands. */
    OPERATOR
}
