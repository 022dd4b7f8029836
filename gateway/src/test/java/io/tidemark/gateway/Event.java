package io.tidemark.gateway;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TimeInForce;
import org.agrona.DirectBuffer;

/** A decoded {@code AccountEvent}. */
public record Event(
        EventType type,
        int account,
        long sequence,
        long requestId,
        long orderId,
        Effect effect,
        TimeInForce timeInForce,
        long quantity,
        long price,
        long amount,
        long freezePrice,
        Reason reason) {
    static Event decode(DirectBuffer buffer, int offset) {
        AccountEventDecoder event = Messages.wrapDecoder(new AccountEventDecoder(), buffer, offset);
        return new Event(
                event.eventType(),
                event.account(),
                event.sequence(),
                event.requestId(),
                event.orderId(),
                event.effect(),
                event.timeInForce(),
                event.quantity(),
                event.price(),
                event.amount(),
                event.freezePrice(),
                event.reason());
    }

    /** Returns text such as {@code accepted 7 x10 100.00} or {@code rejected 8 price_limit}. */
    public String toSummary() {
        String values = type.name().endsWith("REJECTED") ? "" : " x" + quantity + " " + Money.format(amount);
        return (Codes.getCode(type) + " " + orderId + values + " " + Codes.getCode(reason)).strip();
    }
}
