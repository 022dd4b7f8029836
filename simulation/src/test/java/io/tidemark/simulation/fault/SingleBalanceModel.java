package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.CloseCalculator;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.LimitScope;
import io.tidemark.margin.LiveOrders;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.Member;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The acceptance rule with one balance per member: no slices, no groups and no messages. It recomputes everything for
 * each question. Matching is not modelled, so it takes fills and cancels from the events.
 */
final class SingleBalanceModel {
    /** {@code lotMargin} is all that a lot freezes, the secured loss included. */
    private record Order(
            int account,
            int contract,
            boolean isOpening,
            boolean isLong,
            long quantity,
            long filledLots,
            long price,
            long freezePrice,
            long lotMargin,
            long unfrozenLotLoss) {
        long getOpenLots() {
            return quantity - filledLots;
        }

        Order withFill(long lots) {
            return new Order(
                    account,
                    contract,
                    isOpening,
                    isLong,
                    quantity,
                    filledLots + lots,
                    price,
                    freezePrice,
                    lotMargin,
                    unfrozenLotLoss);
        }
    }

    private final ReferenceData data;
    private final PositionStore positions;
    private final PortfolioCalculator calculator;
    private final long[] cash;
    private final CloseCalculator closeCalculator;

    private final CloseReserveModel reserves;

    // Of the latest prediction: what a close freezes, and its effect on the reserves if it passes.
    private long closeCents;
    private Runnable closeEffect = () -> {};

    /** Whether the latest request is a new close that cannot fund its loss, and so freezes none. */
    private boolean hasPriceProtection;

    /** The effect that the latest new order or replace must report if it passes. */
    private Effect expectedEffect = Effect.OPEN;

    private final Map<Long, Order> orderById = new HashMap<>();
    private final Set<Long> autoOrderIds = new HashSet<>();
    private final PlainValuation valuation;

    SingleBalanceModel(Exchange exchange) {
        data = exchange.referenceData();
        positions = exchange.createPositionStore(account -> true);
        calculator = new PortfolioCalculator(data);
        valuation = new PlainValuation(exchange, calculator);
        closeCalculator = new CloseCalculator(data, calculator);
        reserves = new CloseReserveModel(data, positions, calculator, this::listOrders);
        cash = data.getMembers().stream().mapToLong(Member::equityCents).toArray();
    }

    Reason predictResponse(SimulatedRequest request) {
        closeEffect = () -> {};
        hasPriceProtection = false;
        expectedEffect = Effect.OPEN;
        if (request instanceof SimulatedRequest.NewOrder order) {
            return predictNewOrder(order);
        } else if (request instanceof SimulatedRequest.OrderRequest change
                && !orderById.containsKey(change.orderId())) {
            return Reason.UNKNOWN_ORDER;
        } else if (request instanceof SimulatedRequest.Replace replace) {
            return predictReplace(replace, orderById.get(replace.orderId()));
        } else if (request instanceof SimulatedRequest.Transfer transfer && transfer.type() == TransferType.WITHDRAW) {
            return checkFunds(transfer.member(), transfer.amountCents() + computeUnconfirmedFunds(transfer.member()));
        }
        return Reason.NONE;
    }

    void applySuccess(SimulatedRequest request) {
        closeEffect.run();
        if (request instanceof SimulatedRequest.NewOrder order && order.effect() == Effect.AUTO) {
            autoOrderIds.add(order.orderId());
        } else if (request instanceof SimulatedRequest.SetMark mark) {
            valuation.setOperatorMark(mark.contract(), mark.price());
        } else if (request instanceof SimulatedRequest.Transfer transfer) {
            cash[transfer.member()] += transfer.getSignedAmountCents();
        }
    }

