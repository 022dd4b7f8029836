package io.tidemark.verifier;

import static io.tidemark.verifier.ProductTrades.FULL_SHARE;
import static io.tidemark.verifier.ProductTrades.MEDIAN_SHARE;
import static java.math.BigDecimal.ZERO;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/** The marks of {@code docs/formats.md} for trades whose order is known, in a product without operators' marks. */
final class MarkReplay {
    private static final BigDecimal NOISE_DIVISOR = BigDecimal.valueOf(16);

    /** {@code number} counts the earlier trades, and {@code leadTradeCount} the earlier lead trades. */
    private record Trade(
            int number,
            Contract contract,
            BigDecimal price,
            long lots,
            long share,
            boolean isLead,
            int leadTradeCount,
            BigDecimal basis) {}

    /** The distance that a contract showed around the trade with {@code number}. */
    private record Sample(int number, BigDecimal distance, long share) {}

    private record AverageKey(Contract contract, int leadTradeCount, BigDecimal basis) {}

    private final ToLongFunction<Contract> baseLots;
    private final List<Trade> leadTrades = new ArrayList<>();
    private final Map<Contract, List<Trade>> tradesByContract = new HashMap<>();
    private final Map<Contract, BigDecimal> bases = new HashMap<>();
    private final Map<Contract, List<Sample>> samplesByContract = new HashMap<>();
    private final Map<AverageKey, BigDecimal> averages = new HashMap<>();
    private final Set<Contract> pastLeads = new HashSet<>();
    private int tradeCount;

    /** {@code baseLots} returns a contract's least minimum volume. */
    MarkReplay(ToLongFunction<Contract> baseLots) {
        this.baseLots = baseLots;
    }

    /** {@code largestOther} is the largest other contract of the product, or {@code contract} if there is none. */
    void addTrade(Contract contract, BigDecimal price, long lots, long share, boolean isLead, Contract largestOther) {
        Contract previousLead = leadTrades.isEmpty()
                ? null
                : leadTrades.get(leadTrades.size() - 1).contract();
        boolean hasLed = contract.equals(previousLead);
        if (!isLead || !hasLed) {
            recordSamples(contract, price, previousLead == null || hasLed ? largestOther : previousLead);
        }
        if (isLead && !hasLed) {
            bases.put(contract, computeNewBasis(contract));
        }
        var trade =
                new Trade(tradeCount++, contract, price, lots, share, isLead, leadTrades.size(), getBasis(contract));
        getTrades(contract).add(trade);
        if (isLead) {
            leadTrades.add(trade);
            pastLeads.add(contract);
        }
    }

    BigDecimal computeMark(Contract contract) {
        BigDecimal average = getAverage(contract, leadTrades.size(), ZERO);
        BigDecimal target = getAverage(contract, leadTrades.size(), getBasis(contract));
        NavigableMap<BigDecimal, Long> sharesByPrice = new TreeMap<>();
        long missingShare = visitLatest(getTrades(contract), MEDIAN_SHARE, (trade, share) -> {
            BigDecimal price = trade.isLead()
                    ? target
                    : selectMedian(
                            trade.price(),
                            target,
                            trade.price().add(average).subtract(getAverage(contract, trade.leadTradeCount(), ZERO)));
            sharesByPrice.merge(price, share, Long::sum);
        });
        sharesByPrice.merge(target, missingShare, Long::sum);
        return ProductTrades.findMedian(sharesByPrice);
    }

    private void recordSamples(Contract contract, BigDecimal price, Contract reference) {
        List<Sample> samples = samplesByContract.computeIfAbsent(contract, key -> new ArrayList<>());
        int latestNumber =
                samples.isEmpty() ? -1 : samples.get(samples.size() - 1).number();
        int insertionIndex = samples.size();
        List<Trade> ownTrades = getTrades(contract);
        List<Trade> referenceTrades = reference.equals(contract) ? List.of() : getTrades(reference);
        long lots = baseLots.applyAsLong(reference);
        int before = ownTrades.size() - 1;
        long laterShare = 0;
        long missingShare = MEDIAN_SHARE;
        for (int index = referenceTrades.size() - 1;
                index >= 0 && missingShare > 0 && referenceTrades.get(index).number() > latestNumber;
                index--) {
            Trade trade = referenceTrades.get(index);
            while (before >= 0
                    && laterShare < MEDIAN_SHARE
                    && ownTrades.get(before).number() > trade.number()) {
                laterShare += ownTrades.get(before--).share();
            }
            if (laterShare >= MEDIAN_SHARE) {
                return;
            }
            BigDecimal impliedPrice = convertPrice(trade, contract);
            BigDecimal priceAfter =
                    before + 1 < ownTrades.size() ? ownTrades.get(before + 1).price() : price;
            BigDecimal distance = selectMedian(
                    getBasis(contract),
                    before < 0 ? ZERO : computeDistanceBefore(ownTrades.get(before), impliedPrice),
                    priceAfter.subtract(impliedPrice));
            long share = (trade.lots() * FULL_SHARE + lots - 1) / lots;
            samples.add(insertionIndex, new Sample(trade.number(), distance, share));
            missingShare -= share;
        }
    }

