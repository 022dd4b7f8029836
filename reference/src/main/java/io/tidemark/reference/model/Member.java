package io.tidemark.reference.model;

/**
 * A row of {@code members.csv}.
 *
 * @param equityCents the opening equity; the ledger holds the current figure
 */
public record Member(String name, long equityCents) {
    public Member {
        Bounds.checkIdentifier("member", name);
        Bounds.checkMoney("equity", equityCents);
    }
}
