package io.tidemark.audit.promise;

import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;

/** An account event, as a gateway emitted it or as a client recorded it. An absent trade id or amount is 0. */
public record AuditedEvent(
        int account,
        long sequence,
        HistoryType type,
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

    public static AuditedEvent fromMessage(AccountEventDecoder event) {
        return new AuditedEvent(
                event.account(),
                event.sequence(),
                HistoryType.fromEvent(event.eventType(), event.reason()),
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

    public static AuditedEvent fromRow(HistoryRow row, int account, int contract) {
        return new AuditedEvent(
                account,
                row.sequence(),
                row.type(),
                row.orderId(),
                replaceAbsent(row.tradeId()),
                contract,
                row.side(),
                row.effect(),
                row.quantity(),
                row.price(),
                replaceAbsent(row.amount()),
                row.reason(),
                row.timeInForce(),
                row.freezePrice());
    }

    /**
     * Identifies a contract in a history as in a log. A history is checked before the logs have shown the listings, so a contract that is not in
     * {@code openingData} is identified by its name. The result is then below {@link ReferenceData#NOT_FOUND}.
     */
    public static int getContractId(ReferenceData openingData, String contract) {
        int index = openingData.findContract(contract);
        return index != ReferenceData.NOT_FOUND || contract.isEmpty() ? index : -2 - (contract.hashCode() >>> 2);
    }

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

    /** Hashes the fields that a history must reproduce. A rejection's other fields only repeat the request. */
    int computeDigest(int contractId) {
        // A client of release 0.2.0 receives KILL_SWITCH for a halt.
        Reason portableReason = reason == Reason.HALTED ? Reason.KILL_SWITCH : reason;
        long digest = mixDigest(mixDigest(type.name().hashCode(), orderId), portableReason.value());
        switch (type) {
            case ACCEPTED, REPLACED, FILLED, CANCELLED, EXPIRED -> {
                digest = mixDigest(mixDigest(mixDigest(digest, contractId), side.value()), effect.value());
                digest = mixDigest(mixDigest(mixDigest(digest, tradeId), quantity), amount);
                digest = mixDigest(digest, type == HistoryType.CANCELLED ? 0 : price);
            }
            default -> {}
        }
        return Long.hashCode(digest);
    }

    private static long replaceAbsent(long value) {
        return value == HistoryRow.ABSENT ? 0 : value;
    }

    private static long mixDigest(long digest, long value) {
        return Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29);
    }
}
