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
import java.util.LongSummaryStatistics;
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
            long number,
            int contract,
            long price,
            long lots,
            long share,
            boolean isLead,
            long impliedPrice,
            long basis) {}

    private final ReferenceData data;

    /** Newest first. */
    private final Deque<Trade> trades = new ArrayDeque<>();

    private final long[] anchors;
    private final long[] anchorImpliedPrices;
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
        anchorImpliedPrices = anchors.clone();
        anchorNumbers = new long[anchors.length];
        openInterests = exchange.computeOpenInterests();
        publishedInterests = openInterests.clone();
        bases = new long[anchors.length];
    }

    void setAnchor(int contract, long price) {
        anchors[contract] = price;
        anchorNumbers[contract] = ++eventCount;
        anchorImpliedPrices[contract] = price;
        bases[contract] = 0;
        publishedInterests[contract] = openInterests[contract];
        int lead = findLead(contract);
        List<Integer> untraded = streamProduct(contract)
                .filter(other -> anchorNumbers[other] > 0
                        && streamTrades(other).noneMatch(trade -> trade.isLead() || trade.contract() == other))
                .toList();
        for (int other : untraded) {
            anchorImpliedPrices[other] = other == lead
                    ? anchors[other]
                    : data.getContract(other)
                            .roundToward(convertPrice(lead, computeMark(lead) - bases[lead], other), anchors[other]);
        }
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
                ++eventCount,
                contract,
                first.price(),
                first.quantity(),
                share,
                isLead,
                averageLeadTrades(contract, 0),
                bases[contract]));
    }

    long computeMark(int contract) {
        long implied = averageLeadTrades(contract, 0);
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
        sharesByPrice.merge(carryAnchor(contract, adjusted), missingShare, Long::sum);
        return sharesByPrice.keySet().stream()
                .filter(price -> sharesByPrice.headMap(price, true).values().stream()
                                .mapToLong(Long::longValue)
                                .sum()
                        >= FULL_SHARE)
                .findFirst()
                .orElseThrow();
    }

    long computeImpliedPrice(int contract) {
        long average = averageLeadTrades(contract, 0);
        long ownLeadShare = streamTrades(contract)
                .filter(trade -> trade.isLead() && trade.contract() == contract)
                .mapToLong(Trade::share)
                .sum();
        return bases[contract] == 0 && ownLeadShare >= FULL_SHARE ? average : carryAnchor(contract, average);
    }

    private long carryAnchor(int contract, long target) {
        long distance = anchors[contract] - anchorImpliedPrices[contract];
        return distance == 0
                ? target
                : computeMedian(LongStream.of(anchors[contract], target, averageLeadTrades(contract, 0) + distance));
    }

    private long computeBasisChange(int contract, long price) {
        List<Trade> leadTrades = streamTrades(contract).filter(Trade::isLead).toList();
        long distance = anchors[contract] - anchorImpliedPrices[contract];
        LongStream.Builder differences =
                LongStream.builder().add(computeMark(contract) - averageLeadTrades(contract, bases[contract]));
        if (leadTrades.isEmpty()) {
            boolean isLeadMarked = streamProduct(contract)
                    .anyMatch(other -> anchorNumbers[other] >= anchorNumbers[contract]
                            && anchors[other] == anchorImpliedPrices[other]);
            differences.add(isLeadMarked ? distance : 0);
            return selectCommonPart(differences.add(price - anchorImpliedPrices[contract]));
        }
        List<Trade> evidence = new ArrayList<>();
        while (evidence.stream().mapToLong(Trade::lots).sum()
                < computeBaseLots(leadTrades.get(0).contract())) {
            if (evidence.size() == leadTrades.size()
                    || leadTrades.get(evidence.size()).contract()
                            != leadTrades.get(0).contract()
                    || leadTrades.get(0).contract() == contract) {
                return 0;
            }
            evidence.add(leadTrades.get(evidence.size()));
        }
        // A trade that has left the median's window is no evidence.
        List<Trade> window = new ArrayList<>();
        visitLatest(
                streamTrades(contract).filter(trade -> trade.contract() == contract),
                2 * FULL_SHARE - 1,
                (trade, share) -> window.add(trade));
        Optional<Trade> before = window.stream()
                .filter(trade ->
                        trade.number() < evidence.get(evidence.size() - 1).number())
                .findFirst();
        for (Trade leadTrade : evidence) {
            long leadPrice = convertPrice(leadTrade, contract) + bases[contract];
            differences
                    .add(price - leadPrice)
                    .add(before.map(trade -> trade.price() - leadPrice).orElse(distance));
        }
        return selectCommonPart(differences);
    }

    /** Returns the value nearest to 0 if all have the same sign, and otherwise 0. */
    private static long selectCommonPart(LongStream.Builder values) {
        LongSummaryStatistics range = values.build().summaryStatistics();
        return Math.max(0, range.getMin()) + Math.min(0, range.getMax());
    }

    private long averageLeadTrades(int contract, long basis) {
        long anchor = addBasis(contract, anchorImpliedPrices[contract], basis);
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
        return convertPrice(trade.contract(), trade.price() - trade.basis(), index);
    }

    private long convertPrice(int tradedIndex, long price, int index) {
        Contract contract = data.getContract(index);
        Contract traded = data.getContract(tradedIndex);
        return index == tradedIndex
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
        return Math.max(computeBaseLots(contract), Math.min(500, publishedInterests[contract] / 2));
    }

    private long computeBaseLots(int contract) {
        int maxWeight = streamProduct(contract)
                .mapToInt(other -> data.getContract(other).weight())
                .max()
                .orElseThrow();
        long baseLots =
                (long) Math.ceil(20.0 * maxWeight / data.getContract(contract).weight());
        return Math.min(2_000, baseLots);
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
