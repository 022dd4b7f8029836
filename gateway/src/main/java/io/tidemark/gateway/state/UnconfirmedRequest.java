package io.tidemark.gateway.state;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import org.jspecify.annotations.Nullable;

/** A cancel or replace of a live order that is answered when the engine reports. Instances are pooled. */
public final class UnconfirmedRequest {
    public enum Kind {
        /** A replace that was sent to the engine: an unconfirmed version of the order. */
        AMENDMENT,
        /** A replace that was sent to the engine only for the order of responses, or for the reason to reject. */
        REFUSED_REPLACE,
        /** A replace of an order that is certain to end first. It is rejected behind the order's last event. */
        LATE_REPLACE,
        /** A cancel of an order that is already being cancelled. It is rejected behind the order's last event. */
        LATE_CANCEL
    }

    public Kind kind = Kind.AMENDMENT;
    public long requestId;
    public short userNumber;
    public long price;
    public long freezePrice;
    public long lotMargin;

    public int quantity;
    public int gatewayQuantity;

    /** The versions of a close can change to opening, and never back. */
    public boolean isOpening;

    /**
     * Whether this version of a close opens if an earlier conversion succeeds. Until the engine has decided that, it holds the
     * position like a close, and the margin and the limits like an opening order. It has no loss to secure.
     */
    public boolean isConditional;

    /** What an amendment has added to the freeze, if its engine may refuse it for a limit. */
    public long provisionalCents;

    public @Nullable UnconfirmedRequest next;

    public boolean isAtEngine() {
        return kind == Kind.AMENDMENT || kind == Kind.REFUSED_REPLACE;
    }

    public boolean canOpen() {
        return isOpening || isConditional;
    }

    public Effect getEffect() {
        if (isConditional) {
            return Effect.AUTO;
        }
        return isOpening ? Effect.OPEN : Effect.CLOSE;
    }

    /** Gives a conditional version its effect. */
    public void resolveEffect(boolean opens) {
        isConditional = false;
        isOpening = opens;
        if (!opens) {
            lotMargin = 0;
            freezePrice = Messages.NO_PRICE;
            gatewayQuantity = quantity;
        }
    }

    // Valid only in an order's first request.
    public int listLength;
    public UnconfirmedRequest last = this;
}
