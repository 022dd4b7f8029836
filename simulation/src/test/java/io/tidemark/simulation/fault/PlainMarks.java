package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Effect;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The mark rule of docs/formats.md in its plainest form, with one element for each lot. */
final class PlainMarks {
    private record Trade(long number, long price, long lots, long impliedPrice) {}

    private final ReferenceData data;

    /** By contract, newest first. */
    private final List<Deque<Trade>> trades;

    private final long[] anchors;
    private final long[] anchorNumbers;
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
        trades = Stream.<Deque<Trade>>generate(ArrayDeque::new)
                .limit(anchors.length)
                .toList();
    }

    long getAnchor(int contract) {
        return anchors[contract];
    }

    void setAnchor(int contract, long price) {
        anchors[contract] = price;
        anchorNumbers[contract] = ++eventCount;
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
        long impliedPrice = findLead(contract) == contract ? anchors[contract] : computeImpliedPrice(contract);
        Deque<Trade> window = trades.get(contract);
        window.addFirst(new Trade(++eventCount, first.price(), first.quantity(), impliedPrice));
        publishedInterests[contract] = openInterests[contract];
        while (window.stream().mapToLong(Trade::lots).sum() - window.getLast().lots()
                >= 2 * computeMinVolume(contract) - 1) {
            window.removeLast();
        }
    }

    long computeMark(int contract) {
        long implied = computeImpliedPrice(contract);
        LongStream prices = streamLots(contract, contract)
                .mapToLong(trade -> computeMedian(
                        LongStream.of(trade.price(), implied, trade.price() + implied - trade.impliedPrice())));
        return findLead(contract) == contract
                ? implied
                : computeMedian(LongStream.concat(prices, LongStream.generate(() -> implied))
                        .limit(2 * computeMinVolume(contract) - 1));
    }

    private long computeImpliedPrice(int index) {
        Contract contract = data.getContract(index);
        Contract lead = data.getContract(findLead(index));
        long volume = computeMinVolume(findLead(index));
        long moveSum = streamLots(findLead(index), index)
                .limit(volume)
                .mapToLong(trade ->
                        contract.followMove(contract.settlementPrice(), lead, lead.settlementPrice(), trade.price())
                                - anchors[index])
                .sum();
        return anchors[index] + moveSum / volume / contract.tickSize() * contract.tickSize();
    }

    private Stream<Trade> streamLots(int traded, int anchored) {
        return trades.get(traded).stream()
                .filter(trade -> trade.number() > anchorNumbers[anchored])
                .flatMap(trade -> Stream.generate(() -> trade).limit(trade.lots()));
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
