package io.tidemark.workload.generate;

/** An order in the generator's {@link Market}. */
final class ModelOrder {
    final int account;
    final int contract;
    final boolean buy;
    long orderId;
    boolean opening;

    /** The limit price, or {@code Tape.MARKET_PRICE}. */
    long price;

    long openLots;
    long filledLots;
    long lotFreezeCents;

    /** The number of times that the order has left its book. */
    int removalCount;

    ModelOrder(int account, int contract, boolean buy) {
        this.account = account;
        this.contract = contract;
        this.buy = buy;
    }

    /** Returns whether the order opens or closes a long position. */
    boolean isLongSide() {
        return buy == opening;
    }
}
