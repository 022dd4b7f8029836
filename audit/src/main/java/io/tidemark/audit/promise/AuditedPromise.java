package io.tidemark.audit.promise;

/** What the audit checks. docs/audit.md lists the checks behind each. */
public enum AuditedPromise {
    MARGIN_WITHIN_EQUITY("committed margin never exceeds recorded equity"),
    DURABILITY("answered requests are durable on a majority, and replicas agree"),
    EXACTLY_ONCE("every fill and transfer changes funds and positions exactly once"),
    POSITION_LIMITS("no member or group exceeds a position limit, and no account its limits"),
    DEPOSIT_USABLE("a deposit becomes usable within 1 second"),
    WITHDRAWAL_AFTER_RECALL("a withdrawal is acknowledged only after all slices are reclaimed"),
    EVENT_ORDER("each account sees its events in order"),
    WARNINGS("every margin call is announced, and each warning follows from its figures"),
    FEED_MARKS("no trade or quote moves the marks of a product with an outside feed");

    private final String description;

    AuditedPromise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
