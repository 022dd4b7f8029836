package io.tidemark.verifier;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The trades of one product, and the marks that {@code docs/formats.md} derives from them. */
final class ProductTrades {
    private static final long BASE_LOTS = 20;
    private static final long MAX_BASE_LOTS = 2_000;
    private static final long MAX_OPEN_INTEREST_LOTS = 500;
    private static final int PRICE_SCALE = 9;

    /** The share of a trade of exactly the minimum volume. */
    static final long FULL_SHARE = 1_000_000_000;

    static final long MEDIAN_SHARE = 2 * FULL_SHARE - 1;

    /** Whether a trade's contract was the lead at that trade. */
    private enum Role {
        LEAD,
        OTHER,
        UNKNOWN
    }

    private record CountedTrade(BigDecimal price, long share, Role role) {}

    record Trade(BigDecimal price, long lots, long openInterestChange, boolean isIndependent) {}

    /** In the order of the contracts' rows. */
    private final Map<Contract, Long> carriedOpenInterests;

    /** By trade id, which an engine assigns in increasing order. */
    private final Map<Contract, NavigableMap<Long, Trade>> tradesByContract = new HashMap<>();

    private final Set<Contract> markedContracts = new HashSet<>();
    private long latestUs = Long.MIN_VALUE;

    /** Built by the first {@link #findMark} after a trade. */
    private @Nullable MarkReplay replay;

    ProductTrades(Map<Contract, Long> carriedOpenInterests) {
        this.carriedOpenInterests = carriedOpenInterests;
    }

    /** Returns the price of {@code contract} that a trade of {@code traded} at {@code price} implies. */
    static BigDecimal computeImpliedPrice(Contract contract, Contract traded, BigDecimal price) {
        return computeUnlimitedPrice(contract, traded, price)
                .max(contract.lowerLimit())
                .min(contract.upperLimit());
    }

    /** Like {@link #computeImpliedPrice}, but does not stop at the daily limits. */
    static BigDecimal computeUnlimitedPrice(Contract contract, Contract traded, BigDecimal price) {
        boolean isRatio = Stream.of(contract, traded)
                .allMatch(each -> each.lowerLimit().signum() >= 0
                        && each.settlementPrice().signum() > 0);
        return isRatio
                ? contract.settlementPrice()
                        .multiply(price)
                        .divide(traded.settlementPrice(), PRICE_SCALE, RoundingMode.FLOOR)
                : contract.settlementPrice().add(price.subtract(traded.settlementPrice()));
    }

    /** The trade happened no later than {@code receivedUs}. */
    void addTrade(Contract contract, long tradeId, Trade trade, long receivedUs) {
        getTrades(contract).put(tradeId, trade);
        replay = null;
        latestUs = trade.isIndependent() ? Math.max(latestUs, receivedUs) : latestUs;
    }

