package io.tidemark.engine.matching;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderPool;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/** Orders that are off the book, by account: the first waits for a top-up, and the others wait behind it. */
public final class WaitingOrders {
    static final int NO_MEMBER = -1;

    private final BookOrderPool pool;

    private static final class AccountQueue {
        /** The order that holds the claim stays first. */
        int firstSlot;

        /** By sequence number, because an order that returns from the {@link HeldOrders} precedes some that are here. */
        final NavigableMap<Long, Integer> laterSlots = new TreeMap<>();

        AccountQueue(int firstSlot) {
            this.firstSlot = firstSlot;
        }
    }

    /** Every new order looks its account up, which must not allocate. */
    private final Int2ObjectHashMap<AccountQueue> queuesByAccount = new Int2ObjectHashMap<>();

    /** By account, the member of the resting order whose top-up the first order waits for, if not for its own. */
    private final Map<Integer, Integer> makerMembersByAccount = new TreeMap<>();

    private final Map<Integer, Long> waitStartsNsBySlot = new TreeMap<>();

    public WaitingOrders(BookOrderPool pool) {
        this.pool = pool;
    }

    boolean hasQueue(int account) {
        return !queuesByAccount.isEmpty() && queuesByAccount.containsKey(account);
    }

    void appendOrder(BookOrder order, long nowNs) {
        enqueueOrder(order);
        waitStartsNsBySlot.put(order.getSlot(), nowNs);
    }

    /** Returns {@code Long.MAX_VALUE} for an order that does not wait. */
    long getWaitStartNs(BookOrder order) {
        return waitStartsNsBySlot.getOrDefault(order.getSlot(), Long.MAX_VALUE);
    }

    private void enqueueOrder(BookOrder order) {
        AccountQueue queue = queuesByAccount.get(order.getAccount());
        if (queue == null) {
            queuesByAccount.put(order.getAccount(), new AccountQueue(order.getSlot()));
        } else {
            queue.laterSlots.put(order.getSequence(), order.getSlot());
        }
    }

    /** Returns a new view of the order that holds the account's claim. The account must have a queue. */
    BookOrder getFirstOrder(int account) {
        return new BookOrder(pool).moveTo(Objects.requireNonNull(queuesByAccount.get(account)).firstSlot);
    }

    void setMakerMember(int account, int member) {
        makerMembersByAccount.put(account, member);
    }

    /** Returns the member of the resting order that the account waits for, or {@code defaultMember} if it waits for none. */
    int getMakerMember(int account, int defaultMember) {
        return makerMembersByAccount.getOrDefault(account, defaultMember);
    }

    /** Ends the account's wait for a resting order, and returns that order's member or {@link #NO_MEMBER}. */
    int removeMakerMember(int account) {
        return Objects.requireNonNullElse(makerMembersByAccount.remove(account), NO_MEMBER);
    }

    void removeOrder(BookOrder order) {
        AccountQueue queue = queuesByAccount.get(order.getAccount());
        if (queue == null) {
            return;
        }
        waitStartsNsBySlot.remove(order.getSlot());
        if (queue.firstSlot != order.getSlot()) {
            queue.laterSlots.remove(order.getSequence(), order.getSlot());
        } else if (queue.laterSlots.isEmpty()) {
            queuesByAccount.remove(order.getAccount());
        } else {
            queue.firstSlot = queue.laterSlots.pollFirstEntry().getValue();
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        List<Integer> slots = new TreeMap<>(queuesByAccount)
                .values().stream()
                        .flatMap(queue -> Stream.concat(Stream.of(queue.firstSlot), queue.laterSlots.values().stream()))
                        .toList();
        BookOrder order = new BookOrder(pool);
        Snapshots.writeEach(output, slots, slot -> order.moveTo(slot).writeSnapshot(output));
        Snapshots.writeEach(output, makerMembersByAccount.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeInt(entry.getValue());
        });
    }

    void writeWaitStarts(DataOutput output) throws IOException {
        Snapshots.writeEach(output, waitStartsNsBySlot.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
    }

    void readWaitStarts(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> waitStartsNsBySlot.put(input.readInt(), input.readLong()));
    }

    void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> enqueueOrder(BookOrder.readSnapshot(input, orders)));
        Snapshots.readEach(input, () -> setMakerMember(input.readInt(), input.readInt()));
    }
}
