package io.tidemark.client;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The live orders that the events have shown. Only the I/O thread may call. */
final class LiveOrders {
    private record Key(String account, long orderId) {}

    private record Terms(long quantity, @Nullable BigDecimal price) {
        boolean isReductionOf(Terms earlier) {
            return quantity < earlier.quantity
                    && price != null
                    && earlier.price != null
                    && price.compareTo(earlier.price) == 0;
        }
    }

    private record Replace(Terms terms, CompletableFuture<?> response) {
        boolean isAnswered() {
            return response.isDone() && !response.isCompletedExceptionally();
        }
    }

    /** {@code latestReplace} is this client's. */
    private record LiveOrder(
            @Nullable String contract,
            Terms terms,
            @Nullable Replace latestReplace,
            long filledQuantity) {}

    private final Map<Key, LiveOrder> orders = new HashMap<>();

    void applyEvent(OrderEvent event) {
        var key = new Key(event.account(), event.orderId());
        switch (event.type()) {
            case ACCEPTED ->
                orders.put(key, new LiveOrder(event.contract(), new Terms(event.quantity(), event.price()), null, 0));
            case REPLACED ->
                orders.computeIfPresent(
                        key,
                        (unused, order) -> retainIfLive(
                                order, new Terms(event.quantity(), event.price()), order.filledQuantity()));
            case FILLED ->
                orders.computeIfPresent(
                        key,
                        (unused, order) ->
                                retainIfLive(order, order.terms(), order.filledQuantity() + event.quantity()));
            case CANCELLED -> orders.remove(key);
            default -> {}
        }
    }

    /** Records a replace, and returns whether it only lowers the quantity, whatever the response to the previous one is. */
    boolean recordReplace(
            String account, long orderId, long quantity, BigDecimal price, CompletableFuture<?> response) {
        var key = new Key(account, orderId);
        LiveOrder order = orders.get(key);
        if (order == null) {
            return false;
        }
        var terms = new Terms(quantity, price);
        orders.put(
                key,
                new LiveOrder(order.contract(), order.terms(), new Replace(terms, response), order.filledQuantity()));
        Replace previous = order.latestReplace();
        return terms.isReductionOf(order.terms())
                && (previous == null || previous.isAnswered() || terms.isReductionOf(previous.terms()));
    }

    /** Returns whether a replace only lowers the quantity of the terms that the events have shown. */
    boolean isReduction(String account, long orderId, long quantity, BigDecimal price) {
        LiveOrder order = orders.get(new Key(account, orderId));
        return order != null && new Terms(quantity, price).isReductionOf(order.terms());
    }

    /** After a gap in the events, any order may have ended. */
    void clearOrders() {
        orders.clear();
    }

    @Nullable
    String findContract(String account, long orderId) {
        LiveOrder order = orders.get(new Key(account, orderId));
        return order == null ? null : order.contract();
    }

    private static @Nullable LiveOrder retainIfLive(LiveOrder order, Terms terms, long filledQuantity) {
        return filledQuantity < terms.quantity()
                ? new LiveOrder(order.contract(), terms, order.latestReplace(), filledQuantity)
                : null;
    }
}
