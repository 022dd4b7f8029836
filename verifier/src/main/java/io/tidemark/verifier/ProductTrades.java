package io.tidemark.verifier;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** The trades that move one product's marks, and the average of {@code docs/formats.md} over the latest of them. */
final class ProductTrades {
    private static final long MIN_VOLUME_LOTS = 20;
    private static final BigDecimal MIN_LOT_FRACTION = new BigDecimal("0.01");

    /** A trade that happened between {@code earliestUs} and {@code latestUs}. */
    record Trade(long tradeId, Contract contract, BigDecimal price, long lots, long earliestUs, long latestUs) {
        /** An engine numbers its trades in increasing order. */
        boolean isCertainlyBefore(Trade other) {
            return contract.engine() == other.contract.engine() ? tradeId < other.tradeId : latestUs < other.earliestUs;
        }
    }

    private final BigDecimal maxWeight;
    private final Map<Long, NavigableSet<Trade>> tradesByEngine = new HashMap<>();
    private long latestUs = Long.MIN_VALUE;

    ProductTrades(long maxWeight) {
        this.maxWeight = BigDecimal.valueOf(maxWeight);
    }

    /** Returns the price of {@code contract} that a trade of {@code traded} at {@code price} implies. */
    static BigDecimal computeImpliedPrice(Contract contract, Contract traded, BigDecimal price) {
        return contract.settlementPrice()
                .add(price.subtract(traded.settlementPrice()))
                .max(contract.lowerLimit())
                .min(contract.upperLimit());
    }

    void addTrade(Trade trade) {
        tradesByEngine
                .computeIfAbsent(
                        trade.contract().engine(), engine -> new TreeSet<>(Comparator.comparingLong(Trade::tradeId)))
                .add(trade);
        latestUs = Math.max(latestUs, trade.latestUs());
    }

    boolean areAllBefore(long timeUs) {
        return latestUs < timeUs;
    }

    /** Returns the mark of a contract without an operator's mark, or nothing if it depends on an unknown order of trades. */
    Optional<BigDecimal> findMark(Contract contract) {
        BigDecimal minVolume = maxWeight.multiply(BigDecimal.valueOf(MIN_VOLUME_LOTS));
        BigDecimal missingVolume = minVolume;
        BigDecimal moveSum = BigDecimal.ZERO;
        List<Trade> averaged = new ArrayList<>();
        List<Trade> candidates = new ArrayList<>(
                tradesByEngine.values().stream().map(NavigableSet::last).toList());
        while (missingVolume.signum() > 0 && !candidates.isEmpty()) {
            Trade trade = candidates.stream()
                    .max(Comparator.comparingLong(Trade::latestUs))
                    .orElseThrow();
            candidates.remove(trade);
            Optional.ofNullable(tradesByEngine.get(trade.contract().engine()))
                    .map(trades -> trades.lower(trade))
                    .ifPresent(candidates::add);
            BigDecimal volume = computeVolume(trade);
            if (volume.compareTo(missingVolume) > 0 && !averaged.stream().allMatch(trade::isCertainlyBefore)) {
                return Optional.empty();
            }
            volume = volume.min(missingVolume);
            BigDecimal price = computeImpliedPrice(contract, trade.contract(), trade.price());
            moveSum = moveSum.add(price.subtract(contract.settlementPrice()).multiply(volume));
            missingVolume = missingVolume.subtract(volume);
            averaged.add(trade);
        }
        return candidates.stream().allMatch(older -> averaged.stream().allMatch(older::isCertainlyBefore))
                ? Optional.of(roundTowardSettlement(contract, moveSum, minVolume))
                : Optional.empty();
    }

    private BigDecimal computeVolume(Trade trade) {
        return BigDecimal.valueOf(trade.contract().weight())
                .max(maxWeight.multiply(MIN_LOT_FRACTION))
                .multiply(BigDecimal.valueOf(trade.lots()));
    }

    private static BigDecimal roundTowardSettlement(Contract contract, BigDecimal moveSum, BigDecimal volume) {
        BigDecimal settlement = contract.settlementPrice();
        boolean isRise = moveSum.signum() >= 0;
        BigDecimal price = settlement
                .multiply(volume)
                .add(moveSum)
                .divide(volume.multiply(contract.tickSize()), 0, isRise ? RoundingMode.FLOOR : RoundingMode.CEILING)
                .multiply(contract.tickSize());
        return isRise ? price.max(settlement) : price.min(settlement);
    }
}