    /** Applies the events that one request caused. */
    void applyEvents(List<AuditedEvent> events) {
        events.forEach(this::applyEvent);
        if (hasPriceProtection) {
            assertThat(events)
                    .filteredOn(event -> event.type() == HistoryType.ACCEPTED)
                    .as("a close with price protection must not rest")
                    .noneMatch(event -> orderById.containsKey(event.orderId()));
        }
        valuation.applyTrades();
        listAccounts(account -> true)
                .forEach(account -> reserves.resizeReserve(account, computeAvailable(data.getAccountMember(account))));
    }

    private void applyFillToReserve(Order order, AuditedEvent fill) {
        if (order.isOpening()) {
            reserves.addOpeningFill(order.account(), order.contract(), order.isLong(), fill.quantity());
        } else {
            long gain = data.computeLotValue(order.contract(), fill.price()) - calculator.getLotValue(order.contract());
            long lotLoss = -MarginMath.roundDownToCents(order.isLong() ? gain : -gain);
            reserves.addClosingLoss(
                    order.account(),
                    fill.quantity() * Math.max(0, lotLoss - calculator.getLotMargin(order.contract()) / 10));
        }
        // The margin that a fill frees goes to the reserve first.
        reserves.resizeReserve(fill.account(), computeAvailable(data.getAccountMember(fill.account())));
    }

    private long computeUnconfirmedFunds(int member) {
        long markedEquity = computeMarkedEquity(member);
        return Math.min(cash[member], markedEquity)
                - Math.min(cash[member], markedEquity - valuation.computeUnconfirmedGain(member));
    }

    private void applyEvent(AuditedEvent event) {
        valuation.addEvent(event);
        Order order = orderById.get(event.orderId());
        if (event.type() == HistoryType.ACCEPTED || event.type() == HistoryType.REPLACED) {
            assertThat(event.effect()).as("effect of %s", event).isEqualTo(expectedEffect);
        }
        switch (event.type()) {
            case ACCEPTED -> {
                putVersion(
                        event,
                        0,
                        getFreezePrice(event.contract(), event.price()),
                        hasPriceProtection ? 0 : computeLotFreeze(event, event.quantity(), null),
                        computeUnfrozenLoss(event, event.quantity(), null));
                if (event.effect() == Effect.CLOSE) {
                    assertThat(event.amount()).as("freeze of %s", event).isEqualTo(closeCents);
                }
            }
            // A reducing replace may keep the earlier freeze price.
            case REPLACED -> {
                long openLots = event.quantity() - order.filledLots();
                long lotFreeze = computeLotFreeze(event, openLots, order);
                boolean keepsFreeze =
                        event.freezePrice() == order.freezePrice() && event.amount() == openLots * order.lotMargin();
                putVersion(
                        event,
                        order.filledLots(),
                        keepsFreeze ? order.freezePrice() : getFreezePrice(event.contract(), event.price()),
                        keepsFreeze ? order.lotMargin() : lotFreeze,
                        keepsFreeze && lotFreeze != order.lotMargin()
                                ? order.unfrozenLotLoss()
                                : computeUnfrozenLoss(event, openLots, order));
            }
            case FILLED -> {
                orderById.put(event.orderId(), order.withFill(event.quantity()));
                event.applyFill(positions, data);
            }
            case CANCELLED -> orderById.remove(event.orderId());
            default -> {}
        }
        orderById.values().removeIf(live -> live.getOpenLots() == 0);
        if (event.type() == HistoryType.FILLED) {
            applyFillToReserve(order, event);
        } else if (order != null
                && (event.type() == HistoryType.CANCELLED
                        || (event.type() == HistoryType.REPLACED
                                && (event.quantity() < order.quantity()
                                        || order.unfrozenLotLoss() > 0
                                        || order.isOpening() != (event.effect() == Effect.OPEN))))) {
            reserves.resizeReserve(event.account(), /* availableCents= */ 0);
        }
    }

    long computeFrozen(int member) {
        return sumOrders(order -> data.getAccountMember(order.account()) == member, Order::lotMargin)
                + reserves.sumReserves(member);
    }

    long computeAvailable(int member) {
        long recordedEquity = Math.min(cash[member], computeMarkedEquity(member));
        return Math.max(0, recordedEquity - computeRequirement(member) - computeFrozen(member));
    }

