package io.tidemark.model.protocol;

/** One version of an order. {@code quantity} includes the filled lots.
 *
 * @param gatewayQuantity the first lots, which the gateway's slice of the limit covers. The engine's covers the rest
 */
record Terms(int quantity, int lotMargin, int gatewayQuantity) {
    static final Terms ONE_LOT = new Terms(1, 1);

    Terms(int quantity, int lotMargin) {
        this(quantity, lotMargin, quantity);
    }

    /** Returns the open lots that the engine's slice covers. */
    int getEngineLots(int filledLots) {
        return quantity - Math.max(gatewayQuantity, filledLots);
    }

    @Override
    public String toString() {
        return quantity + "@" + lotMargin
                + (gatewayQuantity == quantity ? "" : " with " + gatewayQuantity + " from the gateway");
    }
}
