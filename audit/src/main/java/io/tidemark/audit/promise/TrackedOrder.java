package io.tidemark.audit.promise;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.workload.history.HistoryType;

/** A live order as its events describe it. */
public final class TrackedOrder {
    private final AuditedEvent acceptance;
    long quantity;
    long filledLots;
    boolean isCancelled;
    Effect effect;

    /** Whether the latest event turned a close into an opening order. */
    boolean isConverted;

    private boolean canConvert = true;

    TrackedOrder(AuditedEvent acceptance) {
        this.acceptance = acceptance;
        quantity = acceptance.quantity();
        effect = acceptance.effect();
    }

    public long getOpenLots() {
        return isCancelled ? 0 : quantity - filledLots;
    }

    public boolean isConverted() {
        return isConverted;
    }

    /** Records that the order was not sent as {@code auto}, which its events do not show. */
    public void forbidConversion() {
        canConvert = false;
    }

    boolean hasTermsOf(AuditedEvent event) {
        return acceptance.contract() == event.contract()
                && acceptance.side() == event.side()
                && (effect == event.effect()
                        || (canConvert && event.type() == HistoryType.REPLACED && event.effect() == Effect.OPEN));
    }
}
