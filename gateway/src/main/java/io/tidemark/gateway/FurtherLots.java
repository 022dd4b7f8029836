package io.tidemark.gateway;

import org.jspecify.annotations.Nullable;

/** What a new order, or a further version of an order, adds to the lots that its account's close reserve counts. It is reused. */
final class FurtherLots {
    int contract;
    boolean isLong;
    boolean isOpening;
    int lots;

    /** The open quantity of the order or version. */
    int openQuantity;

    /** As {@link Order#lotMargin} of a close. */
    long lotMargin;

    /** Null for a new order. */
    @Nullable
    Order replaced;

    FurtherLots setRequest(Request request, @Nullable Order replacedOrder, int addedLots, long closingLotMargin) {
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
