package io.tidemark.engine;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The order books of all contracts. A direct-mapped cache finds most price levels without a binary search, whose steps
 * would each wait for a cache miss and could not be prefetched.
 */
final class Books {
    private static final int LEVEL_CACHE_BITS = 13;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final BookSide[] sides;

    /** An element is valid only if it is not empty and has the expected side and price, because levels are reused. */
    private final PriceLevel[] cachedLevels = new PriceLevel[1 << LEVEL_CACHE_BITS];

    Books(int contractCount) {
        sides = new BookSide[2 * contractCount];
        Arrays.setAll(sides, BookSide::new);
        Arrays.fill(cachedLevels, new PriceLevel(/* sideIndex= */ -1));
    }

    void addOrder(Order order) {
        int sideIndex = toSideIndex(order.contract, order.isBuy);
        int cacheIndex = toCacheIndex(sideIndex, order.price);
        if (!cachedLevels[cacheIndex].hasOrdersAt(sideIndex, order.price)) {
            cachedLevels[cacheIndex] = sides[sideIndex].getOrAddLevel(order);
        }
        cachedLevels[cacheIndex].appendOrder(order);
    }

    void removeOrder(Order order) {
        PriceLevel level = Objects.requireNonNull(order.level);
        level.removeOrder(order);
        if (level.first == null) {
            sides[level.sideIndex].removeLevel(order);
        }
    }

    /** Returns the resting order with which {@code taker} trades next, or null if it does not cross the book. */
    @Nullable
    Order findMaker(Order taker) {
        return findMaker(taker.contract, taker.isBuy, taker.price);
    }

    @Nullable
    Order findMaker(int contract, boolean isBuy, long price) {
        return sides[toSideIndex(contract, !isBuy)].findBestOrder(BookSide.toRank(!isBuy, price));
    }

    /** For prefetching: returns the level that {@link #addOrder} will try first, which may be that of another price. */
    PriceLevel getCachedLevel(int contract, boolean isBuy, long price) {
        return cachedLevels[toCacheIndex(toSideIndex(contract, isBuy), price)];
    }

    /** For prefetching: reads one side of a book, and returns a meaningless value. */
    long loadSide(int contract, boolean isBuy) {
        return sides[toSideIndex(contract, isBuy)].getBestRank();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        List<Order> restingOrders =
                Arrays.stream(sides).flatMap(side -> side.listOrders().stream()).toList();
        Snapshots.writeEach(output, restingOrders, order -> order.writeSnapshot(output));
    }

    void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> addOrder(Order.readSnapshot(input, orders)));
    }

    private static int toSideIndex(int contract, boolean isBuy) {
        return 2 * contract + (isBuy ? 0 : 1);
    }

    private static int toCacheIndex(int sideIndex, long price) {
        return (int) (((price + sideIndex * GOLDEN_RATIO) * GOLDEN_RATIO) >>> (Long.SIZE - LEVEL_CACHE_BITS));
    }
}
