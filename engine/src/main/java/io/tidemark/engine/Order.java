package io.tidemark.engine;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A live order at the engine. Instances are reused, so none may be kept after its order has ended. */
final class Order {
    long key;
    long price;

    /** The margin that the gateway has frozen for each open lot. */
    long lotMargin;

    /** The time until which the order may wait, off the book, for a top-up. */
    long deadlineNs;

    /** The amount of the pending claim, if the order is the first of its account to wait. */
    long claimedTopUp;

    int gateway;
    int epoch;
    int account;
    int contract;
    int quantity;
    int filledQuantity;
    boolean isBuy;
    boolean isOpening;
    boolean isImmediateOrCancel;

    /** Is null while the order is off the book. */
    @Nullable
    PriceLevel level;

    @Nullable
    Order previous;

    @Nullable
    Order next;

    /** Owned by {@link OrderTable}. */
    @Nullable
    Order nextInBucket;

    int getOpenQuantity() {
        return quantity - filledQuantity;
    }

    /** For prefetching: reads the start, the middle and the end of the object, and returns a meaningless sum. */
    int loadFields() {
        return gateway + epoch + (nextInBucket == null ? 0 : 1);
    }

    /** For prefetching: reads the links within the price level, and returns a meaningless value. */
    static int loadLinks(@Nullable Order order) {
        return order == null ? 0 : order.previous == order.next ? 1 : 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(gateway);
        output.writeLong(key);
        output.writeLong(price);
        output.writeLong(lotMargin);
        output.writeLong(deadlineNs);
        output.writeLong(claimedTopUp);
        output.writeInt(epoch);
        output.writeInt(account);
        output.writeInt(contract);
        output.writeInt(quantity);
        output.writeInt(filledQuantity);
        output.writeBoolean(isBuy);
        output.writeBoolean(isOpening);
        output.writeBoolean(isImmediateOrCancel);
    }

    static Order readSnapshot(DataInput input, OrderTable orders) throws IOException {
        Order order = orders.addOrder(input.readInt(), input.readLong());
        order.price = input.readLong();
        order.lotMargin = input.readLong();
        order.deadlineNs = input.readLong();
        order.claimedTopUp = input.readLong();
        order.epoch = input.readInt();
        order.account = input.readInt();
        order.contract = input.readInt();
        order.quantity = input.readInt();
        order.filledQuantity = input.readInt();
        order.isBuy = input.readBoolean();
        order.isOpening = input.readBoolean();
        order.isImmediateOrCancel = input.readBoolean();
        return order;
    }
}
