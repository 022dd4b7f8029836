package io.tidemark.verifier;

import io.tidemark.verifier.ExchangeFiles.Account;
import io.tidemark.verifier.ExchangeFiles.Contract;
import io.tidemark.verifier.ExchangeFiles.Product;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fills by trade, and the prices that can have been a contract's mark. */
final class Trades {
    private final Map<Long, List<Fill>> fillsByTrade = new HashMap<>();
    private final Map<Product, List<Contract>> contractsByProduct;
    private final Map<Product, ProductTrades> tradesByProduct = new HashMap<>();
    private final Map<Contract, CsvRow> lastOperatorMarks = new HashMap<>();
    private final Map<Contract, BigDecimal> lowestPrices = new HashMap<>();
    private final Map<Contract, BigDecimal> highestPrices = new HashMap<>();

    // Only the daily limits that a change has moved beyond those of the exchange's files.
    private final Map<Contract, BigDecimal> widenedLowerLimits = new HashMap<>();
    private final Map<Contract, BigDecimal> widenedUpperLimits = new HashMap<>();

    private final Map<Contract, Long> carriedLongLots = new HashMap<>();
    private final Map<Contract, Long> carriedShortLots = new HashMap<>();
    private final Map<Contract, Optional<BigDecimal>> finalMarks = new HashMap<>();

    Trades(ExchangeFiles exchange) {
        exchange.carriedLots.forEach((position, lots) ->
                (position.isLong() ? carriedLongLots : carriedShortLots).merge(position.contract(), lots, Long::sum));
        contractsByProduct = exchange.contracts.values().stream().collect(Collectors.groupingBy(Contract::product));
    }

    void addFill(Fill fill) {
        List<Fill> sides = fillsByTrade.computeIfAbsent(fill.tradeId(), tradeId -> new ArrayList<>(2));
        sides.add(fill);
        Contract traded = fill.position().contract();
        // A fill is collected at its own price, so the range includes the trades that move no mark.
        for (Contract contract : listContracts(traded.product())) {
            addPrice(contract, computeImpliedPrice(contract, traded, fill.price()));
        }
        if (sides.size() == 2) {
            Fill first = sides.get(0);
            long openInterestChange = (sides.stream().filter(Fill::isOpening).count() - 1) * fill.lots();
            var trade = new ProductTrades.Trade(
                    fill.price(),
                    fill.lots(),
                    openInterestChange,
                    areIndependent(first.position().account(), fill.position().account()));
            getTrades(traded.product())
                    .addTrade(traded, fill.tradeId(), trade, Math.min(first.receivedUs(), fill.receivedUs()));
        }
    }

    void addOperatorMark(Contract contract, CsvRow request) {
        lastOperatorMarks.put(contract, request);
        getTrades(contract.product()).addOperatorMark(contract);
        addPrice(contract, request.getDecimal("price"));
    }

    /** The product's other marks follow their ratio to this price from then on, so the range of each is widened by the same move. */
    void addSettlementPrice(Contract settled, BigDecimal price) {
        listContracts(settled.product())
                .forEach(contract -> addPrice(contract, computeImpliedPrice(contract, settled, price)));
        addPrice(settled, price);
    }

    /** Must precede the fills. */
    void addPriceLimits(Contract contract, BigDecimal lowerLimit, BigDecimal upperLimit) {
        if (lowerLimit.compareTo(contract.lowerLimit()) < 0) {
            widenedLowerLimits.merge(contract, lowerLimit, BigDecimal::min);
        }
        if (upperLimit.compareTo(contract.upperLimit()) > 0) {
            widenedUpperLimits.merge(contract, upperLimit, BigDecimal::max);
        }
    }

    Stream<Fill> streamFills() {
        return fillsByTrade.values().stream().flatMap(List::stream);
    }

    /** Returns the earliest possible time of the trade, which needs both orders. */
    long getEarliestTradeUs(Fill fill) {
        return fillsByTrade.getOrDefault(fill.tradeId(), List.of(fill)).stream()
                .mapToLong(Fill::orderSentUs)
                .max()
                .orElseThrow();
    }

