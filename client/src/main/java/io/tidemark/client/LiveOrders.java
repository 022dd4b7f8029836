package io.tidemark.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The contracts of the live orders that the events have shown. Only the I/O thread may call. */
final class LiveOrders {
    private record Key(String account, long orderId) {}

    private record LiveOrder(@Nullable String contract, long quantity, long filledQuantity) {}

    private final Map<Key, LiveOrder> orders = new HashMap<>();

    void applyEvent(OrderEvent event) {
        var key = new Key(event.account(), event.orderId());
        switch (event.type()) {
            case ACCEPTED -> orders.put(key, new LiveOrder(event.contract(), event.quantity(), 0));
            case REPLACED ->
                orders.computeIfPresent(
                        key, (unused, order) -> retainIfLive(order, event.quantity(), order.filledQuantity()));
            case FILLED ->
                orders.computeIfPresent(
                        key,
                        (unused, order) ->
                                retainIfLive(order, order.quantity(), order.filledQuantity() + event.quantity()));
            case CANCELLED -> orders.remove(key);
            default -> {}
        }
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

    private static @Nullable LiveOrder retainIfLive(LiveOrder order, long quantity, long filledQuantity) {
        return filledQuantity < quantity ? new LiveOrder(order.contract(), quantity, filledQuantity) : null;
    }
}
