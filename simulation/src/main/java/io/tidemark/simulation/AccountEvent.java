package io.tidemark.simulation;

import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;

/** A decoded {@code AccountEvent} message. */
public record AccountEvent(
        EventType type,
        int account,
        long sequence,
        long orderId,
        long tradeId,
        int contract,
        Side side,
        Effect effect,
        long quantity,
        long price,
        long amount,
        Reason reason,
        TimeInForce timeInForce,
        long freezePrice) {
    /** Adds this event, which must be a fill, to {@code positions}. */
    public void applyFill(PositionStore positions, ReferenceData data) {
        positions.applyFill(
                account,
                contract,
                side == Side.BUY,
                effect == Effect.OPEN,
                quantity,
                data.computeLotValue(contract, price));
    }

    static AccountEvent decode(AccountEventDecoder event) {
        return new AccountEvent(
                event.eventType(),
                event.account(),
                event.sequence(),
                event.orderId(),
                event.tradeId(),
                event.contract(),
                event.side(),
                event.effect(),
                event.quantity(),
                event.price(),
                event.amount(),
                event.reason(),
                event.timeInForce(),
                event.freezePrice());
    }
}