    long computeRequirement(int member) {
        return listAccounts(account -> data.getAccountMember(account) == member)
                .mapToLong(account -> calculator.computeRequirement(positions, account))
                .sum();
    }

    long computeMarkedEquity(int member) {
        long profit = listAccounts(account -> data.getAccountMember(account) == member)
                .mapToLong(account -> calculator.computeProfit(positions, account))
                .sum();
        return cash[member] + MarginMath.roundDownToCents(profit);
    }

    private Reason predictNewOrder(SimulatedRequest.NewOrder order) {
        boolean isBuy = order.side() == Side.BUY;
        if (order.effect() != Effect.OPEN
                && order.quantity() <= countUnreservedLots(order.account(), order.contract(), !isBuy)) {
            expectedEffect = Effect.CLOSE;
            long lotLoss = computeClosingLoss(
                    order.account(), order.contract(), !isBuy, order.quantity(), null, order.price());
            Reason reason =
                    checkClose(order.account(), order.contract(), !isBuy, order.quantity(), order.quantity() * lotLoss);
            hasPriceProtection = lotLoss > 0 && reason != Reason.NONE;
            return hasPriceProtection
                    ? checkClose(order.account(), order.contract(), !isBuy, order.quantity(), /* lossCents= */ 0)
                    : reason;
        }
        if (order.effect() == Effect.CLOSE) {
            return Reason.INSUFFICIENT_POSITION;
        }
        long lotMargin = computeOpeningFreeze(order.contract(), isBuy, order.price());
        long increase = addOpeningReserve(order.account(), order.contract(), isBuy, order.quantity());
        return checkCredit(
                order.account(), order.contract(), isBuy, order.quantity(), order.quantity() * lotMargin + increase);
    }

    private Reason predictReplace(SimulatedRequest.Replace replace, Order order) {
        if (replace.quantity() <= order.filledLots()) {
            return Reason.INVALID_QUANTITY;
        }
        long extraLots = Math.max(0, replace.quantity() - order.quantity());
        if (!order.isOpening() && extraLots > countUnreservedLots(order.account(), order.contract(), order.isLong())) {
            return autoOrderIds.contains(replace.orderId())
                    ? predictConversion(replace, order)
                    : Reason.INSUFFICIENT_POSITION;
        }
        boolean isBuy = order.isLong() == order.isOpening();
        boolean isMoreAggressive = isBuy ? replace.price() > order.price() : replace.price() < order.price();
        long openLots = replace.quantity() - order.filledLots();
        long lotMargin = order.isOpening()
                ? computeOpeningFreeze(order.contract(), isBuy, replace.price())
                : computeClosingLoss(
                        order.account(), order.contract(), order.isLong(), openLots, order, replace.price());
        long extraCents = Math.max(
                0, openLots * Math.max(lotMargin, order.lotMargin()) - order.getOpenLots() * order.lotMargin());
        if (!order.isOpening()) {
            expectedEffect = Effect.CLOSE;
            return extraLots == 0 && !isMoreAggressive
                    ? Reason.NONE
                    : checkClose(order.account(), order.contract(), order.isLong(), extraLots, extraCents);
        }
        long keptMargin = Math.min(
                order.lotMargin(),
                data.computeLotMargin(order.contract(), getFreezePrice(order.contract(), replace.price())));
        boolean addsLoss =
                isMoreAggressive && computeLotLoss(order.contract(), isBuy, replace.price()) > keptMargin / 2;
        boolean isReducing = extraLots == 0
                && (extraCents == 0 || (!addsLoss && Math.abs(replace.price()) <= Math.abs(order.freezePrice())));
        return isReducing
                ? Reason.NONE
                : checkCredit(
                        order.account(),
                        order.contract(),
                        order.isLong(),
                        extraLots,
                        extraCents + addOpeningReserve(order.account(), order.contract(), order.isLong(), extraLots));
    }

