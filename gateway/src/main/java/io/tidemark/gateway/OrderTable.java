package io.tidemark.gateway;

import io.tidemark.protocol.base.Invariant;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pool of live orders and its three indexes: by key, by account and order id, and by member in order of age.
 *
 * <p>Nothing is ever copied or rehashed. The pool grows by one small chunk at a time, a key holds the order's slot in
 * its low bits, and the hash table has a fixed number of buckets that chain through the orders.
 */
final class OrderTable {
    private static final int SLOT_BITS = 20;
    private static final int NO_SLOT = 0;
    static final int MAX_ORDER_COUNT = (1 << SLOT_BITS) - 1;

    private static final int CHUNK_BITS = 10;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;
    private static final int BUCKET_BITS = 18;

    /** This many low bits of an order id are not mixed, so an account's consecutive ids share a cache line. */
    private static final int UNMIXED_BITS = 4;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int INITIAL_ORDERS_PER_ACCOUNT = 16;
    private static final int MAX_INITIAL_ORDER_COUNT = 1 << 16;

    private final AccountTable accounts;
    private final Order[][] chunks = new Order[1 << (SLOT_BITS - CHUNK_BITS)][];
    private final int[] buckets = new int[1 << BUCKET_BITS];
    private int chunkCount;
    private int highestUsedSlot;
    private int firstFreeSlot;
    private int orderCount;
    private long lastOrderNumber;

    OrderTable(AccountTable accounts) {
        this.accounts = accounts;
        allocateChunks(Math.min(accounts.getAccounts().size() * INITIAL_ORDERS_PER_ACCOUNT, MAX_INITIAL_ORDER_COUNT));
    }

    int getOrderCount() {
        return orderCount;
    }

    boolean isFull() {
        return orderCount == MAX_ORDER_COUNT;
    }

    /** Adds an order with a new key. The caller sets the fields other than the key, the account and the order id. */
    Order add(AccountState account, long orderId) {
        int slot = takeSlot();
        Order order = getBySlot(slot);
        order.key = ++lastOrderNumber << SLOT_BITS | slot;
        order.account = account.index;
        order.orderId = orderId;
        link(order, account.member);
        return order;
    }

    /** Returns the order that an engine reports on. An engine reports nothing after an order's end. */
    Order getByKey(long key) {
        Order order = getBySlot(toSlot(key));
        Invariant.check(order.key == key, "an engine reports on a live order", key);
        return order;
    }

    @Nullable
    Order find(int account, long orderId) {
        for (int slot = buckets[toBucket(account, orderId)]; slot != NO_SLOT; ) {
            Order order = getBySlot(slot);
            if (order.orderId == orderId && order.account == account) {
                return order;
            }
            slot = order.nextInBucket;
        }
        return null;
    }

    /** Returns the order to the pool. The slot freed last is used first, because it is still in the cache. */
    void remove(Order order, MemberState member) {
        int slot = toSlot(order.key);
        unlinkFromBucket(order, slot);
        unlinkFromMember(order, member);
        order.key = 0;
        order.nextInBucket = firstFreeSlot;
        firstFreeSlot = slot;
        member.orderCount--;
        orderCount--;
    }

    /** Visits the member's orders, newest first. {@code action} must not add or remove any. */
    void forEachOrder(MemberState member, Consumer<Order> action) {
        for (int slot = member.newestOrderSlot; slot != NO_SLOT; slot = getBySlot(slot).olderOfMember) {
            action.accept(getBySlot(slot));
        }
    }

    /** Returns all orders, each member's from oldest to newest. */
    List<Order> listOrders() {
        List<Order> orders = new ArrayList<>(orderCount);
        accounts.getMembers().forEach(member -> forEachOrder(member, orders::add));
        Collections.reverse(orders);
        return orders;
    }

    /** Includes the free list, because it decides the keys of later orders. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastOrderNumber);
        output.writeInt(highestUsedSlot);
        output.writeInt(firstFreeSlot);
        for (int slot = firstFreeSlot; slot != NO_SLOT; slot = getBySlot(slot).nextInBucket) {
            output.writeInt(getBySlot(slot).nextInBucket);
        }
        output.writeInt(orderCount);
        for (Order order : listOrders()) {
            output.writeLong(order.key);
            order.writeSnapshot(output);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        lastOrderNumber = input.readLong();
        highestUsedSlot = input.readInt();
        allocateChunks(highestUsedSlot);
        firstFreeSlot = input.readInt();
        for (int slot = firstFreeSlot; slot != NO_SLOT; slot = getBySlot(slot).nextInBucket) {
            getBySlot(slot).nextInBucket = input.readInt();
        }
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            long key = input.readLong();
            Order order = getBySlot(toSlot(key));
            order.key = key;
            order.readSnapshot(input);
            link(order, accounts.getAccount(order.account).member);
        }
    }

    private int takeSlot() {
        int slot = firstFreeSlot;
        if (slot == NO_SLOT) {
            allocateChunks(++highestUsedSlot);
            return highestUsedSlot;
        }
        firstFreeSlot = getBySlot(slot).nextInBucket;
        return slot;
    }

    private void allocateChunks(int lastSlot) {
        while (chunkCount <= lastSlot >>> CHUNK_BITS) {
            Order[] chunk = new Order[CHUNK_LENGTH];
            Arrays.setAll(chunk, index -> new Order());
            chunks[chunkCount++] = chunk;
        }
    }

    private void link(Order order, MemberState member) {
        int slot = toSlot(order.key);
        int bucket = toBucket(order.account, order.orderId);
        order.nextInBucket = buckets[bucket];
        buckets[bucket] = slot;

        order.newerOfMember = NO_SLOT;
        order.olderOfMember = member.newestOrderSlot;
        // The order in NO_SLOT is a sentinel that absorbs the writes at the ends of the list.
        getBySlot(order.olderOfMember).newerOfMember = slot;
        member.newestOrderSlot = slot;
        member.orderCount++;
        orderCount++;
    }

    private void unlinkFromBucket(Order order, int slot) {
        int bucket = toBucket(order.account, order.orderId);
        if (buckets[bucket] == slot) {
            buckets[bucket] = order.nextInBucket;
            return;
        }
        Order previous = getBySlot(buckets[bucket]);
        while (previous.nextInBucket != slot) {
            previous = getBySlot(previous.nextInBucket);
        }
        previous.nextInBucket = order.nextInBucket;
    }

    private void unlinkFromMember(Order order, MemberState member) {
        getBySlot(order.olderOfMember).newerOfMember = order.newerOfMember;
        getBySlot(order.newerOfMember).olderOfMember = order.olderOfMember;
        if (order.newerOfMember == NO_SLOT) {
            member.newestOrderSlot = order.olderOfMember;
        }
    }

    private Order getBySlot(int slot) {
        return chunks[slot >>> CHUNK_BITS][slot & (CHUNK_LENGTH - 1)];
    }

    private static int toSlot(long key) {
        return (int) key & MAX_ORDER_COUNT;
    }

    private static int toBucket(int account, long orderId) {
        long mixed = ((orderId >>> UNMIXED_BITS) + account * GOLDEN_RATIO) * GOLDEN_RATIO;
        return (int) (mixed >>> (Long.SIZE - BUCKET_BITS)) ^ ((int) orderId & ((1 << UNMIXED_BITS) - 1));
    }
}
