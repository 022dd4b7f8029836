package io.tidemark.fix.state;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What an execution report says about an order. Instances are reused. */
public final class FixOrder {
    /** The {@link #orderId} of an order that the gateway has never seen. */
    public static final long NO_ORDER_ID = 0;

    public String account = "";
    public String symbol = "";
    public char side;
    public long orderId;

    /** Of the new order, or of the latest replace or cancel that took effect. Null for an order of the binary protocol. */
    public @Nullable ClOrdId clOrdId;

    public char status;
    public long price;
    public long quantity;
    public long filledQuantity;
    public long averagePrice;
    public int tradingDay;

    /** The number of ids that refer to this order. Owned by {@link SessionOrders}. */
    int idCount;

    public FixOrder reset(String account, String symbol, char side) {
        this.account = account;
        this.symbol = symbol;
        this.side = side;
        orderId = NO_ORDER_ID;
        clOrdId = null;
        status = OrdStatusValues.PendingNew;
        price = Messages.NO_PRICE;
        quantity = 0;
        filledQuantity = 0;
        averagePrice = 0;
        return this;
    }

    public ClOrdId getClOrdId() {
        return Objects.requireNonNull(clOrdId);
    }

    public boolean hasEnded() {
        return status != OrdStatusValues.PendingNew
                && status != OrdStatusValues.New
                && status != OrdStatusValues.PartiallyFilled;
    }

    public long getLeavesQuantity() {
        return hasEnded() ? 0 : quantity - filledQuantity;
    }

    /** Applies any event but the rejection of a cancel or a replace. {@code state} is null for a rejected order. */
    public void applyEvent(AccountEventDecoder event, GatewayLookup.@Nullable OrderState state) {
        if (event.eventType() == EventType.FILLED && event.reason() == Reason.EXPIRED) {
            // The close of a position at an expiry has no order.
            quantity = event.quantity();
            filledQuantity = quantity;
            price = event.price();
            averagePrice = price;
            status = OrdStatusValues.Filled;
            return;
        }
        if (state == null) {
            quantity = event.quantity();
            price = event.price();
            status = OrdStatusValues.Rejected;
            return;
        }
        quantity = state.getQuantity();
        filledQuantity = state.getFilledQuantity();
        price = state.getLimitPrice();
        averagePrice = state.getAveragePrice();
        if (event.eventType() == EventType.CANCELLED) {
            status = event.reason() == Reason.EXPIRED ? OrdStatusValues.Expired : OrdStatusValues.Canceled;
        } else if (filledQuantity == 0) {
            status = OrdStatusValues.New;
        } else {
            status = filledQuantity == quantity ? OrdStatusValues.Filled : OrdStatusValues.PartiallyFilled;
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeUTF(account);
        output.writeUTF(symbol);
        output.writeChar(side);
        output.writeLong(orderId);
        output.writeChar(status);
        output.writeLong(price);
        output.writeLong(quantity);
        output.writeLong(filledQuantity);
        output.writeInt(tradingDay);
        output.writeLong(averagePrice);
        output.writeUTF(getClOrdId().toString());
        output.writeLong(getClOrdId().requestId);
        output.writeUTF(getClOrdId().routing);
    }

    static FixOrder readSnapshot(DataInput input) throws IOException {
        FixOrder order = new FixOrder().reset(input.readUTF(), input.readUTF(), input.readChar());
        order.orderId = input.readLong();
        order.status = input.readChar();
        order.price = input.readLong();
        order.quantity = input.readLong();
        order.filledQuantity = input.readLong();
        order.tradingDay = input.readInt();
        order.averagePrice = input.readLong();
        order.clOrdId = new ClOrdId().setText(input.readUTF());
        order.clOrdId.requestId = input.readLong();
        order.clOrdId.routing = input.readUTF().intern();
        return order;
    }
}
