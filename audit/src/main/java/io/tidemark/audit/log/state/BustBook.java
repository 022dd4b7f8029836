package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Side;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks that an engine reverses only an earlier trade, at most once, with equal lots and one price on both sides. */
public final class BustBook {
    private static final class Reversal {
        final int contract;
        final long price;
        long netLots;

        Reversal(FillReportDecoder fill) {
            contract = fill.contract();
            price = fill.price();
        }
    }

    private final Set<Long> bustedTradeIds = new HashSet<>();

    /** Of the current entry, by trade id. */
    private final Map<Long, Reversal> reversals = new HashMap<>();

    /** {@code maxTradeId} bounds the ids of the engine's trades so far. */
    public void addFill(FillReportDecoder fill, long maxTradeId) {
        Reversal reversal = reversals.computeIfAbsent(fill.tradeId(), id -> new Reversal(fill));
        reversal.netLots += fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
        if (bustedTradeIds.contains(fill.tradeId()) || fill.tradeId() > maxTradeId) {
            throw createViolation(fill.tradeId(), "is busted twice, or before it has happened");
        } else if (reversal.contract != fill.contract() || reversal.price != fill.price()) {
            throw createViolation(fill.tradeId(), "is reversed in two contracts or at two prices");
        }
    }

    public void endEntry() {
        reversals.forEach((tradeId, reversal) -> {
            if (reversal.netLots != 0) {
                throw createViolation(tradeId, "is reversed with " + reversal.netLots + " more lots bought than sold");
            }
            bustedTradeIds.add(tradeId);
        });
        reversals.clear();
    }

    private static Violation createViolation(long tradeId, String problem) {
        return new Violation(AuditedPromise.EXACTLY_ONCE, "trade " + tradeId + " " + problem);
    }
}
