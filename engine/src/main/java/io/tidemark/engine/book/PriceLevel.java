package io.tidemark.engine.book;

import static io.tidemark.engine.book.BookOrderPool.NO_SLOT;

/** The resting orders at one price, oldest first, as a list that {@link Books} links through their records. */
final class PriceLevel {
    /** The index of its side in {@link Books}. */
    final int sideIndex;

    long price;
    int firstSlot = NO_SLOT;
    int lastSlot = NO_SLOT;

    PriceLevel(int sideIndex) {
        this.sideIndex = sideIndex;
    }

    boolean hasOrdersAt(int expectedSideIndex, long expectedPrice) {
        return price == expectedPrice && sideIndex == expectedSideIndex && firstSlot != NO_SLOT;
    }
}
