package io.tidemark.protocol.admin;

/** The kind of party that a kill switch or a position limit applies to. Accounts have no position limits. */
public enum Scope {
    MEMBER,
    GROUP,
    ACCOUNT
}
