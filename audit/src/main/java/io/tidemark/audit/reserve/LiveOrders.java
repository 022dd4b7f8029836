package io.tidemark.audit.reserve;

import io.tidemark.reference.exchange.PositionStore;

/**
 * The live orders of accounts, as a {@link CloseCalculator} reads them.
 *
 * @param closing the open lots of the closes, by the side of the position that they close
 * @param opening the open lots of the opening orders
 */
public record LiveOrders(PositionStore closing, PositionStore opening, UnfrozenLosses losses) {
    public static LiveOrders createEmpty() {
        return new LiveOrders(new PositionStore(), new PositionStore(), new UnfrozenLosses());
    }

    /** Adds {@code lots}, which may be negative, that open or close the side {@code isLong}. */
    public void addLots(int account, int contract, boolean isLong, boolean isOpening, long lots) {
        (isOpening ? opening : closing).addLots(account, contract, isLong, lots);
    }
}
