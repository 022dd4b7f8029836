package io.tidemark.gateway;

import io.tidemark.margin.Bounds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.KeyedHash;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The pool of live orders, indexed by key and by account and order id.
 *
 * <p>No order is ever copied: the pool grows by one small chunk at a time, and a key holds the order's slot in its low
 * bits. The buckets of the hash table chain through the orders. The rare operations on all orders of a member scan two
 * bytes a slot, because a linked list would cost every order several cache misses.
 */
final class OrderTable {
    private static final int SLOT_BITS = 20;
    static final int NO_SLOT = 0;
    private static final short NO_MEMBER = -1;
    static final int MAX_ORDER_COUNT = (1 << SLOT_BITS) - 1;
    private static final int MAX_ORDERS_PER_FREE_SLOT = 7;

    private static final int CHUNK_LENGTH = 1 << 10;
    /** The hash table starts small enough for the processor's cache, and grows in few steps. */
    private static final int INITIAL_BUCKET_COUNT = 1 << 14;

    private static final int BUCKET_GROWTH_FACTOR = 8;
    private static final int MAX_BUCKET_COUNT = 1 << SLOT_BITS;

    /** This many low bits of an order id are not mixed, so an account's consecutive ids share a cache line. */
    private static final int UNMIXED_BITS = 4;

    // Growth pauses trading, so the table starts large. Unused buckets cost cache misses, whereas unused orders do not.
    private static final int EXPECTED_ORDERS_PER_ACCOUNT = 3;
    private static final int INITIAL_ORDERS_PER_ACCOUNT = 16;
    private static final int MAX_INITIAL_ORDER_COUNT = (1 << 17) - 1;

    private final AccountTable accounts;
    // By slot.
    private Order[] orders = {};
    private short[] members = {};

    private int[] buckets = new int[INITIAL_BUCKET_COUNT];
    /** A stack, because the slot that was freed last is the most likely to be in the cache. */
    private final IntArrayList freeSlots = new IntArrayList();

    private int allocatedSlotCount;
    private int highestUsedSlot;

    private int orderCount;
    private long lastOrderNumber;

    OrderTable(AccountTable accounts) {
        Invariant.check(Bounds.MAX_MEMBER_COUNT <= Short.MAX_VALUE, "a member index fits in a short");
        this.accounts = accounts;
        int accountCount = accounts.getAccounts().size();
        allocateChunks(Math.min(accountCount * INITIAL_ORDERS_PER_ACCOUNT, MAX_INITIAL_ORDER_COUNT));
        reserveBuckets(accountCount * EXPECTED_ORDERS_PER_ACCOUNT);
    }

    int getOrderCount() {
        return orderCount;
    }

    /** Returns the number of slots that listing any orders has to scan. */
    int getUsedSlotCount() {
        return highestUsedSlot;
    }

    /** Returns a value above the keys of all orders so far, and below those of all later ones. */
    long getKeyBound() {
        return (lastOrderNumber + 1) << SLOT_BITS;
    }

    /** A member's limit shrinks with the free slots, so that no member can leave the others without any. */
    boolean hasCapacity(MemberState member) {
        return member.orderCount < MAX_ORDERS_PER_FREE_SLOT * (MAX_ORDER_COUNT - orderCount);
    }

    /** Adds an order with a new key. The caller sets the fields other than the key, the account and the order id. */
    Order addOrder(AccountState account, long orderId) {
        reserveBuckets(orderCount);
        int slot = takeSlot();
        Order order = getBySlot(slot);
        order.key = ++lastOrderNumber << SLOT_BITS | slot;
        order.account = account.index;
        order.orderId = orderId;
        linkOrder(order, account.member);
        return order;
    }

    /** Returns the order that an engine reports on. An engine reports nothing after an order's end. */
    Order getByKey(long key) {
        Order order = getBySlot(toSlot(key));
        Invariant.check(order.key == key, "an engine reports on a live order", key);
        return order;
    }

    @Nullable
    Order findOrder(int account, long orderId) {
        for (int slot = buckets[toBucket(account, orderId)]; slot != NO_SLOT; ) {
            Order order = getBySlot(slot);
            if (order.orderId == orderId && order.account == account) {
                return order;
            }
            slot = order.nextInBucket;
        }
        return null;
    }

    /** Returns the order to the pool. */
    void removeOrder(Order order, MemberState member) {
        int slot = toSlot(order.key);
        unlinkFromBucket(order, slot);
        members[slot] = NO_MEMBER;
        order.key = 0;
        freeSlots.pushInt(slot);
        member.orderCount--;
        orderCount--;
    }

