package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Effect;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The mark rule of docs/formats.md in its plainest form, which keeps every trade. */
final class PlainMarks {
    private static final long FULL_SHARE = 1_000_000_000;

    private record Trade(
            long number, int contract, long price, long share, boolean isLead, long impliedPrice, long basis) {}

    private final ReferenceData data;

    /** Newest first. */
    private final Deque<Trade> trades = new ArrayDeque<>();

    private final long[] anchors;
    private final long[] anchorNumbers;
    private final long[] bases;
    private final long[] openInterests;
    private final long[] publishedInterests;
    private long eventCount;

    PlainMarks(Exchange exchange) {
        data = exchange.referenceData();
        anchors = data.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
        anchorNumbers = new long[anchors.length];
        openInterests = exchange.computeOpenInterests();
        publishedInterests = openInterests.clone();
        bases = new long[anchors.length];
    }

    void setAnchor(int contract, long price) {
        anchors[contract] = price;
        anchorNumbers[contract] = ++eventCount;
        bases[contract] = 0;
        publishedInterests[contract] = openInterests[contract];
    }

    void addTrade(AuditedEvent first, AuditedEvent second) {
        int contract = first.contract();
        openInterests[contract] += (Stream.of(first, second)
                                .filter(fill -> fill.effect() == Effect.OPEN)
                                .count()
                        - 1)
                * first.quantity();
        int group = data.getAccountGroup(first.account());
        if (data.getAccountMember(first.account()) == data.getAccountMember(second.account())
                || (group != ReferenceData.NO_GROUP && group == data.getAccountGroup(second.account()))) {
            return;
        }
        publishedInterests[contract] = openInterests[contract];
        boolean isLead = findLead(contract) == contract;
        if (isLead) {
            bases[contract] += computeBasisChange(contract, first.price());
        }
        long volume = computeMinVolume(contract);
        long share = (first.quantity() * FULL_SHARE + volume - 1) / volume;
        trades.addFirst(new Trade(
                ++eventCount, contract, first.price(), share, isLead, computeImpliedPrice(contract), bases[contract]));
    }

    long computeMark(int contract) {
        long implied = computeImpliedPrice(contract);
        long adjusted = averageLeadTrades(contract, bases[contract]);
        var sharesByPrice = new TreeMap<Long, Long>();
        long missingShare = visitLatest(
                streamTrades(contract).filter(trade -> trade.contract() == contract),
                2 * FULL_SHARE - 1,
                (trade, share) -> sharesByPrice.merge(
                        trade.isLead()
                                ? adjusted
                                : computeMedian(LongStream.of(
                                        trade.price(), adjusted, trade.price() + implied - trade.impliedPrice())),
                        share,
                        Long::sum));
        sharesByPrice.merge(adjusted, missingShare, Long::sum);
        return sharesByPrice.keySet().stream()
                .filter(price -> sharesByPrice.headMap(price, true).values().stream()
                                .mapToLong(Long::longValue)
                                .sum()
                        >= FULL_SHARE)
                .findFirst()
                .orElseThrow();
    }

    long computeImpliedPrice(int contract) {
        return averageLeadTrades(contract, 0);
    }

    private long computeBasisChange(int contract, long price) {
        Optional<Trade> leadTrade = streamTrades(contract).filter(Trade::isLead).findFirst();
        if (leadTrade.isEmpty() || leadTrade.get().contract() == contract) {
            return 0;
        }
        // A trade that has left the median's window is no evidence.
        List<Trade> window = new ArrayList<>();
        visitLatest(
                streamTrades(contract).filter(trade -> trade.contract() == contract),
                2 * FULL_SHARE - 1,
                (trade, share) -> window.add(trade));
        long leadPrice = convertPrice(leadTrade.get(), contract) + bases[contract];
        long[] differences = {
            computeMark(contract) - averageLeadTrades(contract, bases[contract]),
            price - leadPrice,
            window.stream()
                    .filter(trade -> trade.number() < leadTrade.get().number())
                    .mapToLong(trade -> trade.price() - leadPrice)
                    .findFirst()
                    .orElse(0)
        };
        return Math.max(0, LongStream.of(differences).min().orElseThrow())
                + Math.min(0, LongStream.of(differences).max().orElseThrow());
    }

    private long averageLeadTrades(int contract, long basis) {
        long anchor = addBasis(contract, anchors[contract], basis);
        BigInteger[] moveSum = {BigInteger.ZERO};
        visitLatest(
                streamTrades(contract).filter(Trade::isLead),
                FULL_SHARE,
                (trade, share) -> moveSum[0] = moveSum[0].add(
                        BigInteger.valueOf(addBasis(contract, convertPrice(trade, contract), basis) - anchor)
                                .multiply(BigInteger.valueOf(share))));
        long move = moveSum[0].divide(BigInteger.valueOf(FULL_SHARE)).longValueExact();
        return data.getContract(contract).roundToward(anchor + move, anchor);
    }

    private long addBasis(int contract, long price, long basis) {
        return basis == 0 ? price : data.getContract(contract).clampToLimits(price + basis, anchors[contract]);
    }

    private long convertPrice(Trade trade, int index) {
        Contract contract = data.getContract(index);
        Contract traded = data.getContract(trade.contract());
        long price = trade.price() - trade.basis();
        return index == trade.contract()
                ? price
                : contract.clampToLimits(
                        contract.followMove(contract.settlementPrice(), traded, traded.settlementPrice(), price),
                        anchors[index]);
    }

    /** Passes each of the first trades with its part of {@code totalShare}, and returns the rest. */
    private static long visitLatest(Stream<Trade> newestFirst, long totalShare, ObjLongConsumer<Trade> visitor) {
        long missingShare = totalShare;
        for (Iterator<Trade> rows = newestFirst.iterator(); missingShare > 0 && rows.hasNext(); ) {
            Trade trade = rows.next();
            long share = Math.min(missingShare, trade.share());
            visitor.accept(trade, share);
            missingShare -= share;
        }
        return missingShare;
    }

    /** Returns the trades of the contract's product since the contract's anchor. */
    private Stream<Trade> streamTrades(int contract) {
        return trades.stream()
                .filter(trade -> trade.number() > anchorNumbers[contract]
                        && data.getContract(trade.contract()).product()
                                == data.getContract(contract).product());
    }

    private int findLead(int contract) {
        return streamProduct(contract)
                .min(Comparator.<Integer>comparingLong(other -> -publishedInterests[other]
                                * data.getContract(other).weight())
                        .thenComparingInt(other -> other))
                .orElseThrow();
    }

    private long computeMinVolume(int contract) {
        int maxWeight = streamProduct(contract)
                .mapToInt(other -> data.getContract(other).weight())
                .max()
                .orElseThrow();
        long baseLots =
                (long) Math.ceil(20.0 * maxWeight / data.getContract(contract).weight());
        return Math.max(Math.min(2_000, baseLots), Math.min(500, publishedInterests[contract] / 2));
    }

    private Stream<Integer> streamProduct(int contract) {
        return IntStream.range(0, anchors.length)
                .filter(other -> data.getContract(other).product()
                        == data.getContract(contract).product())
                .boxed();
    }

    private static long computeMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
