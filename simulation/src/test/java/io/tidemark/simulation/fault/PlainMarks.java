package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.wire.Effect;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The mark rule of docs/formats.md in its plainest form, which keeps every trade. */
final class PlainMarks {
    private static final long FULL_SHARE = 1_000_000_000;
    private static final long MEDIAN_SHARE = 2 * FULL_SHARE - 1;

    private record Trade(
            long number,
            int contract,
            long price,
            long lots,
            long share,
            boolean isLead,
            long impliedPrice,
            long basis) {}

    private static final long NO_MARK = Long.MAX_VALUE;

    private record Sample(long number, long distance, long share) {}

    private final ReferenceData data;

    /** By contract, and then by the number of the event. */
    private final List<TreeMap<Long, Sample>> samples;

    /** Newest first. */
    private final Deque<Trade> trades = new ArrayDeque<>();

    private final long[] anchors;
    private final long[] anchorImpliedPrices;
    private final long[] anchorBases;
    private final long[] anchorNumbers;
    private final long[] openInterests;
    private final long[] publishedInterests;
    private long eventCount;

    PlainMarks(Exchange exchange) {
        data = exchange.referenceData();
        anchors = data.getContracts().stream()
                .mapToLong(Contract::settlementPrice)
                .toArray();
        anchorImpliedPrices = anchors.clone();
        anchorBases = new long[anchors.length];
        anchorNumbers = new long[anchors.length];
        openInterests = exchange.computeOpenInterests();
        publishedInterests = openInterests.clone();
        samples = Stream.generate(TreeMap<Long, Sample>::new)
                .limit(anchors.length)
                .toList();
    }

    void setAnchor(int contract, long price) {
        publishedInterests[contract] = openInterests[contract];
        long number = ++eventCount;
        if (findLead(contract) != contract) {
            recordSamples(contract, price, number);
        }
        measureAnchor(contract, price, number);
        anchors[contract] = price;
        anchorNumbers[contract] = number;
        streamProduct(contract)
                .filter(other -> anchorNumbers[other] > 0
                        && streamTrades(other).noneMatch(trade -> trade.isLead() || trade.contract() == other))
                .forEach(other -> measureAnchor(other, anchors[other], anchorNumbers[other]));
    }

    private void measureAnchor(int contract, long price, long number) {
        int lead = findLead(contract);
        if (lead == contract) {
            anchorBases[contract] = computeLeadBasis(contract, price, number);
            anchorImpliedPrices[contract] = price - anchorBases[contract];
            return;
        }
        long average = averageLeadTrades(lead, 0);
        long startPrice = convertToTick(contract, lead, average, price);
        long priceWithBasis = convertToTick(contract, lead, average + getBasis(lead), price);
        anchorImpliedPrices[contract] = startPrice;
        anchorBases[contract] = computeMedian(LongStream.of(startPrice, priceWithBasis, price)) - startPrice;
    }

