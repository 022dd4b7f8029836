package io.tidemark.audit.promise;

/** A live order as its events describe it. */
public final class TrackedOrder {
    private final OrderEvent acceptance;
    long quantity;
    long filledLots;
    boolean isCancelled;

    TrackedOrder(OrderEvent acceptance) {
        this.acceptance = acceptance;
        quantity = acceptance.quantity();
    }

    public long getOpenLots() {
        return isCancelled ? 0 : quantity - filledLots;
    }

    boolean hasTermsOf(OrderEvent event) {
        return acceptance.contract() == event.contract()
                && acceptance.side() == event.side()
                && acceptance.effect() == event.effect();
    }
}
