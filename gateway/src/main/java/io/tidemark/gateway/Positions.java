package io.tidemark.gateway;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.PositionStore;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.IntPredicate;

/** The lots that this gateway's accounts hold, and the part of them that no closing order has reserved. */
final class Positions {
    private PositionStore held;
    private PositionStore unreserved;

    Positions(int gateway, Exchange exchange) {
        IntPredicate isHome = account -> exchange.referenceData().getAccountGateway(account) == gateway;
        held = exchange.createPositionStore(isHome);
        unreserved = exchange.createPositionStore(isHome);
    }

    PositionStore getHeld() {
        return held;
    }

    long getUnreservedLots(int account, int contract, boolean isLong) {
        return unreserved.getLots(account, contract, isLong);
    }

    void reserveLots(Order closingOrder, int lots) {
        addLots(unreserved, closingOrder, -lots);
    }

    void releaseLots(Order closingOrder, int lots) {
        addLots(unreserved, closingOrder, lots);
    }

    void applyFill(Order order, int lots) {
        if (order.isOpening) {
            addLots(held, order, lots);
            addLots(unreserved, order, lots);
        } else {
            addLots(held, order, -lots);
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        held.writeTo(output);
        unreserved.writeTo(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        held = PositionStore.readFrom(input);
        unreserved = PositionStore.readFrom(input);
    }

    private static void addLots(PositionStore store, Order order, int lots) {
        store.addLots(order.account, order.contract, order.isLongSide(), lots);
    }
}
