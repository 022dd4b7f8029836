package io.tidemark.audit.ideal;

import org.jspecify.annotations.Nullable;

/** An order of the {@link IdealExchange}, and what it holds. */
public final class IdealOrder {
    public final int account;
    public final int contract;
    final boolean buy;
    public final boolean opening;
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

    public IdealCloses.@Nullable Position closedPosition;

    public IdealOrder(int account, int contract, boolean buy, boolean opening) {
        this.account = account;
        this.contract = contract;
        this.buy = buy;
        this.opening = opening;
    }

    /** Returns the opening order, without lots yet, into which a replace turns this close. */
    public IdealOrder toOpeningOrder(long filledLots) {
        var order = new IdealOrder(account, contract, buy, /* opening= */ true);
        order.removedLots = filledLots;
        return order;
    }

    public long getOpenLots() {
        return Math.max(0, quantity - removedLots);
    }
}
