package io.tidemark.verifier;

import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.ExchangeFiles.Account;
import io.tidemark.verifier.input.ExchangeFiles.Contract;
import io.tidemark.verifier.input.ExchangeFiles.Position;
import io.tidemark.verifier.input.ExchangeFiles.Product;
import io.tidemark.verifier.input.ExchangeFiles.Spread;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.verifier.state.AcceptedOrder;
import io.tidemark.verifier.state.Fill;
import io.tidemark.verifier.state.OrderUsage;
import io.tidemark.verifier.state.TrackedResource;
import io.tidemark.verifier.state.Trades;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks at every instant, across all gateways and engines, that no money and no lot of a limit is used twice. */
final class DoubleSpendCheck {
    private record LimitKey(String scope, String owner, String product, boolean isLong) {}

    private record Exposure(Account account, Product product, boolean isLong) {
        Exposure(Position position, boolean isLong) {
            this(position.account(), position.contract().product(), isLong);
        }
    }

    private record Expiry(Position position, long lots, long timeUs) {}

    private final ExchangeFiles exchange;
    private final Trades trades;
    private final long clockSkewUs;
    private final Map<String, TrackedResource> funds = new HashMap<>();
    private final Map<LimitKey, TrackedResource> limits = new HashMap<>();
    private final List<Expiry> expiries = new ArrayList<>();
    private final Set<Exposure> exposures = new HashSet<>();
    private final Map<Contract, Long> minLotRequirements = new HashMap<>();

    DoubleSpendCheck(ExchangeFiles exchange, Trades trades, long clockSkewUs) {
        this.exchange = exchange;
        this.trades = trades;
        this.clockSkewUs = clockSkewUs;
    }

    void startReservations(AcceptedOrder order) {
        long acceptedUs = order.versionConfirmedUs + clockSkewUs;
        TrackedResource memberFunds = getFunds(order.position.account().member());
        order.reservations.add(new OrderUsage(memberFunds, order::getFrozenCents, order.versionSentUs, acceptedUs));
        for (TrackedResource limit : listLimits(order.position)) {
            order.reservations.add(new OrderUsage(limit, order::getWeightedLots, order.versionSentUs, acceptedUs));
        }
    }

    /** Returns the uses that the order's latest event has ended. The caller records when they can have ended. */
    List<TrackedResource.Use> updateReservations(AcceptedOrder order) {
        List<TrackedResource.Use> endedUses = new ArrayList<>(0);
        order.reservations.forEach(
                reservation -> reservation.updateAmount(order.versionConfirmedUs + clockSkewUs, endedUses));
        return endedUses;
    }

    void addDeposit(String member, long cents, long sentUs) {
        getFunds(member).headroom.addChange(sentUs, cents);
    }

    /** An order that spends a slice which the withdrawal should have reclaimed then shows as a deficit. */
    void addWithdrawal(String member, long cents, long acknowledgedUs) {
        getFunds(member).headroom.addChange(acknowledgedUs + clockSkewUs, -cents);
    }

    void addExpiry(Position position, long lots, long earliestUs) {
        expiries.add(new Expiry(position, lots, earliestUs));
    }

    void checkResources(Findings findings) {
        Stream.concat(
                        exchange.carriedLots.keySet().stream(),
                        trades.streamFills().map(Fill::position))
                .forEach(position -> exposures.add(new Exposure(position, position.isLong())));
        exchange.carriedLots.forEach((position, lots) -> addHeldLots(position, lots, Long.MIN_VALUE));
        trades.streamFills().forEach(this::addFill);
        expiries.forEach(expiry -> addHeldLots(expiry.position(), -expiry.lots(), expiry.timeUs()));
        funds.values().forEach(resource -> resource.checkCapacity(findings));
        limits.values().forEach(resource -> resource.checkCapacity(findings));
    }

    private void addFill(Fill fill) {
        long earliestUs = trades.getEarliestTradeUs(fill);
        fill.endedUses().forEach(use -> use.recordEnd(earliestUs));
        if (fill.isOpening()) {
            addHeldLots(fill.position(), fill.lots(), Math.max(earliestUs, fill.orderConfirmedUs() + clockSkewUs));
        } else {
            addHeldLots(fill.position(), -fill.lots(), earliestUs);
        }
    }

    /** The lots of an account that ever held both sides of the product may offset, so they have no certain margin. */
    private void addHeldLots(Position position, long lots, long timeUs) {
        listLimits(position)
                .forEach(limit -> limit.headroom.addChange(
                        timeUs, -lots * position.contract().weight()));
        if (!exposures.contains(new Exposure(position, !position.isLong()))) {
            long lotRequirement =
                    minLotRequirements.computeIfAbsent(position.contract(), this::computeMinLotRequirement);
            getFunds(position.account().member()).headroom.addChange(timeUs, Math.multiplyExact(-lots, lotRequirement));
        }
    }

    /** Returns the margin of a lot at the lowest mark, less the best credit that a spread could give it. */
    private long computeMinLotRequirement(Contract contract) {
        BigDecimal maxCreditRate = exchange.spreads.stream()
                .filter(spread -> List.of(spread.productA(), spread.productB()).contains(contract.product()))
                .map(Spread::creditRate)
                .reduce(BigDecimal.ZERO, BigDecimal::max);
        return BigDecimal.ONE
                .subtract(maxCreditRate)
                .multiply(BigDecimal.valueOf(trades.getMinLotMargin(contract)))
                .longValue();
    }

    private TrackedResource getFunds(String member) {
        return funds.computeIfAbsent(
                member,
                key -> new TrackedResource(
                        "cash of member " + member + " in cents",
                        Promise.MARGIN_WITHIN_EQUITY,
                        exchange.getEquity(member)));
    }

    private List<TrackedResource> listLimits(Position position) {
        Account account = position.account();
        TrackedResource memberLimit = getLimit("member", account.member(), position);
        return account.group().isEmpty()
                ? List.of(memberLimit)
                : List.of(memberLimit, getLimit("group", account.group(), position));
    }

    private TrackedResource getLimit(String scope, String owner, Position position) {
        Product product = position.contract().product();
        return limits.computeIfAbsent(
                new LimitKey(scope, owner, product.name(), position.isLong()),
                key -> new TrackedResource(
                        key.toString(), Promise.POSITION_LIMITS, exchange.getLimit(scope, owner, product)));
    }
}
