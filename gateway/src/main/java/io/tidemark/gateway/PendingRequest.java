package io.tidemark.gateway;

import org.jspecify.annotations.Nullable;

/** A cancel or replace of a live order that is answered when the engine reports. Instances are pooled. */
final class PendingRequest {
    enum Kind {
        /** A replace that was sent to the engine: an unconfirmed version of the order. */
        AMENDMENT,
        /** A replace of an order that is certain to end first. It is rejected behind the order's last event. */
        LATE_REPLACE,
        /** A cancel of an order that is already being cancelled. It is rejected behind the order's last event. */
        LATE_CANCEL
    }

    Kind kind = Kind.AMENDMENT;
    long requestId;
    long price;
    long freezePrice;
    long lotMargin;
    int quantity;

    @Nullable
    PendingRequest next;
}