    /** Returns the distance that {@code trade} shows both from the lead average of its time and from {@code impliedPrice}. */
    private BigDecimal computeDistanceBefore(Trade trade, BigDecimal impliedPrice) {
        BigDecimal distanceAtTrade = trade.isLead()
                ? trade.basis()
                : trade.price().subtract(getAverage(trade.contract(), trade.leadTradeCount(), ZERO));
        return selectMedian(
                getBasis(trade.contract()), distanceAtTrade, trade.price().subtract(impliedPrice));
    }

    private BigDecimal computeNewBasis(Contract contract) {
        BigDecimal basis = getBasis(contract);
        List<Sample> samples = samplesByContract.getOrDefault(contract, List.of());
        NavigableMap<BigDecimal, Long> sharesByDistance = new TreeMap<>();
        long missingShare = MEDIAN_SHARE;
        for (int index = samples.size() - 1; index >= 0 && missingShare > 0; index--) {
            long share = Math.min(missingShare, samples.get(index).share());
            sharesByDistance.merge(samples.get(index).distance(), share, Long::sum);
            missingShare -= share;
        }
        sharesByDistance.merge(basis, missingShare, Long::sum);
        BigDecimal markDistance =
                basis.add(computeMark(contract)).subtract(getAverage(contract, leadTrades.size(), basis));
        BigDecimal range = contract.upperLimit().subtract(contract.lowerLimit());
        BigDecimal distance = selectMedian(basis, markDistance, ProductTrades.findMedian(sharesByDistance));
        BigDecimal moveSum = distance.subtract(markDistance).multiply(BigDecimal.valueOf(FULL_SHARE));
        BigDecimal newBasis =
                selectMedian(range.negate(), range, ProductTrades.roundAverage(contract, markDistance, moveSum));
        BigDecimal keptBasis = selectMedian(ZERO, basis, newBasis);
        boolean isNoise =
                newBasis.subtract(keptBasis).abs().multiply(NOISE_DIVISOR).compareTo(range) <= 0
                        && pastLeads.contains(contract)
                        && leadTrades.get(leadTrades.size() - 1).basis().signum() == newBasis.signum();
        return isNoise ? keptBasis : newBasis;
    }

    /** Returns the average of what the first {@code leadTradeCount} lead trades imply for {@code contract}, with {@code basis} added. */
    private BigDecimal getAverage(Contract contract, int leadTradeCount, BigDecimal basis) {
        return averages.computeIfAbsent(new AverageKey(contract, leadTradeCount, basis), key -> {
            BigDecimal start = addBasis(contract, contract.settlementPrice(), basis);
            List<BigDecimal> moves = new ArrayList<>();
            visitLatest(
                    leadTrades.subList(0, leadTradeCount),
                    FULL_SHARE,
                    (trade, share) -> moves.add(convertWithBasis(trade, contract, basis)
                            .subtract(start)
                            .multiply(BigDecimal.valueOf(share))));
            return ProductTrades.roundAverage(contract, start, moves.stream().reduce(ZERO, BigDecimal::add));
        });
    }

    private BigDecimal getBasis(Contract contract) {
        return bases.getOrDefault(contract, ZERO);
    }

    private List<Trade> getTrades(Contract contract) {
        return tradesByContract.computeIfAbsent(contract, key -> new ArrayList<>());
    }

    private static BigDecimal convertPrice(Trade trade, Contract contract) {
        BigDecimal price = trade.price().subtract(trade.basis());
        return trade.contract().equals(contract)
                ? price
                : ProductTrades.computeImpliedPrice(contract, trade.contract(), price);
    }

    private static BigDecimal convertWithBasis(Trade trade, Contract contract, BigDecimal basis) {
        BigDecimal price = basis.signum() == 0 || trade.contract().equals(contract)
                ? convertPrice(trade, contract)
                : ProductTrades.computeUnlimitedPrice(
                        contract, trade.contract(), trade.price().subtract(trade.basis()));
        return addBasis(contract, price, basis);
    }

    private static BigDecimal addBasis(Contract contract, BigDecimal price, BigDecimal basis) {
        return basis.signum() == 0
                ? price
                : selectMedian(contract.lowerLimit(), contract.upperLimit(), price.add(basis));
    }

    /** Passes each of the latest trades with its part of {@code totalShare}, newest first, and returns the rest. */
    private static long visitLatest(List<Trade> trades, long totalShare, ObjLongConsumer<Trade> visitor) {
        long missingShare = totalShare;
        for (int index = trades.size() - 1; index >= 0 && missingShare > 0; index--) {
            long share = Math.min(missingShare, trades.get(index).share());
            visitor.accept(trades.get(index), share);
            missingShare -= share;
        }
        return missingShare;
    }

    private static BigDecimal selectMedian(BigDecimal first, BigDecimal second, BigDecimal third) {
        return first.min(second).max(first.max(second).min(third));
    }
}
