package io.tidemark.engine.book;

import static io.tidemark.engine.book.BookOrderPool.NO_SLOT;

import io.tidemark.marks.PriceMath;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.model.Contract;

/** Reads the price at which a side of a book has a given number of lots that can trade. */
public final class BookDepths {
    /** Bounds the time of a poll. It is above twice the largest mark volume, so it is reached only behind orders that do not count. */
    private static final int MAX_STEP_COUNT = 1 << 12;

    private final Books books;
    private final SelectedOrders selected;
    private final BookOrder order;

    public BookDepths(BookOrderPool pool, Books books, SelectedOrders selected) {
        this.books = books;
        this.selected = selected;
        order = new BookOrder(pool);
    }

    /** Counts only the orders from {@code minSequence} on. With fewer than {@code volume} lots, the price is infinitely bad. */
    public long findDepthPrice(int contract, Contract terms, boolean isBuy, int volume, long minSequence) {
        BookSide side = books.getSide(contract, isBuy);
        long missingLots = volume;
        int stepCount = 0;
        int depth = 0;
        for (PriceLevel level = side.findLevel(depth, Long.MAX_VALUE);
                level != null && ++stepCount < MAX_STEP_COUNT;
                level = side.findLevel(++depth, BookSide.toRank(isBuy, level.price))) {
            // Newest first, so that the orders before an operator's mark are not visited.
            for (int slot = terms.isWithinDailyLimits(level.price) ? level.lastSlot : NO_SLOT;
                    slot != NO_SLOT && order.moveTo(slot).getSequence() >= minSequence && ++stepCount < MAX_STEP_COUNT;
                    slot = order.getPrevious()) {
                missingLots -= selected.findReason(order) == Reason.NONE ? order.getOpenQuantity() : 0;
                if (missingLots <= 0) {
                    return level.price;
                }
            }
        }
        return isBuy ? -PriceMath.INFINITY : PriceMath.INFINITY;
    }
}
