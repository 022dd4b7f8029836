package io.tidemark.engine;

import org.jspecify.annotations.Nullable;

/** The resting orders at one price, oldest first, as an intrusive list. */
final class PriceLevel {
    /** The index of its side in {@link Books}. */
    final int sideIndex;

    long price;

    @Nullable
    Order first;

    private @Nullable Order last;

    PriceLevel(int sideIndex) {
        this.sideIndex = sideIndex;
    }

    boolean hasOrdersAt(int expectedSideIndex, long expectedPrice) {
        return price == expectedPrice && sideIndex == expectedSideIndex && first != null;
    }

    /** For prefetching: reads the order behind which the next one is appended, and returns a meaningless value. */
    int loadLastOrder() {
        return Order.loadLinks(last);
    }

    /** For prefetching: reads the object, and returns a meaningless value. */
    int loadFields() {
        return sideIndex + (last == null ? 0 : 1);
    }

    void appendOrder(Order order) {
        order.level = this;
        order.previous = last;
        order.next = null;
        if (last == null) {
            first = order;
        } else {
            last.next = order;
        }
        last = order;
    }

    void removeOrder(Order order) {
        if (order.previous == null) {
            first = order.next;
        } else {
            order.previous.next = order.next;
        }
        if (order.next == null) {
            last = order.previous;
        } else {
            order.next.previous = order.previous;
        }
        order.level = null;
    }
}