    void addOperatorMark(Contract contract) {
        markedContracts.add(contract);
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
     * Returns the mark of a contract without an operator's mark. Returns nothing if that depends on which trades of other contracts had
     * reached an engine at each of its own, which a history does not show.
     */
    Optional<BigDecimal> findMark(Contract contract) {
        long engineCount = tradesByContract.entrySet().stream()
                .filter(entry -> entry.getValue().values().stream().anyMatch(Trade::isIndependent))
                .map(entry -> entry.getKey().engine())
                .distinct()
                .count();
        if (engineCount == 1 && markedContracts.isEmpty()) {
            replay = replay == null ? replayTrades() : replay;
            return Optional.of(replay.computeMark(contract));
        }
        Map<Contract, List<CountedTrade>> countedTrades = countTrades();
        List<Contract> leads = countedTrades.keySet().stream()
                .filter(each -> countedTrades.getOrDefault(each, List.of()).stream()
                        .anyMatch(trade -> trade.role() != Role.OTHER))
                .toList();
        if (leads.size() > 1
                || leads.stream()
                        .map(countedTrades::get)
                        .flatMap(List::stream)
                        .anyMatch(trade -> trade.role() == Role.UNKNOWN)
                || leads.stream().anyMatch(this::mayHaveBasis)) {
            return Optional.empty();
        }
        BigDecimal moveSum = BigDecimal.ZERO;
        for (Contract lead : leads) {
            Stream<CountedTrade> leadTrades =
                    countedTrades.getOrDefault(lead, List.of()).stream().filter(trade -> trade.role() == Role.LEAD);
            for (CountedTrade trade : selectLatest(leadTrades, FULL_SHARE)) {
                BigDecimal price =
                        lead.equals(contract) ? trade.price() : computeImpliedPrice(contract, lead, trade.price());
                moveSum = moveSum.add(
                        price.subtract(contract.settlementPrice()).multiply(BigDecimal.valueOf(trade.share())));
            }
        }
        BigDecimal implied = roundAverage(contract, contract.settlementPrice(), moveSum);
        Stream<CountedTrade> ownTrades = countedTrades.getOrDefault(contract, List.of()).stream();
        NavigableMap<BigDecimal, Long> sharesByPrice = new TreeMap<>(Map.of(implied, MEDIAN_SHARE));
        for (CountedTrade trade : selectLatest(ownTrades, MEDIAN_SHARE)) {
            sharesByPrice.merge(implied, -trade.share(), Long::sum);
            sharesByPrice.merge(trade.role() == Role.LEAD ? implied : trade.price(), trade.share(), Long::sum);
        }
        return Optional.of(findMedian(sharesByPrice)).filter(price -> leads.isEmpty() || price.compareTo(implied) == 0);
    }

    /** All independent trades are on one engine, so their ids order them, and that engine knows every published open interest. */
    private MarkReplay replayTrades() {
        NavigableMap<Long, Contract> contractsByTrade = new TreeMap<>();
        tradesByContract.forEach(
                (contract, trades) -> trades.keySet().forEach(id -> contractsByTrade.put(id, contract)));
        Map<Contract, Long> openInterests = new HashMap<>(carriedOpenInterests);
        Map<Contract, Long> publishedInterests = new LinkedHashMap<>(carriedOpenInterests);
        var result = new MarkReplay(contract -> computeMinVolume(contract, /* openInterest= */ 0));
        contractsByTrade.forEach((tradeId, contract) -> {
            Trade trade = Objects.requireNonNull(getTrades(contract).get(tradeId));
            long openInterest = openInterests.merge(contract, trade.openInterestChange(), Long::sum);
            if (trade.isIndependent()) {
                publishedInterests.put(contract, openInterest);
                List<Contract> largestFirst = publishedInterests.entrySet().stream()
                        .sorted(Comparator.comparingDouble(entry ->
                                -(double) entry.getValue() * entry.getKey().weight()))
                        .map(Map.Entry::getKey)
                        .toList();
                result.addTrade(
                        contract,
                        trade.price(),
                        trade.lots(),
                        computeShare(contract, trade, openInterest),
                        largestFirst.get(0).equals(contract),
                        largestFirst.stream()
                                .filter(other -> !other.equals(contract))
                                .findFirst()
                                .orElse(contract));
            }
        });
        return result;
    }

    /** Returns whether {@code lead} can have taken the lead after trades or operators' marks of both itself and another contract. */
    private boolean mayHaveBasis(Contract lead) {
        Map<Contract, LongSummaryStatistics> ranges = computeOpenInterestRanges();
        Map<Contract, List<CountedTrade>> countedTrades = countTrades();
        return findRole(lead, Objects.requireNonNull(ranges.get(lead)).getMin(), ranges) != Role.LEAD
                && (markedContracts.contains(lead)
                        || countedTrades.getOrDefault(lead, List.of()).stream()
                                .anyMatch(trade -> trade.role() != Role.LEAD))
                && countedTrades.entrySet().stream()
                        .anyMatch(other -> !other.getKey().equals(lead)
                                && (markedContracts.contains(other.getKey())
                                        || !other.getValue().isEmpty()));
    }

    private long computeShare(Contract contract, Trade trade, long openInterest) {
        long volume = computeMinVolume(contract, openInterest);
        return (trade.lots() * FULL_SHARE + volume - 1) / volume;
    }

    private Map<Contract, LongSummaryStatistics> computeOpenInterestRanges() {
        Map<Contract, LongSummaryStatistics> ranges = new LinkedHashMap<>();
        carriedOpenInterests.forEach((contract, carried) -> {
            var range = new LongSummaryStatistics();
            long openInterest = carried;
            range.accept(openInterest);
            for (Trade trade : getTrades(contract).values()) {
                openInterest += trade.openInterestChange();
                range.accept(openInterest);
            }
            ranges.put(contract, range);
        });
        return ranges;
    }

    /** Returns the independent trades of each contract, newest first. */
    private Map<Contract, List<CountedTrade>> countTrades() {
        Map<Contract, LongSummaryStatistics> ranges = computeOpenInterestRanges();
        Map<Contract, List<CountedTrade>> countedTrades = new HashMap<>();
        carriedOpenInterests.forEach((contract, carried) -> {
            Deque<CountedTrade> counted = new ArrayDeque<>();
            long openInterest = carried;
            for (Trade trade : getTrades(contract).values()) {
                openInterest += trade.openInterestChange();
                if (trade.isIndependent()) {
                    counted.addFirst(new CountedTrade(
                            trade.price(),
                            computeShare(contract, trade, openInterest),
                            findRole(contract, openInterest, ranges)));
                }
            }
            countedTrades.put(contract, List.copyOf(counted));
        });
        return countedTrades;
    }

    /** {@code ranges} has the open interests of the whole history, in the order of the contracts' rows. */
    private static Role findRole(Contract contract, long openInterest, Map<Contract, LongSummaryStatistics> ranges) {
        double size = (double) openInterest * contract.weight();
        Role role = Role.LEAD;
        boolean winsTie = false;
        for (Map.Entry<Contract, LongSummaryStatistics> other : ranges.entrySet()) {
            if (other.getKey().equals(contract)) {
                winsTie = true;
                continue;
            }
            double minSize = (double) other.getValue().getMin() * other.getKey().weight();
            double maxSize = (double) other.getValue().getMax() * other.getKey().weight();
            if (size < minSize || (size == minSize && !winsTie)) {
                return Role.OTHER;
            } else if (size < maxSize || (size == maxSize && !winsTie)) {
                role = Role.UNKNOWN;
            }
        }
        return role;
    }

    /** Returns the first of {@code newestFirst}, with the last one's share cut so that they sum to at most {@code totalShare}. */
    private static List<CountedTrade> selectLatest(Stream<CountedTrade> newestFirst, long totalShare) {
        List<CountedTrade> selected = new ArrayList<>();
        long missingShare = totalShare;
        for (Iterator<CountedTrade> trades = newestFirst.iterator(); missingShare > 0 && trades.hasNext(); ) {
            CountedTrade trade = trades.next();
            selected.add(new CountedTrade(trade.price(), Math.min(missingShare, trade.share()), trade.role()));
            missingShare -= trade.share();
        }
        return selected;
    }

    static BigDecimal findMedian(NavigableMap<BigDecimal, Long> sharesByPrice) {
        long shareSum = 0;
        for (Map.Entry<BigDecimal, Long> entry : sharesByPrice.entrySet()) {
            shareSum += entry.getValue();
            if (shareSum >= FULL_SHARE) {
                return entry.getKey();
            }
        }
        throw new IllegalArgumentException("sharesByPrice sums to only " + shareSum);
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

    /** Returns {@code start} plus the average move, rounded to the tick toward {@code start}. {@code moveSum} is weighted by shares. */
    static BigDecimal roundAverage(Contract contract, BigDecimal start, BigDecimal moveSum) {
        BigDecimal volume = BigDecimal.valueOf(FULL_SHARE);
        boolean isRise = moveSum.signum() >= 0;
        BigDecimal price = start.multiply(volume)
                .add(moveSum)
                .divide(volume.multiply(contract.tickSize()), 0, isRise ? RoundingMode.FLOOR : RoundingMode.CEILING)
                .multiply(contract.tickSize());
        return isRise ? price.max(start) : price.min(start);
    }
}
