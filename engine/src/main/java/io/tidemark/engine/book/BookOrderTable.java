package io.tidemark.engine.book;

import static io.tidemark.engine.book.BookOrderPool.NO_SLOT;

import io.tidemark.protocol.base.Invariant;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The live orders, by gateway and order key. A gateway's live keys differ in their low bits, so those select the bucket
 * without a hash function. {@link #addOrder} and {@link #findOrder} return the same view.
 */
public final class BookOrderTable {
    private static final int MIN_BUCKET_COUNT = 1 << 10;
    private static final int BUCKET_GROWTH_FACTOR = 4;

    /** About 750 MB. Without it, the orders that all gateways may hold would exceed an engine's memory. */
    private static final int MAX_ORDER_COUNT = 1 << 23;

    private static final int MAX_ORDERS_PER_FREE_SLOT = 7;

    private final BookOrderPool pool;
    private final BookOrder result;
    private final BookOrder candidate;

    /** A bucket holds the slot of its first order. */
    private final int[][] bucketsByGateway;

    private final int[] orderCountsByGateway;
    private int capacity = MAX_ORDER_COUNT;
    private int orderCount;
    private long lastSequence;

    public BookOrderTable(BookOrderPool pool, int gatewayCount, int initialCapacity) {
        this.pool = pool;
        result = new BookOrder(pool);
        candidate = new BookOrder(pool);
        int bucketCount = Math.max(MIN_BUCKET_COUNT, 2 * initialCapacity / gatewayCount);
        bucketsByGateway = new int[gatewayCount][BitUtil.findNextPositivePowerOfTwo(bucketCount)];
        orderCountsByGateway = new int[gatewayCount];
    }

    /** Returns an order whose other fields the caller sets. */
    public BookOrder addOrder(int gateway, long key) {
        return insertOrder(gateway, key, pool.takeSlot(), takeSequence());
    }

    /** Like {@link #addOrder}, with a slot that the pool has handed out. */
    BookOrder insertOrder(int gateway, long key, int slot, long sequence) {
        Invariant.check(findOrder(gateway, key) == null, "orderKey is not in use", gateway, key);
        if (++orderCountsByGateway[gateway] > bucketsByGateway[gateway].length / 2) {
            growBuckets(gateway);
        }
        orderCount++;
        result.moveTo(slot);
        result.setSequence(sequence);
        result.setGateway(gateway);
        result.setKey(key);
        linkToBucket(result, bucketsByGateway[gateway]);
        return result;
    }

    public @Nullable BookOrder findOrder(int gateway, long key) {
        for (int slot = getFirstInBucket(gateway, key); slot != NO_SLOT; slot = result.getNextInBucket()) {
            if (result.moveTo(slot).getKey() == key) {
                return result;
            }
        }
        return null;
    }

    int getFirstInBucket(int gateway, long key) {
        int[] buckets = bucketsByGateway[gateway];
        return buckets[toBucket(buckets, key)];
    }

    /** The order, except for its sequence number, stays readable until the next {@link #addOrder}. */
    public void removeOrder(BookOrder order) {
        int[] buckets = bucketsByGateway[order.getGateway()];
        int bucket = toBucket(buckets, order.getKey());
        if (buckets[bucket] == order.getSlot()) {
            buckets[bucket] = order.getNextInBucket();
        } else {
            candidate.moveTo(buckets[bucket]);
            while (candidate.getNextInBucket() != order.getSlot()) {
                Invariant.check(candidate.getSlot() != NO_SLOT, "a removed order is live", order.getKey());
                candidate.moveTo(candidate.getNextInBucket());
            }
            candidate.setNextInBucket(order.getNextInBucket());
        }
        orderCountsByGateway[order.getGateway()]--;
        orderCount--;
        order.setSequence(0);
        pool.releaseSlot(order.getSlot());
    }

    /**
     * Returns a new view of each order that passes {@code filter}, by gateway and key, which does not depend on the
     * table's history.
     */
    public List<BookOrder> selectOrders(Predicate<BookOrder> filter) {
        List<BookOrder> selection = new ArrayList<>();
        for (int[] buckets : bucketsByGateway) {
            visitOrders(buckets, order -> {
                if (filter.test(order)) {
                    selection.add(new BookOrder(pool).moveTo(order.getSlot()));
                }
            });
        }
        selection.sort(Comparator.comparingInt(BookOrder::getGateway).thenComparingLong(BookOrder::getKey));
        return selection;
    }

    public int getOrderCount(int gateway) {
        return orderCountsByGateway[gateway];
    }

    /** Returns the sequence number of a request that arrives now. */
    public long takeSequence() {
        return ++lastSequence;
    }

    /** Returns a value above the sequence numbers of all orders so far, and no higher than that of any later one. */
    public long getSequenceBound() {
        return lastSequence + 1;
    }

    /** Returns a slot beyond which no order is live. */
    public int getLastSlot() {
        return orderCount == 0 ? NO_SLOT : pool.getHighestUsedSlot();
    }

    /** Precedes the orders, which those that queue them write. */
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(capacity);
        output.writeLong(lastSequence);
        pool.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        capacity = input.readInt();
        lastSequence = input.readLong();
        pool.readSnapshot(input);
    }

    public int getOrderCount() {
        return orderCount;
    }

    /** A gateway's limit shrinks with the free slots, so that no gateway can leave the others without any. */
    public boolean isBeyondCapacity(int gateway) {
        return orderCountsByGateway[gateway] > MAX_ORDERS_PER_FREE_SLOT * (capacity - orderCount);
    }

    public int getCapacity() {
        return capacity;
    }

    /** Orders beyond a lowered capacity stay. */
    public void setCapacity(int maxOrderCount) {
        capacity = Math.min(maxOrderCount, MAX_ORDER_COUNT);
    }

    /** {@code visitor} may link the order to another bucket. */
    private void visitOrders(int[] buckets, Consumer<BookOrder> visitor) {
        for (int firstSlot : buckets) {
            for (int slot = firstSlot; slot != NO_SLOT; ) {
                slot = candidate.moveTo(slot).getNextInBucket();
                visitor.accept(candidate);
            }
        }
    }

    private void growBuckets(int gateway) {
        int[] grownBuckets = new int[bucketsByGateway[gateway].length * BUCKET_GROWTH_FACTOR];
        visitOrders(bucketsByGateway[gateway], order -> linkToBucket(order, grownBuckets));
        bucketsByGateway[gateway] = grownBuckets;
    }

    private static void linkToBucket(BookOrder order, int[] buckets) {
        int bucket = toBucket(buckets, order.getKey());
        order.setNextInBucket(buckets[bucket]);
        buckets[bucket] = order.getSlot();
    }

    private static int toBucket(int[] buckets, long key) {
        return (int) key & (buckets.length - 1);
    }
}
