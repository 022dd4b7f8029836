package io.tidemark.gateway.prefetch;

import static io.tidemark.gateway.prefetch.Prefetcher.WINDOW_LENGTH;

import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;

/** The part of {@link Prefetcher} that loads the buckets and the orders of the {@link OrderTable}. */
final class OrderPrefetcher {
    private final OrderTable orders;

    private final int[] newOrderBuckets = new int[WINDOW_LENGTH];
    private int newOrderCount;

    private final int[] liveOrderBuckets = new int[WINDOW_LENGTH];
    private final long[] liveOrderIds = new long[WINDOW_LENGTH];
    private int liveOrderCount;

    private final int[] slots = new int[WINDOW_LENGTH];

    OrderPrefetcher(OrderTable orders) {
        this.orders = orders;
    }

    void addNewOrder(int account, long orderId) {
        newOrderBuckets[newOrderCount++] = orders.toBucket(account, orderId);
    }

    void addLiveOrder(int account, long orderId) {
        liveOrderBuckets[liveOrderCount] = orders.toBucket(account, orderId);
        liveOrderIds[liveOrderCount++] = orderId;
    }

    /** Empties the window, and returns a meaningless sum. */
    long loadWindow() {
        orders.loadBuckets(newOrderBuckets, slots, newOrderCount);
        long sum = orders.loadOrders(slots, orders.peekFreeSlots(slots, newOrderCount));
        newOrderCount = 0;

        orders.loadBuckets(liveOrderBuckets, slots, liveOrderCount);
        while (liveOrderCount > 0) {
            sum += orders.loadOrders(slots, liveOrderCount);
            advanceSearches();
        }
        return sum;
    }

    /** Keeps the searches that have not found their order id, each at the next order of its bucket. */
    private void advanceSearches() {
        int remainingCount = 0;
        for (int index = 0; index < liveOrderCount; index++) {
            Order order = orders.getBySlot(slots[index]);
            if (order.orderId != liveOrderIds[index] && order.nextInBucket != OrderTable.NO_SLOT) {
                slots[remainingCount] = order.nextInBucket;
                liveOrderIds[remainingCount++] = liveOrderIds[index];
            }
        }
        liveOrderCount = remainingCount;
    }
}
