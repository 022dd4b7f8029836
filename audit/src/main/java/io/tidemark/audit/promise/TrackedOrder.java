package io.tidemark.audit.promise;

/** A live order as its events describe it. */
public final class TrackedOrder {
    private final AuditedEvent acceptance;
    long quantity;
    long filledLots;
    boolean isCancelled;

    TrackedOrder(AuditedEvent acceptance) {
        this.acceptance = acceptance;
        quantity = acceptance.quantity();
    }

    public long getOpenLots() {
        return isCancelled ? 0 : quantity - filledLots;
    }

    boolean hasTermsOf(AuditedEvent event) {
        return acceptance.contract() == event.contract()
                && acceptance.side() == event.side()
                && acceptance.effect() == event.effect();
    }
}
