package io.tidemark.engine.book;

import static io.tidemark.engine.book.BookOrderPool.NO_SLOT;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The order books of all contracts. A direct-mapped cache finds most price levels without a binary search, whose steps
 * would each wait for a cache miss and could not be prefetched.
 */
public final class Books {
    private static final int LEVEL_CACHE_BITS = 13;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private BookSide[] sides = {};
    private final BookOrder maker;
    private final BookOrder neighbour;
    private int orderCount;

    /** An element is valid only if it is not empty and has the expected side and price, because levels are reused. */
    private final PriceLevel[] cachedLevels = new PriceLevel[1 << LEVEL_CACHE_BITS];

    public final WorkingLotsChanges workingLots;

    public Books(BookOrderPool pool, int contractCount, WorkingLotsChanges workingLots) {
        this.workingLots = workingLots;
        maker = new BookOrder(pool);
        neighbour = new BookOrder(pool);
        addContracts(contractCount);
        Arrays.fill(cachedLevels, new PriceLevel(/* sideIndex= */ -1));
    }

    /** Adds empty books until there are {@code contractCount}. */
    public void addContracts(int contractCount) {
        int knownCount = sides.length;
        sides = Arrays.copyOf(sides, 2 * contractCount);
        for (int index = knownCount; index < sides.length; index++) {
            sides[index] = new BookSide(index);
        }
    }

    public void addOrder(BookOrder order) {
        PriceLevel level = getOrAddLevel(order);
        order.setResting(true);
        workingLots.countRestingLots(order, /* sign= */ 1);
        order.setPrevious(level.lastSlot);
        order.setNext(NO_SLOT);
        if (level.lastSlot == NO_SLOT) {
            level.firstSlot = order.getSlot();
        } else {
            neighbour.moveTo(level.lastSlot).setNext(order.getSlot());
        }
        level.lastSlot = order.getSlot();
        orderCount++;
    }

    /** Reads the level only if the order is at one of its ends. */
    public void removeOrder(BookOrder order) {
        int previous = order.getPrevious();
        int next = order.getNext();
        if (previous != NO_SLOT) {
            neighbour.moveTo(previous).setNext(next);
        }
        if (next != NO_SLOT) {
            neighbour.moveTo(next).setPrevious(previous);
        }
        if (previous == NO_SLOT || next == NO_SLOT) {
            PriceLevel level = getOrAddLevel(order);
            level.firstSlot = previous == NO_SLOT ? next : level.firstSlot;
            level.lastSlot = next == NO_SLOT ? previous : level.lastSlot;
            if (level.firstSlot == NO_SLOT) {
                sides[level.sideIndex].removeLevel(order);
            }
        }
        workingLots.countRestingLots(order, /* sign= */ -1);
        order.setResting(false);
        orderCount--;
    }

    /**
     * Returns the resting order with which {@code taker} trades next, or null if it does not cross the book. The next call
     * moves the view.
     */
    public @Nullable BookOrder findMaker(BookOrder taker) {
        int slot = findMakerSlot(taker.getContract(), taker.isBuy(), taker.getPrice());
        return slot == NO_SLOT ? null : maker.moveTo(slot);
    }

    int findMakerSlot(int contract, boolean isBuy, long price) {
        return sides[toSideIndex(contract, !isBuy)].findBestSlot(BookSide.toRank(!isBuy, price));
    }

    BookSide getSide(int contract, boolean isBuy) {
        return sides[toSideIndex(contract, isBuy)];
    }

    /** For prefetching: returns the level that {@link #addOrder} will try first, which may be that of another price. */
    PriceLevel getCachedLevel(int cacheIndex) {
        return cachedLevels[cacheIndex];
    }

    /** For prefetching: reads one side of a book, and returns a meaningless value. */
    long loadSide(int contract, boolean isBuy) {
        return sides[toSideIndex(contract, isBuy)].getBestRank();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(orderCount);
        for (BookSide side : sides) {
            for (PriceLevel level : side.listLevels()) {
                for (int slot = level.firstSlot; slot != NO_SLOT; slot = neighbour.getNext()) {
                    neighbour.moveTo(slot).writeSnapshot(output);
                }
            }
        }
    }

    public void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> addOrder(BookOrder.readSnapshot(input, orders)));
    }

    private PriceLevel getOrAddLevel(BookOrder order) {
        int sideIndex = toSideIndex(order.getContract(), order.isBuy());
        long price = order.getPrice();
        int cacheIndex = toCacheIndex(sideIndex, price);
        if (!cachedLevels[cacheIndex].hasOrdersAt(sideIndex, price)) {
            cachedLevels[cacheIndex] = sides[sideIndex].getOrAddLevel(order);
        }
        return cachedLevels[cacheIndex];
    }

    private static int toSideIndex(int contract, boolean isBuy) {
        return 2 * contract + (isBuy ? 0 : 1);
    }

    static int toCacheIndex(int contract, boolean isBuy, long price) {
        return toCacheIndex(toSideIndex(contract, isBuy), price);
    }

    private static int toCacheIndex(int sideIndex, long price) {
        return (int) (((price + sideIndex * GOLDEN_RATIO) * GOLDEN_RATIO) >>> (Long.SIZE - LEVEL_CACHE_BITS));
    }
}
