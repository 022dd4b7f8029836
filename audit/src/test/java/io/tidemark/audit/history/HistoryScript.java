package io.tidemark.audit.history;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes the history of one member that buys contract C at 100, where a lot freezes 100.00. */
public final class HistoryScript {
    /** The member's funds cover 10 lots, and the limit of account G's group is 4. */
    static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 100, 4)
            .addContract("C", "P", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .addAccount("B", "M", 1, "")
            .addAccount("G", "M", 1, "GROUP")
            .build());

    private static final long LOT_MARGIN_CENTS = 10_000;

    public final List<HistoryRow> rows = new ArrayList<>();
    public long timeUs;
    public long price = 100 * Prices.ONE;
    long tradeId = 1;
    public Side side = Side.BUY;
    public Effect effect = Effect.OPEN;
    TimeInForce timeInForce = TimeInForce.DAY;

    private final Map<String, Long> sequences = new HashMap<>();

    public HistoryScript add(HistoryType type, String account, long orderId, long quantity) {
        return add(type, account, orderId, quantity, Reason.NONE);
    }

    /** For a transfer or a mark, {@code account} is empty. The amount is the margin of {@code quantity} lots. */
    public HistoryScript add(HistoryType type, String account, long orderId, long quantity, Reason reason) {
        long sequence =
                type.isSent() || account.isEmpty() ? HistoryRow.ABSENT : sequences.merge(account, 1L, Long::sum);
        rows.add(new HistoryRow(
                ++timeUs,
                type,
                account,
                "M",
                sequence,
                orderId,
                tradeId,
                "C",
                side,
                effect,
                quantity,
                price,
                quantity * LOT_MARGIN_CENTS,
                reason,
                timeInForce,
                0,
                price));
        return this;
    }

    public HistoryScript acceptOrder(String account, long orderId, long quantity) {
        return add(HistoryType.NEW, account, orderId, quantity).add(HistoryType.ACCEPTED, account, orderId, quantity);
    }

    public HistoryScript rejectOrder(String account, long orderId, long quantity, Reason reason) {
        return add(HistoryType.NEW, account, orderId, quantity)
                .add(HistoryType.REJECTED, account, orderId, quantity, reason);
    }
}
