package io.tidemark.gateway.state;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.KeyedHash;
import io.tidemark.protocol.wire.LotsReservedDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The pool of live orders, indexed by key and by account and order id.
 *
 * <p>No order is ever copied: the pool grows by one small chunk at a time, and a key holds the order's slot in its low
 * bits. The buckets of the hash table chain through the orders. {@link AccountOrders} lists those of each account.
 */
public final class OrderTable {
    public static final int SLOT_BITS = 20;
    public static final int NO_SLOT = 0;
    private static final int SAMPLED_SLOT_COUNT = 1 << 10;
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

    private final AccountStates accounts;
    /** By slot. */
    private Order[] orders = {};

    private final AccountOrders accountOrders = new AccountOrders();
    private final ReservableOrders reservableOrders = new ReservableOrders();

    private int[] buckets = new int[INITIAL_BUCKET_COUNT];
    /** A stack, because the slot that was freed last is the most likely to be in the cache. */
    private final IntArrayList freeSlots = new IntArrayList();

    private int allocatedSlotCount;
    private int highestUsedSlot;

    private int capacity = MAX_ORDER_COUNT;
    private int orderCount;
    private int fixOrderCount;
    private long lastOrderNumber;

    public OrderTable(AccountStates accounts) {

        this.accounts = accounts;
        int accountCount = accounts.getAccounts().size();
        allocateChunks(Math.min(accountCount * INITIAL_ORDERS_PER_ACCOUNT, MAX_INITIAL_ORDER_COUNT));
        ensureBuckets(accountCount * EXPECTED_ORDERS_PER_ACCOUNT);
    }

    public int getOrderCount() {
        return orderCount;
    }

    /** Returns the number of slots that a scan of all orders has to visit. */
    public int getUsedSlotCount() {
        return highestUsedSlot;
    }

    /** Returns a value above the keys of all orders so far, and below those of all later ones. */
    public long getKeyBound() {
        return getNumberBound() << SLOT_BITS;
    }

    /** Like {@link #getKeyBound}, for {@link Order#getNumber}. */
    public long getNumberBound() {
        return lastOrderNumber + 1;
    }

    /** A member's limit shrinks with the free slots, so that no member can leave the others without any. */
    public boolean hasCapacity(GatewayMember member) {
        return member.orderCount < MAX_ORDERS_PER_FREE_SLOT * (getCapacity() - orderCount);
    }

    public boolean hasCapacityForClose(GatewayMember member) {
        return member.orderCount < 2 * MAX_ORDERS_PER_FREE_SLOT * (getCapacity() - orderCount);
    }

    /** A FIX order takes the memory of two, because its session has a record of it too. */
    public int getCapacity() {
        return Math.max(0, capacity - fixOrderCount);
    }

    /** Orders beyond a lowered capacity stay. */
    public void setCapacity(int maxOrderCount) {
        capacity = Math.min(maxOrderCount, MAX_ORDER_COUNT);
    }

    /** Adds an order with a new key. The caller sets the fields other than the key, the account and the order id. */
    public Order addOrder(AccountState account, long orderId) {
        ensureBuckets(orderCount);
        int slot = takeSlot();
        Order order = getBySlot(slot);
        order.key = ++lastOrderNumber << SLOT_BITS | slot;
        order.account = account.index;
        order.orderId = orderId;
        linkOrder(order, account);
        return order;
    }

    /** Returns the order that an engine reports on. An engine reports nothing after an order's end. */
    public Order getByKey(long key) {
        Order order = getBySlot(toSlot(key));
        Invariant.check(order.key == key, "an engine reports on a live order", key);
        return order;
    }

    public @Nullable Order findOrder(int account, long orderId) {
        for (int slot = buckets[toBucket(account, orderId)]; slot != NO_SLOT; ) {
            Order order = getBySlot(slot);
            if (order.orderId == orderId && order.account == account) {
                return order;
            }
            slot = order.nextInBucket;
        }
        return null;
    }

    /** The order's request id must stay until {@link #removeUndecidedOrder}. */
    public void addUndecidedOrder(Order order, AccountState account) {
        account.addUndecidedOrder(order);
        if (order.orderId > 0) {
            reservableOrders.addOrder(order);
        }
    }

    public void removeUndecidedOrder(Order order, AccountState account) {
        account.removeUndecidedOrder(order);
        if (order.orderId > 0) {
            reservableOrders.removeOrder(order);
        }
    }

    public @Nullable Order findReservedOrder(LotsReservedDecoder reservation) {
        return reservableOrders.findOrder(reservation);
    }

    /** Returns the order to the pool. */
    public void removeOrder(Order order, AccountState account) {
        int slot = toSlot(order.key);
        unlinkFromBucket(order, slot);
        accountOrders.removeSlot(account, slot);
        order.key = 0;
        freeSlots.pushInt(slot);
        account.member.orderCount--;
        orderCount--;
        fixOrderCount -= order.orderId < 0 ? 1 : 0;
    }