    /** Returns the member's orders in slot order. */
    List<Order> listOrders(MemberState member) {
        return scanMembers(member.index, member.index);
    }

    /** Returns all orders in slot order. */
    List<Order> listOrders() {
        return scanMembers(0, Short.MAX_VALUE);
    }

    int toBucket(int account, long orderId) {
        int hash = (int) KeyedHash.mixPair(account, orderId >>> UNMIXED_BITS)
                ^ ((int) orderId & ((1 << UNMIXED_BITS) - 1));
        return hash & (buckets.length - 1);
    }

    /** For {@link Prefetcher}: lists the slot of each bucket's first order in {@code slots}. */
    void loadBuckets(int[] bucketIndexes, int[] slots, int count) {
        for (int index = 0; index < count; index++) {
            slots[index] = buckets[bucketIndexes[index]];
        }
    }

    /** For {@link Prefetcher}: lists the free slots that {@code maxCount} new orders will take, and returns their number. */
    int peekFreeSlots(int[] slots, int maxCount) {
        int count = Math.min(maxCount, freeSlots.size());
        for (int index = 0; index < count; index++) {
            slots[index] = freeSlots.getInt(freeSlots.size() - 1 - index);
        }
        return count;
    }

    /** For {@link Prefetcher}: reads the orders, and returns a meaningless sum. No loop has two dependent misses. */
    long loadOrders(int[] slots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += members[slots[index]] + (orders[slots[index]] == null ? 1 : 0);
        }
        for (int index = 0; index < count; index++) {
            sum += orders[slots[index]].loadFields();
        }
        return sum;
    }

    /** Returns the order in {@code slot}, which may be free. */
    Order getBySlot(int slot) {
        return orders[slot];
    }

    /** Includes the free list, because it decides the keys of later orders. */
    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(lastOrderNumber);
        output.writeInt(highestUsedSlot);
        output.writeInt(freeSlots.size());
        for (int slot : freeSlots.toIntArray()) {
            output.writeInt(slot);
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
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            freeSlots.pushInt(input.readInt());
        }
        int restoredCount = input.readInt();
        reserveBuckets(restoredCount);
        for (int remaining = restoredCount; remaining > 0; remaining--) {
            long key = input.readLong();
            Order order = getBySlot(toSlot(key));
            order.key = key;
            order.readSnapshot(input);
            linkOrder(order, accounts.getAccount(order.account).member);
        }
        listOrders().stream()
                .filter(order -> order.isUndecided)
                .sorted(Comparator.comparingLong(order -> order.key))
                .forEach(order -> accounts.getAccount(order.account).addUndecidedOrder(order));
    }

    private List<Order> scanMembers(int firstMember, int lastMember) {
        List<Order> selection = new ArrayList<>();
        for (int slot = 0; slot <= highestUsedSlot; slot++) {
            if (members[slot] >= firstMember && members[slot] <= lastMember) {
                selection.add(orders[slot]);
            }
        }
        return selection;
    }

    private int takeSlot() {
        if (freeSlots.isEmpty()) {
            allocateChunks(++highestUsedSlot);
            return highestUsedSlot;
        }
        return freeSlots.popInt();
    }

    private void allocateChunks(int lastSlot) {
        if (lastSlot >= orders.length) {
            int capacity = Math.max(CHUNK_LENGTH, BitUtil.findNextPositivePowerOfTwo(lastSlot + 1));
            orders = Arrays.copyOf(orders, capacity);
            members = Arrays.copyOf(members, capacity);
            freeSlots.ensureCapacity(capacity);
        }
        for (; allocatedSlotCount < BitUtil.align(lastSlot + 1, CHUNK_LENGTH); allocatedSlotCount++) {
            orders[allocatedSlotCount] = new Order();
            members[allocatedSlotCount] = NO_MEMBER;
        }
    }

    private void reserveBuckets(int expectedOrderCount) {
        while (expectedOrderCount > buckets.length / 2 && buckets.length < MAX_BUCKET_COUNT) {
            buckets = new int[buckets.length * BUCKET_GROWTH_FACTOR];
            listOrders().forEach(this::linkToBucket);
        }
    }

    private void linkOrder(Order order, MemberState member) {
        linkToBucket(order);
        members[toSlot(order.key)] = (short) member.index;
        member.orderCount++;
        orderCount++;
    }

    private void linkToBucket(Order order) {
        int bucket = toBucket(order.account, order.orderId);
        order.nextInBucket = buckets[bucket];
        buckets[bucket] = toSlot(order.key);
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

    static int toSlot(long key) {
        return (int) key & MAX_ORDER_COUNT;
    }
}
