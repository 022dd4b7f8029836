package io.tidemark.verifier;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The trades of one product, and the marks that {@code docs/formats.md} derives from them. */
final class ProductTrades {
    private static final long BASE_LOTS = 20;
    private static final long MAX_BASE_LOTS = 2_000;
    private static final long MAX_OPEN_INTEREST_LOTS = 500;
    private static final int PRICE_SCALE = 9;

    record Trade(BigDecimal price, long lots, long openInterestChange, boolean isIndependent) {}

    /** In the order of the contracts' rows. */
    private final Map<Contract, Long> carriedOpenInterests;

    /** By trade id, which an engine assigns in increasing order. */
    private final Map<Contract, NavigableMap<Long, Trade>> tradesByContract = new HashMap<>();

    private long latestUs = Long.MIN_VALUE;

    ProductTrades(Map<Contract, Long> carriedOpenInterests) {
        this.carriedOpenInterests = carriedOpenInterests;
    }

    /** Returns the price of {@code contract} that a trade of {@code traded} at {@code price} implies. */
    static BigDecimal computeImpliedPrice(Contract contract, Contract traded, BigDecimal price) {
        boolean isRatio = Stream.of(contract, traded)
                .allMatch(each -> each.lowerLimit().signum() >= 0
                        && each.settlementPrice().signum() > 0);
        BigDecimal implied = isRatio
                ? contract.settlementPrice()
                        .multiply(price)
                        .divide(traded.settlementPrice(), PRICE_SCALE, RoundingMode.FLOOR)
                : contract.settlementPrice().add(price.subtract(traded.settlementPrice()));
        return implied.max(contract.lowerLimit()).min(contract.upperLimit());
    }

    /** The trade happened no later than {@code receivedUs}. */
    void addTrade(Contract contract, long tradeId, Trade trade, long receivedUs) {
        getTrades(contract).put(tradeId, trade);
        latestUs = trade.isIndependent() ? Math.max(latestUs, receivedUs) : latestUs;
    }

    boolean areAllBefore(long timeUs) {
        return latestUs < timeUs;
    }

    /** Returns whether an operator's mark after the contract's last trade would publish another open interest. */
    boolean hasUnpublishedOpenInterest(Contract contract) {
        return streamNewestFirst(contract)
                .takeWhile(trade -> !trade.isIndependent())
                .anyMatch(trade -> trade.openInterestChange() != 0);
    }

    /**
     * Returns the mark of a contract without an operator's mark. Returns nothing if that depends on which of the lead's trades
     * had reached the contract's engine at each of its own, which a history does not show.
     */
    Optional<BigDecimal> findMark(Contract contract) {
        Contract lead = carriedOpenInterests.keySet().stream()
                .reduce((first, second) -> (double) computeOpenInterest(second) * second.weight()
                                > (double) computeOpenInterest(first) * first.weight()
                        ? second
                        : first)
                .orElseThrow();
        long leadVolume = computeMinVolume(lead, computeOpenInterest(lead));
        BigDecimal moveSum = listLotPrices(lead).stream()
                .limit(leadVolume)
                .map(price -> computeImpliedPrice(contract, lead, price).subtract(contract.settlementPrice()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        BigDecimal implied = roundTowardSettlement(contract, moveSum, BigDecimal.valueOf(leadVolume));
        if (contract.equals(lead)) {
            return Optional.of(implied);
        }
        long volume = computeMinVolume(contract, computeOpenInterest(contract));
        BigDecimal median = Stream.concat(listLotPrices(contract).stream(), Stream.generate(() -> implied))
                .limit(2 * volume - 1)
                .sorted()
                .toList()
                .get((int) volume - 1);
        boolean hasTradedAlone = carriedOpenInterests.keySet().stream()
                .allMatch(other ->
                        other.equals(contract) || streamNewestFirst(other).noneMatch(Trade::isIndependent));
        return Optional.of(median).filter(price -> hasTradedAlone || price.compareTo(implied) == 0);
    }

    /** Returns the price of each lot that can still count, newest first. */
    private List<BigDecimal> listLotPrices(Contract contract) {
        Deque<Trade> window = new ArrayDeque<>();
        long openInterest = carriedOpenInterests.getOrDefault(contract, 0L);
        long lots = 0;
        for (Trade trade : getTrades(contract).values()) {
            openInterest += trade.openInterestChange();
            if (trade.isIndependent()) {
                window.addFirst(trade);
                lots += trade.lots();
                while (lots - window.getLast().lots() >= 2 * computeMinVolume(contract, openInterest) - 1) {
                    lots -= window.removeLast().lots();
                }
            }
        }
        return window.stream()
                .flatMap(trade -> Stream.generate(trade::price).limit(Math.min(trade.lots(), 2 * MAX_BASE_LOTS)))
                .toList();
    }

    private long computeOpenInterest(Contract contract) {
        return carriedOpenInterests.getOrDefault(contract, 0L)
                + streamNewestFirst(contract)
                        .dropWhile(trade -> !trade.isIndependent())
                        .mapToLong(Trade::openInterestChange)
                        .sum();
    }

    private long computeMinVolume(Contract contract, long openInterest) {
        long maxWeight = carriedOpenInterests.keySet().stream()
                .mapToLong(Contract::weight)
                .max()
                .orElseThrow();
        long baseLots = Math.min(MAX_BASE_LOTS, (BASE_LOTS * maxWeight + contract.weight() - 1) / contract.weight());
        return Math.max(baseLots, Math.min(MAX_OPEN_INTEREST_LOTS, openInterest / 2));
    }

    private Stream<Trade> streamNewestFirst(Contract contract) {
        return getTrades(contract).descendingMap().values().stream();
    }

    private NavigableMap<Long, Trade> getTrades(Contract contract) {
        return tradesByContract.computeIfAbsent(contract, key -> new TreeMap<>());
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
