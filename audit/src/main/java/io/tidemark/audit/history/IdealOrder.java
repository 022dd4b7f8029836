package io.tidemark.audit.history;

import org.jspecify.annotations.Nullable;

/** An order of the {@link IdealExchange}, and what it holds. */
final class IdealOrder {
    final int account;
    final int contract;
    final boolean buy;
    final boolean opening;
    long quantity;

    /** The lots that are filled or cancelled. */
    long removedLots;

    long lotMarginCents;

    /** What each lot of a close leaves to its released margin. */
    long unfrozenLotLoss;

    // Its entry in the book of the IdealMarks, which counts until the contract's next operator's mark.
    long quotedPrice;
    long quotedLots;
    int quotedMarkCount;

    // Looked up on first use: the member's limit if the order opens, and otherwise the position that it closes.
    @Nullable
    Headroom memberLimit;

    IdealCloses.@Nullable Position closedPosition;

    IdealOrder(int account, int contract, boolean buy, boolean opening) {
        this.account = account;
        this.contract = contract;
        this.buy = buy;
        this.opening = opening;
    }

    /** Returns the opening order, without lots yet, into which a replace turns this close. */
    IdealOrder toOpeningOrder(long filledLots) {
        var order = new IdealOrder(account, contract, buy, /* opening= */ true);
        order.removedLots = filledLots;
        return order;
    }

    long getOpenLots() {
        return Math.max(0, quantity - removedLots);
    }
}
