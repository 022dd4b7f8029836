package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Side;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;

/** Checks that an engine reverses only an earlier trade, at most once, and with its accounts, lots and price. */
public final class BustBook {
    private static final class Reversal {
        final int contract;
        final long price;
        long netLots;
        long checksum;

        Reversal(FillReportDecoder fill) {
            contract = fill.contract();
            price = fill.price();
        }
    }

    private static final long NOT_REPLAYED = Long.MIN_VALUE;

    /** The sum of the checksums of a trade's fills, which its reversal returns to 0. */
    private final Long2LongHashMap checksumsByTradeId = new Long2LongHashMap(NOT_REPLAYED);

    private final Set<Long> bustedTradeIds = new HashSet<>();

    /** Of the current entry, by trade id. */
    private final Map<Long, Reversal> reversals = new HashMap<>();

    public void addOriginalFill(FillReportDecoder fill) {
        checksumsByTradeId.put(
                fill.tradeId(), checksumsByTradeId.getOrDefault(fill.tradeId(), 0) + computeChecksum(fill));
    }

    /** {@code maxTradeId} bounds the ids of the engine's trades so far. */
    public void addReversingFill(FillReportDecoder fill, long maxTradeId) {
        Reversal reversal = reversals.computeIfAbsent(fill.tradeId(), id -> new Reversal(fill));
        reversal.netLots += getBoughtLots(fill);
        reversal.checksum += computeChecksum(fill);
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
            long checksum = checksumsByTradeId.remove(tradeId.longValue());
            if (checksum != NOT_REPLAYED && checksum + reversal.checksum != 0) {
                throw createViolation(tradeId, "is reversed with other accounts, lots, contract or price than it had");
            }
            bustedTradeIds.add(tradeId);
        });
        reversals.clear();
    }

    /** Is linear in the lots, because a side of a reversal can have two fills. */
    private static long computeChecksum(FillReportDecoder fill) {
        long terms =
                Hashing.compoundKey(fill.account(), fill.contract()) ^ new SplittableRandom(fill.price()).nextLong();
        return new SplittableRandom(terms).nextLong() * getBoughtLots(fill);
    }

    private static long getBoughtLots(FillReportDecoder fill) {
        return fill.side() == Side.BUY ? fill.quantity() : -fill.quantity();
    }

    private static Violation createViolation(long tradeId, String problem) {
        return new Violation(AuditedPromise.EXACTLY_ONCE, "trade " + tradeId + " " + problem);
    }
}
