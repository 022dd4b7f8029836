package io.tidemark.engine.limits;

import static io.tidemark.engine.book.BookOrderPool.NO_SLOT;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an account's requests in one contract in the order sent. While one of them waits for lots of a position limit, the
 * later orders stay off the book, although they are accepted or replaced as usual.
 */
public final class DeferredOrders {
    /** Bounds the work that one member's waiting requests add to a log entry. */
    private static final int MAX_COUNT_PER_MEMBER = 1 << 12;

    private final ExchangeSettings settings;
    private final BookOrderPool pool;

    /** Each queue holds slots by sequence number. A request that waits for lots has {@code NO_SLOT}. */
    private final Long2ObjectHashMap<NavigableMap<Long, Integer>> queuesByAccountAndContract =
            new Long2ObjectHashMap<>();

    /** The orders that are first in their queues, by sequence number. It is empty between entries. */
    private final NavigableMap<Long, Integer> readySlots = new TreeMap<>();

    private final Int2IntCounterMap countsByMember = new Int2IntCounterMap(0);

    public DeferredOrders(ExchangeSettings settings, BookOrderPool pool) {
        this.settings = settings;
        this.pool = pool;
    }

    public boolean hasCapacity(BookOrder order) {
        return countsByMember.get(getMember(order)) < MAX_COUNT_PER_MEMBER;
    }

    public boolean hasEarlierRequest(BookOrder order) {
        NavigableMap<Long, Integer> queue = findQueue(order);
        return queue != null && queue.firstKey() < order.getSequence();
    }

    void addWaitingRequest(BookOrder order, long sequence) {
        addElement(order, sequence, NO_SLOT);
    }

    public void addOrder(BookOrder order) {
        addElement(order, order.getSequence(), order.getSlot());
    }

    /** Returns false if the order is not deferred. */
    public boolean tryRemoveOrder(BookOrder order) {
        NavigableMap<Long, Integer> queue = findQueue(order);
        boolean isDeferred = queue != null && queue.getOrDefault(order.getSequence(), NO_SLOT) != NO_SLOT;
        if (isDeferred) {
            removeRequest(order, order.getSequence());
        }
        return isDeferred;
    }

    void removeRequest(BookOrder order, long sequence) {
        NavigableMap<Long, Integer> queue = Objects.requireNonNull(findQueue(order));
        queue.remove(sequence);
        readySlots.remove(sequence);
        countsByMember.decrementAndGet(getMember(order));
        Map.Entry<Long, Integer> first = queue.firstEntry();
        if (first == null) {
            queuesByAccountAndContract.remove(toKey(order));
        } else if (first.getValue() != NO_SLOT) {
            readySlots.put(first.getKey(), first.getValue());
        }
    }

    /** Removes the oldest order that no request precedes any more, and returns a new view of it. */
    public @Nullable BookOrder removeReadyOrder() {
        if (readySlots.isEmpty()) {
            return null;
        }
        BookOrder order = new BookOrder(pool).moveTo(readySlots.firstEntry().getValue());
        removeRequest(order, order.getSequence());
        return order;
    }

    /** Leaves out the waiting requests, which {@link EngineLots} adds again. */
    public void writeSnapshot(DataOutput output) throws IOException {
        List<Integer> slots = queuesByAccountAndContract.values().stream()
                .flatMap(queue -> queue.values().stream())
                .filter(slot -> slot != NO_SLOT)
                .sorted()
                .toList();
        BookOrder order = new BookOrder(pool);
        Snapshots.writeEach(output, slots, slot -> order.moveTo(slot).writeSnapshot(output));
    }

    public void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> addOrder(BookOrder.readSnapshot(input, orders)));
    }

    private void addElement(BookOrder order, long sequence, int slot) {
        queuesByAccountAndContract
                .computeIfAbsent(toKey(order), (long key) -> new TreeMap<>())
                .put(sequence, slot);
        countsByMember.incrementAndGet(getMember(order));
    }

    private @Nullable NavigableMap<Long, Integer> findQueue(BookOrder order) {
        return queuesByAccountAndContract.isEmpty() ? null : queuesByAccountAndContract.get(toKey(order));
    }

    private int getMember(BookOrder order) {
        return settings.getReferenceData().getAccountMember(order.getAccount());
    }

    private static long toKey(BookOrder order) {
        return (long) order.getAccount() << Integer.SIZE | order.getContract();
    }
}
