package io.tidemark.verifier;

import static io.tidemark.verifier.ProductTrades.FULL_SHARE;
import static io.tidemark.verifier.ProductTrades.MEDIAN_SHARE;
import static java.math.BigDecimal.ZERO;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/** The marks of {@code docs/formats.md} for trades whose order is known, in a product without operators' marks. */
final class MarkReplay {
    /** {@code leadTradeCount} counts the earlier lead trades. */
    private record Trade(
            Contract contract,
            BigDecimal price,
            long lots,
            long share,
            boolean isLead,
            int leadTradeCount,
            BigDecimal basis) {}

    private record AverageKey(Contract contract, int leadTradeCount, BigDecimal basis) {}

    private final ToLongFunction<Contract> baseLots;
    private final List<Trade> leadTrades = new ArrayList<>();
    private final Map<Contract, List<Trade>> tradesByContract = new HashMap<>();
    private final Map<Contract, BigDecimal> bases = new HashMap<>();
    private final Map<AverageKey, BigDecimal> averages = new HashMap<>();

    /** {@code baseLots} returns a contract's least minimum volume. */
    MarkReplay(ToLongFunction<Contract> baseLots) {
        this.baseLots = baseLots;
    }

    void addTrade(Contract contract, BigDecimal price, long lots, long share, boolean isLead) {
        if (isLead) {
            BigDecimal range = contract.upperLimit().subtract(contract.lowerLimit());
            bases.put(
                    contract,
                    selectMedian(range.negate(), range, getBasis(contract).add(computeBasisChange(contract, price))));
        }
        var trade = new Trade(contract, price, lots, share, isLead, leadTrades.size(), getBasis(contract));
        getTrades(contract).add(trade);
        if (isLead) {
            leadTrades.add(trade);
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

    private BigDecimal computeBasisChange(Contract contract, BigDecimal price) {
        int oldest = leadTrades.size();
        Contract previousLead =
                oldest == 0 ? contract : leadTrades.get(oldest - 1).contract();
        if (previousLead.equals(contract)) {
            return ZERO;
        }
        for (long lots = 0;
                lots < baseLots.applyAsLong(previousLead);
                lots += leadTrades.get(--oldest).lots()) {
            if (oldest == 0 || !leadTrades.get(oldest - 1).contract().equals(previousLead)) {
                return ZERO;
            }
        }
        int firstEvidence = oldest;
        List<Trade> earlierTrades = new ArrayList<>();
        visitLatest(getTrades(contract), MEDIAN_SHARE, (trade, share) -> {
            if (trade.leadTradeCount() + (trade.isLead() ? 1 : 0) <= firstEvidence) {
                earlierTrades.add(trade);
            }
        });
        if (earlierTrades.isEmpty()) {
            return ZERO;
        }
        BigDecimal change = computeMark(contract).subtract(getAverage(contract, leadTrades.size(), getBasis(contract)));
        for (Trade leadTrade : leadTrades.subList(oldest, leadTrades.size())) {
            BigDecimal leadPrice = convertPrice(leadTrade, contract).add(getBasis(contract));
            change = selectMedian(ZERO, change, price.subtract(leadPrice));
            change = selectMedian(ZERO, change, earlierTrades.get(0).price().subtract(leadPrice));
        }
        return change;
    }

    /** Returns the average of what the first {@code leadTradeCount} lead trades imply for {@code contract}, with {@code basis} added. */
    private BigDecimal getAverage(Contract contract, int leadTradeCount, BigDecimal basis) {
        return averages.computeIfAbsent(new AverageKey(contract, leadTradeCount, basis), key -> {
            BigDecimal start = addBasis(contract, contract.settlementPrice(), basis);
            List<BigDecimal> moves = new ArrayList<>();
            visitLatest(
                    leadTrades.subList(0, leadTradeCount),
                    FULL_SHARE,
                    (trade, share) -> moves.add(addBasis(contract, convertPrice(trade, contract), basis)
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
