package io.tidemark.gateway.order;

import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.OrderTable;
import io.tidemark.gateway.state.UnconfirmedRequest;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The pool of {@link UnconfirmedRequest}s, and the operations on an order's list of them. */
public final class UnconfirmedRequests {
    public static final int MAX_COUNT_PER_ORDER = 1 << 10;
    private static final int MAX_COUNT = 1 << 19;

    // The end of an order responds to all of its late requests in one entry.
    public static final int MAX_LATE_COUNT_PER_ORDER = 16;
    static final int MAX_LATE_COUNT = 1 << 11;

    private static final int INITIAL_FREE_COUNT = 1 << 9;

    private @Nullable UnconfirmedRequest firstFree;
    private int count;
    private int lateCount;

    public UnconfirmedRequests() {
        for (int index = 0; index < INITIAL_FREE_COUNT; index++) {
            addToFreeList(new UnconfirmedRequest());
        }
    }

    public boolean hasCapacity(Order order) {
        return getListLength(order) < MAX_COUNT_PER_ORDER && count < MAX_COUNT;
    }

    /** A replace that only reduces its order may exceed the other limits. */
    public boolean hasCapacityForReduction(Order order) {
        return order.firstPending == null || (getListLength(order) < 2 * MAX_COUNT_PER_ORDER && count < 2 * MAX_COUNT);
    }

    /** For a request that arrives while its order is being cancelled. */
    public boolean hasLateCapacity(Order order) {
        return getListLength(order) < MAX_LATE_COUNT_PER_ORDER && lateCount < MAX_LATE_COUNT;
    }

    /** Appends a request that freezes nothing. */
    public UnconfirmedRequest appendRequest(
            Order order, UnconfirmedRequest.Kind kind, long requestId, short userNumber, int quantity, long price) {
        UnconfirmedRequest pending = firstFree != null ? firstFree : new UnconfirmedRequest();
        firstFree = pending.next;
        count++;
        lateCount += isLate(kind) ? 1 : 0;
        pending.kind = kind;
        pending.requestId = requestId;
        pending.userNumber = userNumber;
        pending.quantity = quantity;
        pending.price = price;
        pending.freezePrice = Messages.NO_PRICE;
        pending.lotMargin = 0;
        pending.gatewayQuantity = quantity;
        pending.isOpening = order.isOpening;
        pending.isConditional = false;
        pending.provisionalCents = 0;
        pending.next = null;

        UnconfirmedRequest first = order.firstPending;
        if (first == null) {
            first = pending;
            first.listLength = 0;
            order.firstPending = first;
        } else {
            first.last.next = pending;
        }
        first.last = pending;
        first.listLength++;
        return pending;
    }

    /** Removes the order's oldest request, which stays readable until the next {@link #appendRequest}. */
    public UnconfirmedRequest removeFirst(Order order) {
        UnconfirmedRequest pending = order.firstPending;
        if (pending == null) {
            throw Invariant.createViolation("order " + order.key + " has a pending request");
        }
        order.firstPending = pending.next;
        if (pending.next != null) {
            pending.next.last = pending.last;
            pending.next.listLength = pending.listLength - 1;
        }
        lateCount -= isLate(pending.kind) ? 1 : 0;
        addToFreeList(pending);
        count--;
        return pending;
    }

    public void writeSnapshot(DataOutput output, OrderTable orders) throws IOException {
        output.writeInt(count);
        for (Order order : orders.listOrders()) {
            for (UnconfirmedRequest pending = order.firstPending; pending != null; pending = pending.next) {
                output.writeLong(order.key);
                output.writeUTF(pending.kind.name());
                output.writeLong(pending.requestId);
                output.writeShort(pending.userNumber);
                output.writeInt(pending.quantity);
                output.writeLong(pending.price);
                output.writeLong(pending.freezePrice);
                output.writeLong(pending.lotMargin);
                output.writeInt(pending.gatewayQuantity);
                output.writeLong(pending.provisionalCents);
                output.writeBoolean(pending.isOpening);
                output.writeBoolean(pending.isConditional);
            }
        }
    }

    public void readSnapshot(DataInput input, OrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> {
            Order order = orders.getByKey(input.readLong());
            UnconfirmedRequest.Kind kind = UnconfirmedRequest.Kind.valueOf(input.readUTF());
            UnconfirmedRequest pending =
                    appendRequest(order, kind, input.readLong(), input.readShort(), input.readInt(), input.readLong());
            pending.freezePrice = input.readLong();
            pending.lotMargin = input.readLong();
            pending.gatewayQuantity = input.readInt();
            pending.provisionalCents = input.readLong();
            pending.isOpening = input.readBoolean();
            pending.isConditional = input.readBoolean();
        });
    }

    private static boolean isLate(UnconfirmedRequest.Kind kind) {
        return kind == UnconfirmedRequest.Kind.LATE_REPLACE || kind == UnconfirmedRequest.Kind.LATE_CANCEL;
    }

    private static int getListLength(Order order) {
        return order.firstPending == null ? 0 : order.firstPending.listLength;
    }

    private void addToFreeList(UnconfirmedRequest pending) {
        pending.next = firstFree;
        firstFree = pending;
    }
}