    private long convertToTick(int contract, int lead, long leadPrice, long anchorPrice) {
        Contract target = data.getContract(contract);
        Contract source = data.getContract(lead);
        long impliedPrice = target.followMove(target.settlementPrice(), source, source.settlementPrice(), leadPrice);
        return target.roundToward(
                getBasis(contract) == 0
                        ? target.clampToLimits(impliedPrice, anchorPrice)
                        : convertBeyondLimits(lead, leadPrice, contract),
                anchorPrice);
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
        if (!isLead) {
            recordSamples(contract, first.price(), NO_MARK);
        }
        long basis = isLead ? computeLeadBasis(contract, first.price(), NO_MARK) : getBasis(contract);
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
                basis));
    }

    long computeMark(int contract) {
        long implied = averageLeadTrades(contract, 0);
        long adjusted = averageLeadTrades(contract, getBasis(contract));
        var sharesByPrice = new TreeMap<Long, Long>();
        long missingShare = visitLatest(
                streamTrades(contract).filter(trade -> trade.contract() == contract),
                MEDIAN_SHARE,
                (trade, share) -> sharesByPrice.merge(
                        trade.isLead()
                                ? adjusted
                                : computeMedian(LongStream.of(
                                        trade.price(), adjusted, trade.price() + implied - trade.impliedPrice())),
                        share,
                        Long::sum));
        sharesByPrice.merge(carryAnchor(contract, adjusted, adjusted - getBasis(contract)), missingShare, Long::sum);
        return findWeightedMedian(sharesByPrice);
    }

    private static long findWeightedMedian(NavigableMap<Long, Long> sharesByPrice) {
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
        return getBasis(contract) == 0 && ownLeadShare >= FULL_SHARE
                ? average
                : carryAnchor(contract, average, average);
    }

    private long carryAnchor(int contract, long target, long average) {
        long distance = getAnchorDistance(contract);
        return distance == 0 ? target : computeMedian(LongStream.of(anchors[contract], target, average + distance));
    }

    private long getBasis(int contract) {
        return streamOwnTrades(contract)
                .findFirst()
                .map(trade -> trade.number() > anchorNumbers[contract]
                        ? trade.basis()
                        : computeMedian(
                                LongStream.of(anchorBases[contract], trade.basis(), getAnchorDistance(contract))))
                .orElse(anchorBases[contract]);
    }

    private long getAnchorDistance(int contract) {
        return anchors[contract] - anchorImpliedPrices[contract];
    }

    private long computeLeadBasis(int contract, long price, long markNumber) {
        long basis = getBasis(contract);
        if (streamTrades(contract).filter(Trade::isLead).limit(1).anyMatch(trade -> trade.contract() == contract)) {
            return basis;
        }
        recordSamples(contract, price, markNumber);
        var sharesByDistance = new TreeMap<Long, Long>();
        long missingShare = MEDIAN_SHARE;
        for (Sample sample : samples.get(contract).descendingMap().values()) {
            long share = Math.min(missingShare, sample.share());
            long bound = sample.number() < anchorNumbers[contract] ? getAnchorDistance(contract) : sample.distance();
            sharesByDistance.merge(computeMedian(LongStream.of(basis, sample.distance(), bound)), share, Long::sum);
            missingShare -= share;
        }
        sharesByDistance.merge(basis, missingShare, Long::sum);
        long markDistance = basis + computeMark(contract) - averageLeadTrades(contract, basis);
        long distance = computeMedian(LongStream.of(basis, markDistance, findWeightedMedian(sharesByDistance)));
        Contract terms = data.getContract(contract);
        long newBasis = terms.roundToward(distance, markDistance);
        long keptBasis = computeMedian(LongStream.of(0, basis, newBasis));
        boolean isNoise = Math.abs(newBasis - keptBasis) <= (terms.upperLimit() - terms.lowerLimit()) / 16
                && streamOwnTrades(contract).anyMatch(Trade::isLead)
                && findLatestLeadTrade(contract)
                        .filter(trade -> Long.signum(trade.basis()) == Long.signum(newBasis))
                        .isPresent();
        return isNoise ? keptBasis : newBasis;
    }

    private Optional<Trade> findLatestLeadTrade(int contract) {
        return trades.stream()
                .filter(trade -> trade.isLead() && streamProduct(contract).anyMatch(other -> other == trade.contract()))
                .findFirst();
    }

    private void recordSamples(int contract, long price, long markNumber) {
        Optional<Integer> found = findLatestLeadTrade(contract)
                .map(Trade::contract)
                .filter(other -> other != contract)
                .or(() -> streamBySize(contract)
                        .filter(other -> other != contract)
                        .findFirst());
        if (found.isEmpty()) {
            return;
        }
        int reference = found.get();
        long latestNumber =
                samples.get(contract).isEmpty() ? 0 : samples.get(contract).lastKey();
        for (int other : streamProduct(contract).toList()) {
            long number = anchorNumbers[other];
            boolean isLaterAgreeingMark = anchorNumbers[contract] > 0
                    && number > anchorNumbers[contract]
                    && getAnchorDistance(other) == getBasis(other);
            if (number > latestNumber && number < markNumber && (other == reference || isLaterAgreeingMark)) {
                long impliedPrice = convertPrice(other, anchors[other] - getBasis(other), contract);
                addSample(contract, price, number, impliedPrice, MEDIAN_SHARE, markNumber != NO_MARK);
            }
        }
        long baseLots = computeBaseLots(reference);
        streamOwnTrades(reference)
                .takeWhile(trade -> trade.number() > latestNumber)
                .limit(2 * baseLots)
                .forEach(trade -> addSample(
                        contract,
                        price,
                        trade.number(),
                        convertPrice(trade, contract),
                        (trade.lots() * FULL_SHARE + baseLots - 1) / baseLots,
                        /* areBothMarked= */ false));
    }

    private void addSample(
            int contract, long price, long number, long impliedPrice, long share, boolean areBothMarked) {
        List<Trade> laterTrades = streamOwnTrades(contract)
                .takeWhile(trade -> trade.number() > number)
                .toList();
        if (laterTrades.stream().mapToLong(Trade::share).sum() >= MEDIAN_SHARE) {
            return;
        }
        Optional<Trade> before =
                streamOwnTrades(contract).skip(laterTrades.size()).findFirst();
        long basis = getBasis(contract);
        long distanceBefore = anchorNumbers[contract] < number
                        && before.filter(trade -> trade.number() > anchorNumbers[contract])
                                .isEmpty()
                ? (areBothMarked
                        ? getAnchorDistance(contract)
                        : computeMedian(
                                LongStream.of(basis, getAnchorDistance(contract), anchors[contract] - impliedPrice)))
                : before.map(trade -> {
                            long distanceAtTrade =
                                    trade.isLead() ? trade.basis() : trade.price() - trade.impliedPrice();
                            return areBothMarked
                                    ? distanceAtTrade
                                    : computeMedian(
                                            LongStream.of(basis, distanceAtTrade, trade.price() - impliedPrice));
                        })
                        .orElse(basis);
        long priceAfter = laterTrades.isEmpty()
                ? price
                : laterTrades.get(laterTrades.size() - 1).price();
        long distance = computeMedian(LongStream.of(basis, distanceBefore, priceAfter - impliedPrice));
        samples.get(contract).put(number, new Sample(number, distance, share));
    }

    private Stream<Trade> streamOwnTrades(int contract) {
        return trades.stream().filter(trade -> trade.contract() == contract);
    }

    private long averageLeadTrades(int contract, long basis) {
        long anchor = addBasis(contract, anchorImpliedPrices[contract], basis);
        BigInteger[] moveSum = {BigInteger.ZERO};
        visitLatest(
                streamTrades(contract).filter(Trade::isLead),
                FULL_SHARE,
                (trade, share) -> moveSum[0] =
                        moveSum[0].add(BigInteger.valueOf(convertWithBasis(trade, contract, basis) - anchor)
                                .multiply(BigInteger.valueOf(share))));
        long move = moveSum[0].divide(BigInteger.valueOf(FULL_SHARE)).longValueExact();
        return data.getContract(contract).roundToward(anchor + move, anchor);
    }

    private long addBasis(int contract, long price, long basis) {
        return basis == 0 ? price : data.getContract(contract).clampToLimits(price + basis, anchors[contract]);
    }

    private long convertWithBasis(Trade trade, int contract, long basis) {
        long price = basis == 0 || trade.contract() == contract
                ? convertPrice(trade, contract)
                : convertBeyondLimits(trade.contract(), trade.price() - trade.basis(), contract);
        return addBasis(contract, price, basis);
    }

    private long convertBeyondLimits(int tradedIndex, long price, int index) {
        Contract contract = data.getContract(index);
        Contract traded = data.getContract(tradedIndex);
        long range = contract.upperLimit() - contract.lowerLimit();
        return computeMedian(LongStream.of(
                contract.lowerLimit() - range,
                contract.upperLimit() + range,
                contract.followMove(contract.settlementPrice(), traded, traded.settlementPrice(), price)));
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
        return streamBySize(contract).findFirst().orElseThrow();
    }

    /** Returns the contracts of the contract's product, the lead first. */
    private Stream<Integer> streamBySize(int contract) {
        return streamProduct(contract)
                .sorted(Comparator.comparingLong(other ->
                        -publishedInterests[other] * data.getContract(other).weight()));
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
