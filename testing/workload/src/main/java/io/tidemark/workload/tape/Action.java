package io.tidemark.workload.tape;

/** The kind of request in a tape row. */
public enum Action {
    NEW,
    CANCEL,
    REPLACE,
    DEPOSIT,
    WITHDRAW,
    MARK
}
