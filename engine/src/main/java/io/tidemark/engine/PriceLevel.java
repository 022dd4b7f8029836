package io.tidemark.engine;

import org.jspecify.annotations.Nullable;

/** The resting orders at one price, oldest first, as an intrusive list. */
final class PriceLevel {
    @Nullable
    Order first;

    private @Nullable Order last;

    /** For prefetching: reads the object, and returns a meaningless value. */
    int loadFields() {
        return first == last ? 1 : 0;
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
