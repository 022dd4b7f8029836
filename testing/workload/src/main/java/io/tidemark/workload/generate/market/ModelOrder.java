package io.tidemark.workload.generate.market;

import org.jspecify.annotations.Nullable;

/** An order in the generator's {@link Market}. */
public final class ModelOrder {
    public final int account;
    public final int contract;
    public final boolean buy;
    final long orderId;
    boolean opening;

    /** A quote counts with its full margin even as a close, because a cluster's timing can make it an opening order. */
    public boolean isQuote;

    /** The limit price, or {@code Tape.MARKET_PRICE}. */
    public long price;

    public long openLots;
    long filledLots;

    // What the order holds in Usage.
    long frozenLots;
    public long lotFreezeCents;

    // Where the order rests.
    ModelBookSide.@Nullable Level level;

    @Nullable
    ModelOrder previous;

    public @Nullable ModelOrder next;

    public ModelOrder(int account, long orderId, int contract, boolean buy) {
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
