package io.tidemark.gateway;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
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

    int quantity;
    int gatewayQuantity;

    /** The versions of a close can change to opening, and never back. */
    boolean isOpening;

    /**
     * Whether this version of a close opens if an earlier conversion succeeds. Until the engine has decided that, it holds the
     * position like a close, and the margin and the limits like an opening order. It has no loss to secure.
     */
    boolean isConditional;

    /** What an amendment has added to the freeze, if its engine may refuse it for a limit. */
    long provisionalCents;

    @Nullable
    UnconfirmedRequest next;

    boolean isAtEngine() {
        return kind == Kind.AMENDMENT || kind == Kind.REFUSED_REPLACE;
    }

    boolean canOpen() {
        return isOpening || isConditional;
    }

    Effect getEffect() {
        if (isConditional) {
            return Effect.AUTO;
        }
        return isOpening ? Effect.OPEN : Effect.CLOSE;
    }

    /** Gives a conditional version its effect. */
    void resolveEffect(boolean opens) {
        isConditional = false;
        isOpening = opens;
        if (!opens) {
            lotMargin = 0;
            freezePrice = Messages.NO_PRICE;
            gatewayQuantity = quantity;
        }
    }

    // Valid only in an order's first request.
    int listLength;
    UnconfirmedRequest last = this;
}
