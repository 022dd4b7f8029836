package io.tidemark.engine;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.base.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The live orders, by gateway and order key. It reuses the objects of ended orders. A gateway's live keys differ in their
 * low bits, so those select the bucket without a hash function.
 */
final class OrderTable {
    private static final int INITIAL_BUCKET_COUNT = 1 << 10;
    private static final int BUCKET_GROWTH_FACTOR = 4;

    private final @Nullable Order[][] bucketsByGateway;
    private final int[] orderCountsByGateway;

    /** A stack, because the order that ended last is the most likely to be in the cache. */
    private Order[] unusedOrders = new Order[INITIAL_BUCKET_COUNT];

    private int unusedCount;

    OrderTable(int gatewayCount) {
        bucketsByGateway = new Order[gatewayCount][INITIAL_BUCKET_COUNT];
        orderCountsByGateway = new int[gatewayCount];
    }

    /** Returns an order whose other fields the caller sets. */
    Order addOrder(int gateway, long key) {
        Invariant.check(findOrder(gateway, key) == null, "orderKey is not in use", gateway, key);
        if (++orderCountsByGateway[gateway] > bucketsByGateway[gateway].length / 2) {
            growBuckets(gateway);
        }
        Order order = unusedCount == 0 ? new Order() : unusedOrders[--unusedCount];
        order.gateway = gateway;
        order.key = key;
        linkToBucket(order);
        return order;
    }

    @Nullable
    Order findOrder(int gateway, long key) {
        Order order = getFirstInBucket(gateway, key);
        while (order != null && order.key != key) {
            order = order.nextInBucket;
        }
        return order;
    }

    @Nullable
    Order getFirstInBucket(int gateway, long key) {
        return bucketsByGateway[gateway][toBucket(gateway, key)];
    }

    /** For prefetching: reads the buckets of the keys, and returns a meaningless sum. */
    long loadBuckets(int[] gateways, long[] keys, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getFirstInBucket(gateways[index], keys[index]) == null ? 1 : 0;
        }
        return sum;
    }

    /** For prefetching: reads the objects that {@code count} new orders will reuse, and returns a meaningless sum. */
    long loadUnusedOrders(int count) {
        long sum = 0;
        for (int index = Math.max(0, unusedCount - count); index < unusedCount; index++) {
            sum += unusedOrders[index].loadFields();
        }
        return sum;
    }

    void removeOrder(Order order) {
        Order previous = requireNonNull(getFirstInBucket(order.gateway, order.key));
        if (previous == order) {
            bucketsByGateway[order.gateway][toBucket(order.gateway, order.key)] = order.nextInBucket;
        } else {
            while (previous.nextInBucket != order) {
                previous = requireNonNull(previous.nextInBucket);
            }
            previous.nextInBucket = order.nextInBucket;
        }
        orderCountsByGateway[order.gateway]--;
        if (unusedCount == unusedOrders.length) {
            unusedOrders = Arrays.copyOf(unusedOrders, 2 * unusedCount);
        }
        unusedOrders[unusedCount++] = order;
    }

    /** Returns the orders that pass {@code filter} by gateway and key, which does not depend on the table's history. */
    List<Order> selectOrders(Predicate<Order> filter) {
        return IntStream.range(0, bucketsByGateway.length)
                .mapToObj(this::listOrders)
                .flatMap(orders -> orders.stream().filter(filter).sorted(Comparator.comparingLong(order -> order.key)))
                .toList();
    }

    int getOrderCount() {
        return IntStream.of(orderCountsByGateway).sum();
    }

    private List<Order> listOrders(int gateway) {
        List<Order> orders = new ArrayList<>(orderCountsByGateway[gateway]);
        for (Order first : bucketsByGateway[gateway]) {
            for (Order order = first; order != null; order = order.nextInBucket) {
                orders.add(order);
            }
        }
        return orders;
    }

    private void growBuckets(int gateway) {
        List<Order> orders = listOrders(gateway);
        bucketsByGateway[gateway] = new Order[bucketsByGateway[gateway].length * BUCKET_GROWTH_FACTOR];
        orders.forEach(this::linkToBucket);
    }

    private void linkToBucket(Order order) {
        order.nextInBucket = getFirstInBucket(order.gateway, order.key);
        bucketsByGateway[order.gateway][toBucket(order.gateway, order.key)] = order;
    }

    private int toBucket(int gateway, long key) {
        return (int) key & (bucketsByGateway[gateway].length - 1);
    }
}
