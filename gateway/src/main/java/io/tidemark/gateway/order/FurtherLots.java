package io.tidemark.gateway.order;

import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.Request;
import org.jspecify.annotations.Nullable;

/** What a new order, or a further version of an order, adds to the lots that its account's close reserve counts. It is reused. */
public final class FurtherLots {
    public int contract;
    public boolean isLong;
    public boolean isOpening;
    public int lots;

    /** The open quantity of the order or version. */
    public int openQuantity;

    /** As {@link Order#lotMargin} of a close. */
    public long lotMargin;

    /** Null for a new order. */
    public @Nullable Order replaced;

    public FurtherLots setRequest(
            Request request, @Nullable Order replacedOrder, int addedLots, long closingLotMargin) {
        replaced = replacedOrder;
        contract = replaced == null ? request.contract : replaced.contract;
        isOpening = request.isOpening;
        isLong = (replaced == null ? request.isBuy : replaced.isBuy) == isOpening;
        lots = addedLots;
        openQuantity = (int) request.quantity - (replaced == null ? 0 : replaced.filledQuantity);
        lotMargin = closingLotMargin;
        return this;
    }
}
