package io.tidemark.workload.generate;

import org.jspecify.annotations.Nullable;

/** An order in the generator's {@link Market}. */
final class ModelOrder {
    final int account;
    final int contract;
    final boolean buy;
    final long orderId;
    boolean opening;

    /** A quote counts with its full margin even as a close, because a cluster's timing can make it an opening order. */
    boolean isQuote;

    /** The limit price, or {@code Tape.MARKET_PRICE}. */
    long price;

    long openLots;
    long filledLots;

    // What the order holds in Usage.
    long frozenLots;
    long lotFreezeCents;

    // Where the order rests.
    ModelBookSide.@Nullable Level level;

    @Nullable
    ModelOrder previous;

    @Nullable
    ModelOrder next;

    ModelOrder(int account, long orderId, int contract, boolean buy) {
        this.account = account;
        this.orderId = orderId;
        this.contract = contract;
        this.buy = buy;
    }

    /** Returns whether the order opens or closes a long position. */
    boolean isLongSide() {
        return buy == opening;
    }
}