    /** Returns the orders of {@code selectedAccounts}, oldest first, in a new list. */
    public List<Order> listOrders(List<AccountState> selectedAccounts) {
        return selectedAccounts.stream()
                .filter(account -> account.orderCount > 0)
                .flatMap(this::streamOrders)
                .sorted(Comparator.comparingLong(order -> order.key))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Returns all orders in slot order. */
    public List<Order> listOrders() {
        return Arrays.stream(orders, 0, highestUsedSlot + 1)
                .filter(order -> order.key != 0)
                .toList();
    }

    /** Returns the account's orders by unsigned id. */
    public Stream<Order> streamOrders(AccountState account) {
        return streamFromSlot(account.firstSlot);
    }

    /** With {@link #findNextOrder}, visits the same orders as {@link #streamOrders(AccountState)} without allocating. */
    public @Nullable Order findFirstOrder(AccountState account) {
        return account.firstSlot == NO_SLOT ? null : getBySlot(account.firstSlot);
    }

    public @Nullable Order findNextOrder(Order order) {
        int slot = accountOrders.getNextSlot(toSlot(order.key));
        return slot == NO_SLOT ? null : getBySlot(slot);
    }

    /**
     * Like {@link #streamOrders(AccountState)}, from {@code firstOrderId} on. If that order has ended, the search starts at the
     * nearest earlier one in a sample of the slots.
     */
    public Stream<Order> streamOrders(AccountState account, long firstOrderId) {
        Order start = findOrder(account.index, firstOrderId);
        if (start == null) {
            start = IntStream.iterate(
                            1,
                            slot -> slot <= highestUsedSlot,
                            slot -> slot + (highestUsedSlot / SAMPLED_SLOT_COUNT | 1))
                    .mapToObj(this::getBySlot)
                    .filter(order -> order.key != 0
                            && order.account == account.index
                            && Long.compareUnsigned(order.orderId, firstOrderId) < 0)
                    .max(Comparator.comparing(order -> order.orderId, Long::compareUnsigned))
                    .orElse(null);
        }
        return streamFromSlot(start == null ? account.firstSlot : toSlot(start.key))
                .dropWhile(order -> Long.compareUnsigned(order.orderId, firstOrderId) < 0);
    }

    public int toBucket(int account, long orderId) {
        int hash = (int) KeyedHash.mixPair(account, orderId >>> UNMIXED_BITS)
                ^ ((int) orderId & ((1 << UNMIXED_BITS) - 1));
        return hash & (buckets.length - 1);
    }

    /** For prefetching: reads the free orders that {@code maxCount} new ones will take, and returns a meaningless sum. */
    public long loadFreeOrders(int maxCount) {
        long sum = 0;
        for (int index = Math.max(0, freeSlots.size() - maxCount); index < freeSlots.size(); index++) {
            sum += orders[freeSlots.getInt(index)].loadFields();
        }
        return sum;
    }

    /** For prefetching: returns the slot of the first order in {@code bucket}. */
    public int getFirstSlot(int bucket) {
        return buckets[bucket];
    }

    /** For {@code Prefetcher}: reads the orders, and returns a meaningless sum. No loop has two dependent misses. */
    public long loadOrders(int[] slots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += orders[slots[index]] == null ? 1 : 0;
        }
        for (int index = 0; index < count; index++) {
            sum += orders[slots[index]].loadFields();
        }
        return sum;
    }

    /** Returns the order in {@code slot}, which may be free. */
    public Order getBySlot(int slot) {
        return orders[slot];
    }

    /** Includes the free list, because it decides the keys of later orders. */
    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(capacity);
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

    public void readSnapshot(DataInput input) throws IOException {
        capacity = input.readInt();
        lastOrderNumber = input.readLong();
        highestUsedSlot = input.readInt();
        allocateChunks(highestUsedSlot);
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            freeSlots.pushInt(input.readInt());
        }
        int restoredCount = input.readInt();
        ensureBuckets(restoredCount);
        long[] keys = new long[restoredCount];
        for (int index = 0; index < restoredCount; index++) {
            keys[index] = input.readLong();
            Order order = getBySlot(toSlot(keys[index]));
            order.key = keys[index];
            order.readSnapshot(input);
        }
        Arrays.sort(keys);
        for (long key : keys) {
            Order order = getByKey(key);
            AccountState account = accounts.getAccount(order.account);
            linkOrder(order, account);
            if (order.isUndecided) {
                addUndecidedOrder(order, account);
            }
        }
    }

    private Stream<Order> streamFromSlot(int firstSlot) {
        return IntStream.iterate(firstSlot, slot -> slot != NO_SLOT, accountOrders::getNextSlot)
                .mapToObj(this::getBySlot);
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
            int length = Math.max(CHUNK_LENGTH, BitUtil.findNextPositivePowerOfTwo(lastSlot + 1));
            orders = Arrays.copyOf(orders, length);
            accountOrders.setCapacity(length);
            freeSlots.ensureCapacity(length);
        }
        for (; allocatedSlotCount < BitUtil.align(lastSlot + 1, CHUNK_LENGTH); allocatedSlotCount++) {
            orders[allocatedSlotCount] = new Order();
        }
    }

    private void ensureBuckets(int expectedOrderCount) {
        while (expectedOrderCount > buckets.length / 2 && buckets.length < MAX_BUCKET_COUNT) {
            buckets = new int[buckets.length * BUCKET_GROWTH_FACTOR];
            listOrders().forEach(this::linkToBucket);
        }
    }

    private void linkOrder(Order order, AccountState account) {
        linkToBucket(order);
        accountOrders.addSlot(account, toSlot(order.key), order.orderId);
        account.member.orderCount++;
        orderCount++;
        fixOrderCount += order.orderId < 0 ? 1 : 0;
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

    public static int toSlot(long key) {
        return (int) key & MAX_ORDER_COUNT;
    }
}
