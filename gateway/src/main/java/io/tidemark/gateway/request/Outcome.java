package io.tidemark.gateway.request;

import io.tidemark.protocol.wire.Reason;

/** Whether a request has acquired what it needs, waits for it, or is denied. The instances are shared, so a result allocates nothing. */
public final class Outcome {
    private enum Status {
        ACQUIRED,
        PENDING,
        DENIED
    }

    // By the value of the reason, which is one byte.
    private static final Outcome[] PENDING_OUTCOMES = createOutcomes(Status.PENDING);
    private static final Outcome[] DENIED_OUTCOMES = createOutcomes(Status.DENIED);

    public static final Outcome ACQUIRED = new Outcome(Status.ACQUIRED, Reason.NONE);
    public static final Outcome PENDING = pendingAfter(Reason.NONE);

    private final Status status;
    private final Reason reason;

    private Outcome(Status status, Reason reason) {
        this.status = status;
        this.reason = reason;
    }

    /** Returns {@link #ACQUIRED} if {@code violation} is {@code NONE}, and otherwise its denial. */
    public static Outcome of(Reason violation) {
        return violation == Reason.NONE ? ACQUIRED : denied(violation);
    }

    public static Outcome denied(Reason reason) {
        return DENIED_OUTCOMES[reason.value()];
    }

    /** Returns the outcome of a request that waits, and whose next evaluation starts from {@code denial}. */
    public static Outcome pendingAfter(Reason denial) {
        return PENDING_OUTCOMES[denial.value()];
    }

    public boolean isAcquired() {
        return this == ACQUIRED;
    }

    public boolean isPending() {
        return status == Status.PENDING;
    }

    public boolean isDenied() {
        return status == Status.DENIED;
    }

    public boolean isDeniedFor(Reason expectedReason) {
        return isDenied() && reason == expectedReason;
    }

    /** Returns the reason to reject, the earlier denial of a pending request, or {@code NONE}. */
    public Reason getReason() {
        return reason;
    }

    private static Outcome[] createOutcomes(Status status) {
        var outcomes = new Outcome[1 << Byte.SIZE];
        for (Reason reason : Reason.values()) {
            outcomes[reason.value()] = new Outcome(status, reason);
        }
        return outcomes;
    }
}
