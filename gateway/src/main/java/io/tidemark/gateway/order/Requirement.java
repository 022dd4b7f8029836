package io.tidemark.gateway.order;

import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.Order;
import io.tidemark.reference.model.MarginMath;
import org.jspecify.annotations.Nullable;

/**
 * What a new order, or a further version of a live one, adds to its account's commitments. A check computes it, {@code OrderFunding}
 * acquires it, and {@code OrderLifecycle} applies it. It is reused, and valid for one evaluation of a request.
 */
public final class Requirement {
    /** Null for a new order. */
    public @Nullable Order replaced;

    public int contract;
    public boolean isBuy;
    public boolean isOpening;

    /** The open quantity of the order or version. */
    public int openQuantity;

    /** The lots that it opens or closes beyond the earlier versions. */
    public int lots;

    /** As {@link Order#lotMargin}. */
    public long lotMargin;

    /** What it freezes beyond the earlier versions. */
    public long cents;

    /** As {@link UnconfirmedRequest#isConditional}. */
    public boolean isConditional;

    // What it adds to the account's close reserve, and the whole need unless that is linear.
    public long addedReserve;
    public long need;

    /** Whether the reserve counts on the retention of the margin that a close releases. */
    public boolean isRetained;

    /** Whether the order becomes its account's bisected one. */
    public boolean isBisected;

    /** Whether it passes without its reserve. */
    public boolean isUnfunded;

    /** Whether a close secures no loss because the funds for it did not arrive. */
    public boolean wasCreditUnavailable;

    /** Whether its lots were taken from the gateway's slices of the position limits. */
    public boolean hasLots;

    /** Starts the requirement of a new order, which so far freezes nothing. */
    public Requirement startNewOrder(Request request) {
        reset(request.contract, request.isBuy, request.isOpening, (int) request.quantity);
        replaced = null;
        lots = openQuantity;
        return this;
    }

    /** Starts the requirement of a version of {@code order} with {@code extraLots}, which so far freezes nothing more. */
    public Requirement startVersion(Request request, Order order, int extraLots) {
        reset(order.contract, order.isBuy, request.isOpening, (int) request.quantity - order.filledQuantity);
        replaced = order;
        lots = extraLots;
        return this;
    }

    public void setFreeze(long lotMargin, long cents) {
        this.lotMargin = lotMargin;
        this.cents = cents;
    }

    /** Makes each lot of a new order freeze {@code lotMargin}, or nothing if that is negative. */
    public void setLotFreeze(long lotMargin) {
        setFreeze(lotMargin, MarginMath.capCents(MarginMath.multiplySaturated(lots, Math.max(0, lotMargin))));
    }

    /** Forgets what an earlier attempt would have added to the reserve. */
    public void clearReserve() {
        addedReserve = 0;
        need = 0;
        isRetained = false;
        isBisected = false;
    }

    /** Returns what it takes from the member's slice. */
    public long getTotalCents() {
        return cents + addedReserve;
    }

    /** Returns whether it opens or closes long lots. */
    public boolean isLongSide() {
        return isBuy == isOpening;
    }

    private void reset(int contract, boolean isBuy, boolean isOpening, int openQuantity) {
        this.contract = contract;
        this.isBuy = isBuy;
        this.isOpening = isOpening;
        this.openQuantity = openQuantity;
        setFreeze(0, 0);
        isConditional = false;
        clearReserve();
        isUnfunded = false;
        wasCreditUnavailable = false;
        hasLots = false;
    }
}