    /** All open lots become opening ones. The close stays live until the engine has confirmed that. */
    private Reason predictConversion(SimulatedRequest.Replace replace, Order close) {
        boolean isBuy = !close.isLong();
        long openLots = replace.quantity() - close.filledLots();
        long lotMargin = Math.max(close.lotMargin(), computeOpeningFreeze(close.contract(), isBuy, replace.price()));
        long extraCents = openLots * lotMargin - close.getOpenLots() * close.lotMargin();
        long increase = addOpeningReserve(close.account(), close.contract(), isBuy, openLots);
        return checkCredit(close.account(), close.contract(), isBuy, openLots, extraCents + increase);
    }

    /** Returns what {@code lots} add to the reserve, which grows by that if the request passes. */
    private long addOpeningReserve(int account, int contract, boolean isLong, long lots) {
        long increase = computeAddedIncrease(account, contract, isLong, true, lots);
        closeEffect = () -> reserves.addReserve(account, increase);
        return increase;
    }

    private long computeAddedIncrease(int account, int contract, boolean isLong, boolean isOpening, long lots) {
        LiveOrders orders = listOrders(account);
        long before = closeCalculator.computeIncrease(positions, orders, account);
        orders.addLots(account, contract, isLong, isOpening, lots);
        return Math.max(0, closeCalculator.computeIncrease(positions, orders, account) - before);
    }

    private LiveOrders listOrders(int account) {
        LiveOrders orders = LiveOrders.createEmpty();
        for (Order order : orderById.values()) {
            if (order.account() == account) {
                orders.addLots(account, order.contract(), order.isLong(), order.isOpening(), order.getOpenLots());
                orders.losses()
                        .addLots(
                                account,
                                order.contract(),
                                order.isLong(),
                                order.unfrozenLotLoss(),
                                order.getOpenLots());
            }
        }
        return orders;
    }

    private Reason checkClose(int account, int contract, boolean isLong, long lots, long lossCents) {
        long increase = computeAddedIncrease(account, contract, isLong, false, lots);
        closeCents = lossCents + increase;
        Reason reason = closeCents == 0 ? Reason.NONE : checkFunds(data.getAccountMember(account), closeCents);
        closeEffect = () -> reserves.addReserve(account, increase);
        var step = reserves.findStep(account, contract, isLong, lots, increase);
        if (reason != Reason.NONE && lossCents == 0 && step.isPresent()) {
            closeCents = 0;
            closeEffect = () -> reserves.addStep(account, step.get());
            return Reason.NONE;
        }
        return reason;
    }

    private long computeClosingLoss(
            int account, int contract, boolean isLong, long lots, @Nullable Order replaced, long price) {
        return closeCalculator.computeExcessLoss(contract, isLong, price)
                - computeUnfrozenLoss(account, contract, isLong, lots, replaced, price);
    }

    private long computeUnfrozenLoss(AuditedEvent event, long openLots, @Nullable Order replaced) {
        return event.effect() == Effect.OPEN
                ? 0
                : computeUnfrozenLoss(
                        event.account(),
                        event.contract(),
                        event.side() == Side.SELL,
                        openLots,
                        replaced,
                        event.price());
    }

    private long computeUnfrozenLoss(
            int account, int contract, boolean isLong, long lots, @Nullable Order replaced, long price) {
        long ownLots = replaced == null ? 0 : replaced.getOpenLots();
        long oldLotLoss = replaced == null ? 0 : replaced.unfrozenLotLoss();
        return closeCalculator.computeReplacedLoss(
                positions,
                listOrders(account),
                account,
                contract,
                isLong,
                lots,
                price,
                ownLots,
                oldLotLoss == 0 ? 0 : ownLots,
                oldLotLoss);
    }

    private long computeOpeningFreeze(int contract, boolean isBuy, long price) {
        long lotMargin = data.computeLotMargin(contract, getFreezePrice(contract, price));
        return lotMargin + Math.max(0, computeLotLoss(contract, isBuy, price) - lotMargin / 2);
    }

