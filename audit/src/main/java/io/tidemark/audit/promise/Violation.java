package io.tidemark.audit.promise;

/** Evidence that a promise was broken. A checker that has thrown one must not be used further. */
public final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final AuditedPromise promise;
    private final String evidence;

    public Violation(AuditedPromise promise, String evidence) {
        super("violation of \"" + promise.getDescription() + "\": " + evidence);
        this.promise = promise;
        this.evidence = evidence;
    }

    public AuditedPromise getPromise() {
        return promise;
    }

    /** Returns this violation with {@code location}, such as a node and a log index, before its evidence. */
    public Violation withLocation(String location) {
        Violation located = new Violation(promise, location + ": " + evidence);
        located.setStackTrace(getStackTrace());
        return located;
    }
}
