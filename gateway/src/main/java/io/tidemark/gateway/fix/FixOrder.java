package io.tidemark.gateway.fix;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdStatusValues;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** What an execution report says about an order. */
final class FixOrder {
    /** The {@link #orderId} of an order that the gateway has never seen. */
    static final long NO_ORDER_ID = 0;

    /** {@code ClOrdID} of an order that was entered over the binary protocol. */
    static final String NO_CL_ORD_ID = "";

    final String account;
    final String symbol;
    final char side;
    long orderId = NO_ORDER_ID;

    /** Of the new order, or of the latest replace or cancel that took effect. */
    String clOrdId;

    char status = OrdStatusValues.PendingNew;
    long price = Messages.NO_PRICE;
    long quantity;
    long filledQuantity;
    int tradingDay;

    /** The sum of price times quantity over the fills, which can exceed 64 bits. */
    private BigInteger filledValue = BigInteger.ZERO;

    FixOrder(String clOrdId, String account, String symbol, char side) {
        this.clOrdId = clOrdId;
        this.account = account;
        this.symbol = symbol;
        this.side = side;
    }

    boolean hasEnded() {
        return status != OrdStatusValues.PendingNew
                && status != OrdStatusValues.New
                && status != OrdStatusValues.PartiallyFilled;
    }

    long getLeavesQuantity() {
        return hasEnded() ? 0 : quantity - filledQuantity;
    }

    /** Rounds toward zero, in the ninth decimal. */
    long computeAveragePrice() {
        return filledQuantity == 0
                ? 0
                : filledValue.divide(BigInteger.valueOf(filledQuantity)).longValueExact();
    }

    void addFilledValue(long fillPrice, long fillQuantity) {
        filledValue = filledValue.add(BigInteger.valueOf(fillPrice).multiply(BigInteger.valueOf(fillQuantity)));
    }

    /** Applies any event but the rejection of a cancel or a replace. {@code state} is null for a rejected order. */
    void applyEvent(AccountEventDecoder event, OrderEntry.@Nullable OrderState state) {
        if (state == null) {
            quantity = event.quantity();
            price = event.price();
            status = OrdStatusValues.Rejected;
            return;
        }
        quantity = state.quantity();
        filledQuantity = state.filledQuantity();
        price = state.price();
        if (event.eventType() == EventType.CANCELLED) {
            status = event.reason() == Reason.EXPIRED ? OrdStatusValues.Expired : OrdStatusValues.Canceled;
        } else if (filledQuantity == 0) {
            status = OrdStatusValues.New;
        } else {
            status = filledQuantity == quantity ? OrdStatusValues.Filled : OrdStatusValues.PartiallyFilled;
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeUTF(clOrdId);
        output.writeUTF(account);
        output.writeUTF(symbol);
        output.writeChar(side);
        output.writeLong(orderId);
        output.writeChar(status);
        output.writeLong(price);
        output.writeLong(quantity);
        output.writeLong(filledQuantity);
        output.writeInt(tradingDay);
        output.writeUTF(filledValue.toString());
    }

    static FixOrder readSnapshot(DataInput input) throws IOException {
        FixOrder order = new FixOrder(input.readUTF(), input.readUTF(), input.readUTF(), input.readChar());
        order.orderId = input.readLong();
        order.status = input.readChar();
        order.price = input.readLong();
        order.quantity = input.readLong();
        order.filledQuantity = input.readLong();
        order.tradingDay = input.readInt();
        order.filledValue = new BigInteger(input.readUTF());
        return order;
    }
}
