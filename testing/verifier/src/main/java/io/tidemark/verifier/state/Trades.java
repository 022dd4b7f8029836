package io.tidemark.verifier.state;

import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.ExchangeFiles.Product;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fills by trade, and the prices that can have been a contract's mark. */
public final class Trades {
    private static final int PRICE_SCALE = 9;

    private final Map<Long, List<Fill>> fillsByTrade = new HashMap<>();
    private final Map<Product, List<Contract>> contractsByProduct;
    private final Map<Contract, BigDecimal> lowestPrices = new HashMap<>();
    private final Map<Contract, BigDecimal> highestPrices = new HashMap<>();

    // Only the daily limits that a change has moved beyond those of the exchange's files.
    private final Map<Contract, BigDecimal> widenedLowerLimits = new HashMap<>();
    private final Map<Contract, BigDecimal> widenedUpperLimits = new HashMap<>();

    public Trades(ExchangeFiles exchange) {
        contractsByProduct = exchange.contracts.values().stream().collect(Collectors.groupingBy(Contract::product));
    }

    public void addFill(Fill fill) {
        fillsByTrade
                .computeIfAbsent(fill.tradeId(), tradeId -> new ArrayList<>(2))
                .add(fill);
        // A fill is collected at its own price, so the range includes the trades that move no mark.
        addProductMove(fill.position().contract(), fill.price());
    }

    /** Adds an accepted order or replace. A bid can only raise a mark, and an offer only lower it. */
    public void addOrder(Contract contract, CsvRow event) {
        int direction = event.hasText("side", "buy") ? 1 : -1;
        event.findDecimal("price")
                .filter(price -> price.compareTo(contract.settlementPrice()) == direction)
                .ifPresent(price -> addProductMove(contract, price));
    }

    public void addOperatorMark(Contract contract, BigDecimal price) {
        addPrice(contract, price);
    }

    /** The product's other marks follow their ratio to this price from then on, so the range of each is widened by the same move. */
    public void addSettlementPrice(Contract settled, BigDecimal price) {
        addProductMove(settled, price);
        addPrice(settled, price);
    }

    /** Must precede the fills. */
    public void addPriceLimits(Contract contract, BigDecimal lowerLimit, BigDecimal upperLimit) {
        if (lowerLimit.compareTo(contract.lowerLimit()) < 0) {
            widenedLowerLimits.merge(contract, lowerLimit, BigDecimal::min);
        }
        if (upperLimit.compareTo(contract.upperLimit()) > 0) {
            widenedUpperLimits.merge(contract, upperLimit, BigDecimal::max);
        }
    }

    public Stream<Fill> streamFills() {
        return fillsByTrade.values().stream().flatMap(List::stream);
    }

    /** Returns the earliest possible time of the trade, which needs both orders. */
    public long getEarliestTradeUs(Fill fill) {
        return fillsByTrade.getOrDefault(fill.tradeId(), List.of(fill)).stream()
                .mapToLong(Fill::orderSentUs)
                .max()
                .orElseThrow();
    }

    /** Returns the least margin of one lot at any mark of the history. */
    public long getMinLotMargin(Contract contract) {
        BigDecimal lowest = lowestPrices.getOrDefault(contract, contract.settlementPrice());
        BigDecimal highest = highestPrices.getOrDefault(contract, contract.settlementPrice());
        return contract.computeLotMargin(BigDecimal.ZERO.max(lowest).min(highest));
    }

    public void checkSides(Findings findings) {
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

    private void addProductMove(Contract moved, BigDecimal price) {
        for (Contract contract : contractsByProduct.getOrDefault(moved.product(), List.of())) {
            addPrice(contract, computeImpliedPrice(contract, moved, price));
        }
    }

    /** Returns the price of {@code contract} that {@code price} of {@code moved} implies, within the widest limits of the history. */
    private BigDecimal computeImpliedPrice(Contract contract, Contract moved, BigDecimal price) {
        boolean isRatio = Stream.of(contract, moved)
                .allMatch(each -> each.lowerLimit().signum() >= 0
                        && each.settlementPrice().signum() > 0);
        BigDecimal unlimitedPrice = isRatio
                ? contract.settlementPrice()
                        .multiply(price)
                        .divide(moved.settlementPrice(), PRICE_SCALE, RoundingMode.FLOOR)
                : contract.settlementPrice().add(price.subtract(moved.settlementPrice()));
        return unlimitedPrice
                .max(widenedLowerLimits.getOrDefault(contract, contract.lowerLimit()))
                .min(widenedUpperLimits.getOrDefault(contract, contract.upperLimit()));
    }

    private void addPrice(Contract contract, BigDecimal price) {
        lowestPrices.merge(contract, price.min(contract.settlementPrice()), BigDecimal::min);
        highestPrices.merge(contract, price.max(contract.settlementPrice()), BigDecimal::max);
    }
}