    /** Returns the least margin of one lot at any mark of the history. */
    long getMinLotMargin(Contract contract) {
        BigDecimal lowest = lowestPrices.getOrDefault(contract, contract.settlementPrice());
        BigDecimal highest = highestPrices.getOrDefault(contract, contract.settlementPrice());
        return contract.computeLotMargin(BigDecimal.ZERO.max(lowest).min(highest));
    }

    /**
     * Returns nothing if the history does not order the events that decide the mark: the last trades of two engines, or a
     * trade and the last operator's mark, which has no response, or the trades and a widening of the limits.
     */
    Optional<BigDecimal> findFinalMark(Contract contract) {
        return finalMarks.computeIfAbsent(contract, this::computeFinalMark);
    }

    private Optional<BigDecimal> computeFinalMark(Contract contract) {
        ProductTrades trades = getTrades(contract.product());
        CsvRow mark = lastOperatorMarks.get(contract);
        return mark == null
                ? trades.findMark(contract)
                        .filter(price -> !hasWidenedLimits(contract.product()))
                        .filter(price -> listContracts(contract.product()).stream()
                                .filter(lastOperatorMarks::containsKey)
                                .noneMatch(trades::hasUnpublishedOpenInterest))
                : mark.findDecimal("price").filter(price -> trades.areAllBefore(mark.getLong("time_us")));
    }

    void checkSides(Findings findings) {
        for (List<Fill> sides : fillsByTrade.values()) {
            findings.checkRule(Promise.DURABILITY, sides.size() >= 2, "both sides of a trade get their fill", sides);
            findings.checkRule(Promise.EXACTLY_ONCE, sides.size() <= 2, "a trade has no third fill", sides);
            if (sides.size() == 2) {
                findings.checkRule(
                        Promise.MATCHING,
                        isMatch(sides.get(0), sides.get(1)),
                        "a buy and a sell trade the same lots at the limit price of one of them",
                        sides);
            }
        }
    }

    private static boolean isMatch(Fill first, Fill second) {
        return first.isBuy() != second.isBuy()
                && first.position().contract().equals(second.position().contract())
                && first.lots() == second.lots()
                && first.price().compareTo(second.price()) == 0
                && (first.isAtLimitPrice() || second.isAtLimitPrice());
    }

    private boolean hasWidenedLimits(Product product) {
        return listContracts(product).stream()
                .anyMatch(contract ->
                        widenedLowerLimits.containsKey(contract) || widenedUpperLimits.containsKey(contract));
    }

    /** Like {@link ProductTrades#computeImpliedPrice}, but stops at the widest limits of the history. */
    private BigDecimal computeImpliedPrice(Contract contract, Contract traded, BigDecimal price) {
        return ProductTrades.computeUnlimitedPrice(contract, traded, price)
                .max(widenedLowerLimits.getOrDefault(contract, contract.lowerLimit()))
                .min(widenedUpperLimits.getOrDefault(contract, contract.upperLimit()));
    }

    private void addPrice(Contract contract, BigDecimal price) {
        lowestPrices.merge(contract, price.min(contract.settlementPrice()), BigDecimal::min);
        highestPrices.merge(contract, price.max(contract.settlementPrice()), BigDecimal::max);
    }

    private static boolean areIndependent(Account first, Account second) {
        return !first.member().equals(second.member())
                && (first.group().isEmpty() || !first.group().equals(second.group()));
    }

    private List<Contract> listContracts(Product product) {
        return contractsByProduct.getOrDefault(product, List.of());
    }

    private ProductTrades getTrades(Product product) {
        return tradesByProduct.computeIfAbsent(product, key -> {
            Map<Contract, Long> openInterests = new LinkedHashMap<>();
            listContracts(product)
                    .forEach(contract -> openInterests.put(
                            contract,
                            Math.max(
                                    carriedLongLots.getOrDefault(contract, 0L),
                                    carriedShortLots.getOrDefault(contract, 0L))));
            return new ProductTrades(openInterests);
        });
    }
}
