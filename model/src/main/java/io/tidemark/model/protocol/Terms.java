package io.tidemark.model.protocol;

/** One version of an order. {@code quantity} includes the filled lots. */
record Terms(int quantity, int lotMargin) {
    static final Terms ONE_LOT = new Terms(1, 1);

    @Override
    public String toString() {
        return quantity + "@" + lotMargin;
    }
}
