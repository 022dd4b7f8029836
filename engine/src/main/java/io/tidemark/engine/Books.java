package io.tidemark.engine;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order books of all contracts. */
final class Books {
    private final BookSide[] sides;

    Books(int contractCount) {
        sides = new BookSide[2 * contractCount];
        Arrays.setAll(sides, index -> new BookSide());
    }

    void addOrder(Order order) {
        getSide(order.contract, order.isBuy).addOrder(order);
    }

    void removeOrder(Order order) {
        getSide(order.contract, order.isBuy).removeOrder(order);
    }

    /** Returns the resting order with which {@code taker} trades next, or null if it does not cross the book. */
    @Nullable
    Order findMaker(Order taker) {
        Order best = getSide(taker.contract, !taker.isBuy).getBestOrder();
        boolean crosses = best != null && (taker.isBuy ? best.price <= taker.price : best.price >= taker.price);
        return crosses ? best : null;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        List<Order> restingOrders =
                Arrays.stream(sides).flatMap(side -> side.listOrders().stream()).toList();
        Snapshots.writeEach(output, restingOrders, order -> order.writeSnapshot(output));
    }

    void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> addOrder(Order.readSnapshot(input, orders)));
    }

    private BookSide getSide(int contract, boolean isBuy) {
        return sides[2 * contract + (isBuy ? 0 : 1)];
    }
}
