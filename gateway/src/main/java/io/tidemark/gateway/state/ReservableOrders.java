package io.tidemark.gateway.state;

import io.tidemark.protocol.base.KeyedHash;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The undecided orders by account and request id, so that a reservation finds its order in constant time however many wait.
 * Different clients can use the same request id, so the orders of one key form a list, oldest first.
 */
final class ReservableOrders {
    private static final int INITIAL_CAPACITY = 1 << 10;

    private final Long2ObjectHashMap<Order> firstOrdersByKey =
            new Long2ObjectHashMap<>(INITIAL_CAPACITY, Hashing.DEFAULT_LOAD_FACTOR);

    void addOrder(Order order) {
        Order last = firstOrdersByKey.putIfAbsent(toKey(order.account, order.requestId), order);
        if (last != null) {
            while (last.nextReservable != null) {
                last = last.nextReservable;
            }
            last.nextReservable = order;
        }
    }

    void removeOrder(Order order) {
        long key = toKey(order.account, order.requestId);
        Order previous = firstOrdersByKey.remove(key);
        Order first = previous == order ? order.nextReservable : previous;
        for (; previous != null && previous != order; previous = previous.nextReservable) {
            if (previous.nextReservable == order) {
                previous.nextReservable = order.nextReservable;
            }
        }
        if (first != null) {
            firstOrdersByKey.put(key, first);
        }
        order.nextReservable = null;
    }

    /** Returns the oldest matching order, to which the engine gives the reservation too. */
    @Nullable
    Order findOrder(LotsReservedDecoder reservation) {
        for (Order order = firstOrdersByKey.get(toKey(reservation.account(), reservation.requestId()));
                order != null;
                order = order.nextReservable) {
            if (order.getReservableRequestId() == reservation.requestId()
                    && order.account == reservation.account()
                    && order.epoch == reservation.epoch()
                    && order.contract == reservation.contract()
                    && order.quantity == reservation.quantity()
                    && order.getSide() == reservation.side()) {
                return order;
            }
        }
        return null;
    }

    private static long toKey(int account, long requestId) {
        return KeyedHash.mixPair(account, requestId);
    }
}
