package io.tidemark.gateway;

import io.tidemark.margin.Bounds;
import io.tidemark.protocol.base.Invariant;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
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

    private static final int CHUNK_BITS = 10;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;
    private static final int RECORD_WORD_COUNT = Order.RECORD_LENGTH / Long.BYTES;
    /** The hash table starts small enough for the processor's cache, and grows in few steps. */
    private static final int INITIAL_BUCKET_COUNT = 1 << 14;

    private static final int BUCKET_GROWTH_FACTOR = 8;
    private static final int MAX_BUCKET_COUNT = 1 << SLOT_BITS;

    /** This many low bits of an order id are not mixed, so an account's consecutive ids share a cache line. */
    private static final int UNMIXED_BITS = 4;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int INITIAL_ORDERS_PER_ACCOUNT = 16;
    private static final int MAX_INITIAL_ORDER_COUNT = 1 << 16;

    private final AccountTable accounts;
    // By slot.
    private final long[][] chunks = new long[(MAX_ORDER_COUNT + 1) / CHUNK_LENGTH][];
    private final Order current = new Order();
    private final Order other = new Order();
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
        allocateChunks(Math.min(accounts.getAccounts().size() * INITIAL_ORDERS_PER_ACCOUNT, MAX_INITIAL_ORDER_COUNT));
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
        order.setKey(++lastOrderNumber << SLOT_BITS | slot);
        order.setAccount(account.index);
        order.setOrderId(orderId);
        linkOrder(order, account.member);
        return order;
    }

    /** Returns the order that an engine reports on. An engine reports nothing after an order's end. */
    Order getByKey(long key) {
        Order order = getBySlot(toSlot(key));
        Invariant.check(order.getKey() == key, "an engine reports on a live order", key);
        return order;
    }

    @Nullable
    Order findOrder(int account, long orderId) {
        return findOrder(current, account, orderId);
    }

    /** Like {@link #findOrder}, but leaves the order that is being changed valid. */
    @Nullable
    Order inspectOrder(int account, long orderId) {
        return findOrder(other, account, orderId);
    }

    private @Nullable Order findOrder(Order view, int account, long orderId) {
        for (int slot = buckets[toBucket(account, orderId)]; slot != NO_SLOT; ) {
            Order order = moveView(view, slot);
            if (order.getOrderId() == orderId && order.getAccount() == account) {
                return order;
            }
            slot = order.getNextInBucket();
        }
        return null;
    }

    /** Returns the order to the pool. */
    void removeOrder(Order order, MemberState member) {
        int slot = toSlot(order.getKey());
        unlinkFromBucket(order, slot);
        members[slot] = NO_MEMBER;
        order.setKey(0);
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
        long mixed = ((orderId >>> UNMIXED_BITS) + account * GOLDEN_RATIO) * GOLDEN_RATIO;
        int hash = (int) (mixed >>> (Long.SIZE - SLOT_BITS)) ^ ((int) orderId & ((1 << UNMIXED_BITS) - 1));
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
            int slot = slots[index];
            long[] chunk = chunks[slot >>> CHUNK_BITS];
            int start = (slot & (CHUNK_LENGTH - 1)) * RECORD_WORD_COUNT;
            sum += members[slot]
                    + chunk[start]
                    + chunk[start + RECORD_WORD_COUNT / 2]
                    + chunk[start + RECORD_WORD_COUNT - 1];
        }
        return sum;
    }

    /** Returns the order in {@code slot}, which may be free. */
    Order getBySlot(int slot) {
        return moveView(current, slot);
    }

    private Order moveView(Order view, int slot) {
        return view.moveTo(chunks[slot >>> CHUNK_BITS], slot & (CHUNK_LENGTH - 1));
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
            output.writeLong(order.getKey());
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
            order.setKey(key);
            order.readSnapshot(input);
            linkOrder(order, accounts.getAccount(order.getAccount()).member);
        }
    }

    private List<Order> scanMembers(int firstMember, int lastMember) {
        List<Order> selection = new ArrayList<>();
        for (int slot = 0; slot <= highestUsedSlot; slot++) {
            if (members[slot] >= firstMember && members[slot] <= lastMember) {
                selection.add(moveView(new Order(), slot));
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
        if (lastSlot >= members.length) {
            int capacity = Math.max(CHUNK_LENGTH, BitUtil.findNextPositivePowerOfTwo(lastSlot + 1));
            members = Arrays.copyOf(members, capacity);
            freeSlots.ensureCapacity(capacity);
        }
        for (; allocatedSlotCount < BitUtil.align(lastSlot + 1, CHUNK_LENGTH); allocatedSlotCount++) {
            if (allocatedSlotCount % CHUNK_LENGTH == 0) {
                chunks[allocatedSlotCount >>> CHUNK_BITS] = new long[CHUNK_LENGTH * RECORD_WORD_COUNT];
            }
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
        members[toSlot(order.getKey())] = (short) member.index;
        member.orderCount++;
        orderCount++;
    }

    private void linkToBucket(Order order) {
        int bucket = toBucket(order.getAccount(), order.getOrderId());
        order.setNextInBucket(buckets[bucket]);
        buckets[bucket] = toSlot(order.getKey());
    }

    private void unlinkFromBucket(Order order, int slot) {
        int bucket = toBucket(order.getAccount(), order.getOrderId());
        if (buckets[bucket] == slot) {
            buckets[bucket] = order.getNextInBucket();
            return;
        }
        Order previous = moveView(other, buckets[bucket]);
        while (previous.getNextInBucket() != slot) {
            previous = moveView(other, previous.getNextInBucket());
        }
        previous.setNextInBucket(order.getNextInBucket());
    }

    static int toSlot(long key) {
        return (int) key & MAX_ORDER_COUNT;
    }
}
