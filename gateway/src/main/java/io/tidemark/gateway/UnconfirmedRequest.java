package io.tidemark.gateway;

import org.jspecify.annotations.Nullable;

/** A cancel or replace of a live order that is answered when the engine reports. Instances are pooled. */
final class UnconfirmedRequest {
    enum Kind {
        /** A replace that was sent to the engine: an unconfirmed version of the order. */
        AMENDMENT,
        /** A replace that was sent to the engine only for the order of responses, or for the reason to reject. */
        REFUSED_REPLACE,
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
    long unfrozenLotLoss;
    int quantity;
    int gatewayQuantity;

    /** The versions of a close can change to opening, and never back. */
    boolean isOpening;

    /** What an amendment has added to the freeze, if its engine may refuse it for a limit. */
    long provisionalCents;

    @Nullable
    UnconfirmedRequest next;

    boolean isAtEngine() {
        return kind == Kind.AMENDMENT || kind == Kind.REFUSED_REPLACE;
    }

    // Valid only in an order's first request.
    int listLength;
    UnconfirmedRequest last = this;
}
