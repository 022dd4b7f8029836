package io.tidemark.verifier;

import io.tidemark.verifier.input.ClosingMarks;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Account;
import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.ExchangeFiles.Position;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.verifier.state.PortfolioMargin;
import io.tidemark.verifier.state.Trades;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Compares the output of {@code tidemark members --json} on the idle cluster with the figures that follow from the
 * history, to the cent. A fill or a transfer that the ledger lost or applied twice shows here.
 */
final class FiguresCheck {
    private static final Pattern JSON_OBJECT = Pattern.compile("\\{[^}]*}");
    private static final Pattern JSON_FIELD = Pattern.compile("\"(\\w+)\"\\s*:\\s*\"([^\"]*)\"");

    private static final class Expected {
        long transferredCents;
        long frozen;
        long uncertainFrozen;
        long requirement;
        BigDecimal profit = BigDecimal.ZERO;
    }

    private record Reported(Map<String, String> fields) {
        String getMember() {
            return getField("member");
        }

        long getCents(String name) {
            return new BigDecimal(getField(name)).movePointRight(2).longValueExact();
        }

        private String getField(String name) {
            return Optional.ofNullable(fields.get(name))
                    .orElseThrow(() -> new IllegalArgumentException(name + " is missing in " + fields));
        }
    }

    private final ExchangeFiles exchange;
    private final Trades trades;
    private final ClosingMarks closingMarks;
    private final Findings findings;
    private final Map<String, Expected> expectedByMember = new HashMap<>();

    FiguresCheck(ExchangeFiles exchange, Trades trades, ClosingMarks closingMarks, Findings findings) {
        this.exchange = exchange;
        this.trades = trades;
        this.closingMarks = closingMarks;
        this.findings = findings;
    }

    void addTransfer(String member, long signedCents) {
        getExpected(member).transferredCents += signedCents;
    }

    void checkFigures(String membersJson, OrderCheck orders) {
        List<Reported> members = JSON_OBJECT
                .matcher(membersJson)
                .results()
                .map(object -> new Reported(JSON_FIELD
                        .matcher(object.group())
                        .results()
                        .collect(Collectors.toMap(field -> field.group(1), field -> field.group(2)))))
                .toList();
        Set<String> names = members.stream().map(Reported::getMember).collect(Collectors.toSet());
        findings.checkRule(
                Promise.DURABILITY, names.equals(exchange.equities.keySet()), "every member is reported", names);

        orders.streamLiveOrders()
                .forEach(order -> getExpected(order.position.account().member()).frozen += order.getFrozenCents());
        orders.computeUncertainFreezes().forEach((member, cents) -> getExpected(member).uncertainFrozen = cents);
        members.forEach(this::checkBalances);
        if (exchange.contracts.values().stream().map(closingMarks::findMark).allMatch(Optional::isPresent)) {
            valuePositions(orders.getHeldLots());
            members.forEach(this::checkValuation);
        } else {
            findings.addNote(
                    "profit and requirement are not checked, because the history does not end with a mark of every contract");
        }
    }

    private void checkBalances(Reported reported) {
        long frozen = reported.getCents("frozen");
        long available = reported.getCents("recorded_equity") - frozen - reported.getCents("collected");
        checkFigure(Promise.EXACTLY_ONCE, reported, "cash", computeCash(reported.getMember()));
        Expected expected = getExpected(reported.getMember());
        checkFigure(
                Promise.DURABILITY,
                reported,
                "frozen",
                Math.max(expected.frozen, Math.min(frozen, expected.frozen + expected.uncertainFrozen)));
        checkFigure(Promise.CREDIT_RECLAIMED, reported, "in_doubt", 0);
        checkFigure(Promise.CREDIT_RECLAIMED, reported, "available", available);
        findings.checkRule(
                Promise.MARGIN_WITHIN_EQUITY, available >= 0, "frozen + collected <= recorded_equity", reported);
        findings.checkRule(
                Promise.MARGIN_WITHIN_EQUITY,
                frozen == 0 || frozen + reported.getCents("requirement") <= reported.getCents("marked_equity"),
                "a shortfall cancels opening orders",
                reported);
    }

    private void checkValuation(Reported reported) {
        Expected expected = getExpected(reported.getMember());
        long cash = computeCash(reported.getMember());
        long profit = expected.profit
                .movePointRight(2)
                .setScale(0, RoundingMode.FLOOR)
                .longValueExact();
        checkFigure(Promise.EXACTLY_ONCE, reported, "marked_equity", cash + profit);
        checkFigure(Promise.EXACTLY_ONCE, reported, "requirement", expected.requirement);
        checkFigure(
                Promise.MARGIN_FORMULA,
                reported,
                "collected",
                expected.requirement - reported.getCents("pending_margin"));
        checkFigure(Promise.MARGIN_FORMULA, reported, "margin_call", Math.max(0, expected.requirement - cash - profit));
        checkFigure(
                Promise.MARGIN_FORMULA,
                reported,
                "recorded_equity",
                Math.max(0, cash + Math.min(0, profit)) + reported.getCents("pending_loss"));
    }

    private void checkFigure(Promise promise, Reported reported, String name, long expectedCents) {
        findings.checkRule(
                promise,
                reported.getCents(name) == expectedCents,
                name + " is " + BigDecimal.valueOf(expectedCents, 2),
                reported);
    }

    private void valuePositions(Map<Position, Long> heldLots) {
        exchange.carriedLots.forEach((position, lots) -> addProfit(
                position, position.isLong() ? lots : -lots, position.contract().settlementPrice()));
        trades.streamFills()
                .forEach(fill -> addProfit(fill.position(), fill.isBuy() ? fill.lots() : -fill.lots(), fill.price()));
        Map<Account, PortfolioMargin> portfolios = new HashMap<>();
        heldLots.forEach((position, lots) -> portfolios
                .computeIfAbsent(position.account(), account -> new PortfolioMargin())
                .addPosition(position, lots, getMark(position.contract())));
        portfolios.forEach((account, portfolio) ->
                getExpected(account.member()).requirement += portfolio.computeRequirement(exchange.spreads));
    }

    private void addProfit(Position position, long boughtLots, BigDecimal price) {
        Contract contract = position.contract();
        Expected expected = getExpected(position.account().member());
        expected.profit = expected.profit.add(contract.computeLotValue(getMark(contract))
                .subtract(contract.computeLotValue(price))
                .multiply(BigDecimal.valueOf(boughtLots)));
    }

    private BigDecimal getMark(Contract contract) {
        return closingMarks.findMark(contract).orElseThrow();
    }

    private long computeCash(String member) {
        return exchange.getEquity(member) + getExpected(member).transferredCents;
    }

    private Expected getExpected(String member) {
        return expectedByMember.computeIfAbsent(member, name -> new Expected());
    }
}