    private long computeLotLoss(int contract, boolean isBuy, long price) {
        long gain = price == Messages.NO_PRICE
                ? 0
                : (isBuy ? 1 : -1) * (calculator.getLotValue(contract) - data.computeLotValue(contract, price));
        return -MarginMath.roundDownToCents(gain);
    }

    private long computeLotFreeze(AuditedEvent event, long openLots, @Nullable Order replaced) {
        boolean isBuy = event.side() == Side.BUY;
        return event.effect() == Effect.OPEN
                ? computeOpeningFreeze(event.contract(), isBuy, event.price())
                : computeClosingLoss(event.account(), event.contract(), !isBuy, openLots, replaced, event.price());
    }

    private Reason checkCredit(int account, int contract, boolean isLong, long lots, long cents) {
        int member = data.getAccountMember(account);
        int group = data.getAccountGroup(account);
        int product = data.getContract(contract).product();
        long weightedLots = lots * data.getContract(contract).weight();
        if (lots > 0
                && weightedLots + countUsedLots(other -> data.getAccountMember(other) == member, product, isLong)
                        > data.getPositionLimit(LimitScope.MEMBER, member, product)) {
            return Reason.MEMBER_POSITION_LIMIT;
        }
        if (lots > 0
                && group != ReferenceData.NO_GROUP
                && weightedLots + countUsedLots(other -> data.getAccountGroup(other) == group, product, isLong)
                        > data.getPositionLimit(LimitScope.GROUP, group, product)) {
            return Reason.GROUP_POSITION_LIMIT;
        }
        return checkFunds(member, cents);
    }

    private Reason checkFunds(int member, long cents) {
        if (computeRequirement(member) > computeMarkedEquity(member)) {
            return Reason.MARGIN_CALL;
        }
        return cents <= computeAvailable(member) ? Reason.NONE : Reason.INSUFFICIENT_FUNDS;
    }

    private long countUsedLots(IntPredicate isOwned, int product, boolean isLong) {
        return IntStream.range(0, data.getContractCount())
                .filter(contract -> data.getContract(contract).product() == product)
                .mapToLong(contract -> data.getContract(contract).weight()
                        * listAccounts(isOwned)
                                .mapToLong(account -> positions.getLots(account, contract, isLong)
                                        + countOpenLots(account, contract, isLong, true))
                                .sum())
                .sum();
    }

    private long countUnreservedLots(int account, int contract, boolean isLong) {
        return positions.getLots(account, contract, isLong) - countOpenLots(account, contract, isLong, false);
    }

    private long countOpenLots(int account, int contract, boolean isLong, boolean isOpening) {
        return sumOrders(
                order -> order.account() == account
                        && order.contract() == contract
                        && order.isLong() == isLong
                        && order.isOpening() == isOpening,
                order -> 1);
    }

    private long sumOrders(Predicate<Order> filter, ToLongFunction<Order> valuePerLot) {
        return orderById.values().stream()
                .filter(filter)
                .mapToLong(order -> order.getOpenLots() * valuePerLot.applyAsLong(order))
                .sum();
    }

    private IntStream listAccounts(IntPredicate filter) {
        return IntStream.range(0, data.getAccountCount()).filter(filter);
    }

    private long getFreezePrice(int contract, long price) {
        return price == Messages.NO_PRICE
                ? data.getContract(contract).getMarketFreezePrice()
                : MarginMath.selectFreezePrice(price, calculator.getMark(contract));
    }

    private void putVersion(
            AuditedEvent event, long filledLots, long freezePrice, long lotMargin, long unfrozenLotLoss) {
        boolean isOpening = event.effect() == Effect.OPEN;

        orderById.put(
                event.orderId(),
                new Order(
                        event.account(),
                        event.contract(),
                        isOpening,
                        isOpening == (event.side() == Side.BUY),
                        event.quantity(),
                        filledLots,
                        event.price(),
                        freezePrice,
                        lotMargin,
                        unfrozenLotLoss));
    }
}
