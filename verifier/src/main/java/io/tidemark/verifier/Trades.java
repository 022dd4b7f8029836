package io.tidemark.verifier;

import io.tidemark.verifier.ExchangeFiles.Contract;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The fills by trade, and the prices that can have been a contract's mark. */
final class Trades {
    private final Map<Long, List<Fill>> fillsByTrade = new HashMap<>();
    private final Map<Contract, Fill> lastFills = new HashMap<>();
    private final Map<Contract, CsvRow> lastOperatorMarks = new HashMap<>();
    private final Map<Contract, Long> minLotMargins = new HashMap<>();

    void addFill(Fill fill) {
        fillsByTrade
                .computeIfAbsent(fill.tradeId(), tradeId -> new ArrayList<>(2))
                .add(fill);
        // An engine numbers its trades in increasing order.
        lastFills.merge(
                fill.position().contract(), fill, (last, next) -> next.tradeId() > last.tradeId() ? next : last);
        addPrice(fill.position().contract(), fill.price());
    }

    void addOperatorMark(Contract contract, CsvRow request) {
        lastOperatorMarks.put(contract, request);
        addPrice(contract, request.getDecimal("price"));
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
        return minLotMargins.computeIfAbsent(contract, key -> key.computeLotMargin(key.settlementPrice()));
    }

    /** Returns nothing if a trade may have followed the last operator's mark, which has no answer that would order them. */
    Optional<BigDecimal> findFinalMark(Contract contract) {
        Fill fill = lastFills.get(contract);
        CsvRow mark = lastOperatorMarks.get(contract);
        if (mark == null) {
            return Optional.of(fill == null ? contract.settlementPrice() : fill.price());
        }
        return mark.findDecimal("price").filter(price -> fill == null || fill.receivedUs() < mark.getLong("time_us"));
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

    private void addPrice(Contract contract, BigDecimal price) {
        minLotMargins.put(contract, Math.min(getMinLotMargin(contract), contract.computeLotMargin(price)));
    }
}
