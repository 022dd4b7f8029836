package io.tidemark.engine;

import io.tidemark.protocol.base.Invariant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The live orders, by gateway and order key. It reuses the objects of ended orders. */
final class OrderTable {
    private final List<Long2ObjectHashMap<Order>> ordersByGateway;
    private final Deque<Order> unusedOrders = new ArrayDeque<>();

    OrderTable(int gatewayCount) {
        ordersByGateway = Stream.generate(Long2ObjectHashMap<Order>::new)
                .limit(gatewayCount)
                .toList();
    }

    /** Returns an order whose other fields the caller sets. */
    Order addOrder(int gateway, long key) {
        Order order = unusedOrders.isEmpty() ? new Order() : unusedOrders.pop();
        order.gateway = gateway;
        order.key = key;
        Invariant.check(ordersByGateway.get(gateway).put(key, order) == null, "orderKey is not in use", gateway, key);
        return order;
    }

    @Nullable
    Order findOrder(int gateway, long key) {
        return ordersByGateway.get(gateway).get(key);
    }

    void removeOrder(Order order) {
        ordersByGateway.get(order.gateway).remove(order.key);
        unusedOrders.push(order);
    }

    /** Returns the orders that pass {@code filter} by gateway and key, which does not depend on the table's history. */
    List<Order> selectOrders(Predicate<Order> filter) {
        return ordersByGateway.stream()
                .flatMap(orders ->
                        orders.values().stream().filter(filter).sorted(Comparator.comparingLong(order -> order.key)))
                .toList();
    }

    int getOrderCount() {
        return ordersByGateway.stream().mapToInt(Long2ObjectHashMap::size).sum();
    }
}
