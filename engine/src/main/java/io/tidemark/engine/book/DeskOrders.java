package io.tidemark.engine.book;

import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The orders of the desk's corrections, from their arrival until their correction ends. A member cannot cancel them. One that is not
 * a liquidation <em>waits</em> here once it is accepted, and never touches the book.
 */
public final class DeskOrders {
    /** An order and, once it has ended, its outcome. */
    public static final class Entry {
        private final long orderId;
        private final BookOrder order;
        private final int account;
        private boolean isWaiting;
        private @Nullable Reason endReason;
        private int filledQuantity;

        private Entry(long orderId, BookOrder order) {
            this.orderId = orderId;
            this.order = order;
            account = order.getAccount();
        }

        /** Is valid until the order ends. */
        public BookOrder getOrder() {
            return order;
        }

        public int getAccount() {
            return account;
        }

        public boolean isWaiting() {
            return isWaiting;
        }

        /** Returns null while the order is live, and {@code NONE} if it was filled. */
        public @Nullable Reason getEndReason() {
            return endReason;
        }

        public int getFilledQuantity() {
            return filledQuantity;
        }
    }

    private final BookOrderPool pool;
    private final Map<Long, Entry> entriesById = new TreeMap<>();
    private final Map<Integer, Entry> liveEntriesBySlot = new HashMap<>();

    public DeskOrders(BookOrderPool pool) {
        this.pool = pool;
    }

    public void addOrder(long orderId, BookOrder order) {
        addLiveEntry(orderId, order);
    }

    public @Nullable Entry findEntry(long orderId) {
        return entriesById.get(orderId);
    }

    /** The order has ended, or has never arrived. */
    public void removeEntry(long orderId) {
        entriesById.remove(orderId);
    }

    /** Returns the {@linkplain DeskOrderIds#getKind(long) kind} of any live order. */
    public Reason getKind(BookOrder order) {
        return order.isDeskOrder() ? DeskOrderIds.getKind(getEntry(order).orderId) : Reason.NONE;
    }

    /** Keeps an accepted order, unless it is for the book. */
    public boolean tryKeepOrder(BookOrder deskOrder) {
        getEntry(deskOrder).isWaiting = DeskOrderIds.isOffBook(getKind(deskOrder));
        return getEntry(deskOrder).isWaiting;
    }

    public boolean isWaiting(BookOrder order) {
        return order.isDeskOrder() && getEntry(order).isWaiting;
    }

    public void onOrderEnded(BookOrder deskOrder, Reason reason) {
        Entry entry = Objects.requireNonNull(liveEntriesBySlot.remove(deskOrder.getSlot()));
        entry.isWaiting = false;
        entry.endReason = reason;
        entry.filledQuantity = deskOrder.getFilledQuantity();
        deskOrder.setDeskOrder(false);
    }

    /** Includes the waiting orders, which are nowhere else. Between entries every order is live. */
    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, entriesById.values(), entry -> {
            Invariant.check(
                    entry.endReason == null,
                    "a correction ends in the entry that ends one of its orders",
                    entry.orderId);
            output.writeLong(entry.orderId);
            output.writeBoolean(entry.isWaiting);
            if (entry.isWaiting) {
                entry.order.writeSnapshot(output);
            } else {
                output.writeInt(entry.order.getGateway());
                output.writeLong(entry.order.getKey());
            }
        });
    }

    /** All other orders must be restored first. */
    public void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> {
            long orderId = input.readLong();
            boolean isWaiting = input.readBoolean();
            BookOrder order = isWaiting
                    ? BookOrder.readSnapshot(input, orders)
                    : Objects.requireNonNull(orders.findOrder(input.readInt(), input.readLong()));
            addLiveEntry(orderId, order).isWaiting = isWaiting;
        });
    }

    private Entry addLiveEntry(long orderId, BookOrder order) {
        var entry = new Entry(orderId, new BookOrder(pool).moveTo(order.getSlot()));
        order.setDeskOrder(true);
        entriesById.put(orderId, entry);
        liveEntriesBySlot.put(order.getSlot(), entry);
        return entry;
    }

    private Entry getEntry(BookOrder deskOrder) {
        return Objects.requireNonNull(liveEntriesBySlot.get(deskOrder.getSlot()));
    }
}
