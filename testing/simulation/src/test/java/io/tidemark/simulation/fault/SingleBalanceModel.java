package io.tidemark.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.Member;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.fault.CloseReserveModel.OrderedLots;
import io.tidemark.workload.history.HistoryType;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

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
            long lotMargin) {
        long getOpenLots() {
            return quantity - filledLots;
        }

        Order withFill(long lots) {
            return new Order(
                    account, contract, isOpening, isLong, quantity, filledLots + lots, price, freezePrice, lotMargin);
        }
    }

    private final ReferenceData data;
    private final PositionStore positions;
    private final PortfolioCalculator calculator;
    private final long[] cash;
    private final CloseReserveModel reserves;

    /** Whether the latest request is a close whose reserve may not fit, so that it can pass as a step. */
    private boolean mayBeStep;

    /** Whether the latest request is a new close that may lack the funds for its loss, and then freezes none. */
    private boolean mayHavePriceProtection;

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
        reserves = new CloseReserveModel(data, positions, calculator, this::listOrders);
        cash = data.getMembers().stream().mapToLong(Member::equityCents).toArray();
    }

    /** Returns one response, or two if it depends on how far the gateway's bound exceeds the exact close reserve. */
    Set<Reason> predictResponses(SimulatedRequest request) {
        mayBeStep = false;
        mayHavePriceProtection = false;
        expectedEffect = Effect.OPEN;
        if (request instanceof SimulatedRequest.NewOrder order) {
            return predictNewOrder(order);
        } else if (request instanceof SimulatedRequest.OrderRequest change
                && !orderById.containsKey(change.orderId())) {
            return Set.of(Reason.UNKNOWN_ORDER);
        } else if (request instanceof SimulatedRequest.Replace replace) {
            return predictReplace(replace, orderById.get(replace.orderId()));
        } else if (request instanceof SimulatedRequest.Transfer transfer && transfer.type() == TransferType.WITHDRAW) {
            return Set.of(
                    checkFunds(transfer.member(), transfer.amountCents() + computeUnconfirmedFunds(transfer.member())));
        }
        return Set.of(Reason.NONE);
    }

    void applySuccess(SimulatedRequest request) {
        if (mayBeStep) {
            reserves.allowStep(((SimulatedRequest.OrderRequest) request).account());
        }
        if (request instanceof SimulatedRequest.NewOrder order && order.effect() == Effect.AUTO) {
            autoOrderIds.add(order.orderId());
        } else if (request instanceof SimulatedRequest.SetMark mark) {
            valuation.setOperatorMark(mark.contract(), mark.price());
        } else if (request instanceof SimulatedRequest.Transfer transfer) {
            cash[transfer.member()] += transfer.getSignedAmountCents();
        }
    }

    /** Applies the events that one request caused, and checks the close reserves that the gateways then have. */
    void applyEvents(List<AuditedEvent> events, IntToLongFunction reserveOfAccount, IntToLongFunction blockedOfMember) {
        events.forEach(this::applyEvent);
        valuation.applyTrades();
        listAccounts(account -> true)
                .forEach(account -> reserves.adoptReserve(account, reserveOfAccount.applyAsLong(account)));
        IntStream.range(0, cash.length)
                .forEach(member -> reserves.adoptBlocked(member, blockedOfMember.applyAsLong(member)));
    }

    private long computeUnconfirmedFunds(int member) {
        long markedEquity = computeMarkedEquity(member);
        return Math.min(cash[member], markedEquity)
                - Math.min(cash[member], markedEquity - valuation.computeUnconfirmedGain(member))
                + valuation.computeUnconfirmedMargin(member, positions);
    }

    private void applyEvent(AuditedEvent event) {
        valuation.addEvent(event);
        Order order = orderById.get(event.orderId());
        if (event.type() == HistoryType.ACCEPTED || event.type() == HistoryType.REPLACED) {
            assertThat(event.effect()).as("effect of %s", event).isEqualTo(expectedEffect);
        }
        switch (event.type()) {
            case ACCEPTED -> {
                putVersion(event, 0, getFreezePrice(event.contract(), event.price()), computeLotFreeze(event));
                if (!mayHavePriceProtection) {
                    assertThat(event.amount())
                            .as("freeze of %s", event)
                            .isGreaterThanOrEqualTo(event.quantity() * computeLotFreeze(event));
                }
            }
            // A reducing replace may keep the earlier freeze price.
            case REPLACED -> {
                long openLots = event.quantity() - order.filledLots();
                long lotFreeze = computeLotFreeze(event);
                boolean keepsFreeze = (!order.isOpening() || event.freezePrice() == order.freezePrice())
                        && order.isOpening() == (event.effect() == Effect.OPEN)
                        && event.amount() == openLots * order.lotMargin();
                putVersion(
                        event,
                        order.filledLots(),
                        keepsFreeze ? order.freezePrice() : getFreezePrice(event.contract(), event.price()),
                        keepsFreeze ? order.lotMargin() : lotFreeze);
            }
            case FILLED -> {
                orderById.put(event.orderId(), order.withFill(event.quantity()));
                event.applyFill(positions, data);
            }
            case CANCELLED -> orderById.remove(event.orderId());
            default -> {}
        }
        orderById.values().removeIf(live -> live.getOpenLots() == 0);
    }

    long computeFrozen(int member) {
        return sumOrders(order -> data.getAccountMember(order.account()) == member, Order::lotMargin)
                + reserves.sumReserves(member);
    }

    long computeAvailable(int member) {
        long recordedEquity = Math.min(cash[member], computeMarkedEquity(member));
        return Math.max(
                0, recordedEquity - computeRequirement(member) - computeFrozen(member) - reserves.getBlocked(member));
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

    private Set<Reason> predictNewOrder(SimulatedRequest.NewOrder order) {
        boolean isBuy = order.side() == Side.BUY;
        if (order.effect() != Effect.OPEN
                && order.quantity() <= countUnreservedLots(order.account(), order.contract(), !isBuy)) {
            expectedEffect = Effect.CLOSE;
            long lossCents = order.quantity() * computeClosingFreeze(order.contract(), isBuy, order.price());
            mayHavePriceProtection = predictClose(
                                            order.account(), order.contract(), !isBuy, order.quantity(), lossCents)
                                    .size()
                            > 1
                    || (lossCents > 0 && checkFunds(data.getAccountMember(order.account()), lossCents) != Reason.NONE);
            Set<Reason> responses =
                    predictClose(order.account(), order.contract(), !isBuy, order.quantity(), /* lossCents= */ 0);
            return order.quantity() == 1
                            && listOrders(order.account()).isEmpty()
                            && reserves.allowsFirstStep(data.getAccountMember(order.account()))
                    ? Set.of(Reason.NONE)
                    : responses;
        }
        if (order.effect() == Effect.CLOSE) {
            return Set.of(Reason.INSUFFICIENT_POSITION);
        }
        long lotMargin = computeOpeningFreeze(order.contract(), isBuy, order.price());
        return predictOpening(order.account(), order.contract(), isBuy, order.quantity(), order.quantity() * lotMargin);
    }

    private Set<Reason> predictReplace(SimulatedRequest.Replace replace, Order order) {
        if (replace.quantity() <= order.filledLots()) {
            return Set.of(Reason.INVALID_QUANTITY);
        }
        long extraLots = Math.max(0, replace.quantity() - order.quantity());
        if (!order.isOpening() && extraLots > countUnreservedLots(order.account(), order.contract(), order.isLong())) {
            return autoOrderIds.contains(replace.orderId())
                    ? predictConversion(replace, order)
                    : Set.of(Reason.INSUFFICIENT_POSITION);
        }
        boolean isBuy = order.isLong() == order.isOpening();
        boolean isMoreAggressive = isBuy ? replace.price() > order.price() : replace.price() < order.price();
        long openLots = replace.quantity() - order.filledLots();
        long lotMargin = order.isOpening()
                ? computeOpeningFreeze(order.contract(), isBuy, replace.price())
                : computeClosingFreeze(order.contract(), isBuy, replace.price());
        long extraCents = Math.max(
                0, openLots * Math.max(lotMargin, order.lotMargin()) - order.getOpenLots() * order.lotMargin());
        if (!order.isOpening()) {
            expectedEffect = Effect.CLOSE;
            return extraLots == 0 && !isMoreAggressive
                    ? Set.of(Reason.NONE)
                    : predictClose(order.account(), order.contract(), order.isLong(), extraLots, extraCents);
        }
        long keptMargin = Math.min(
                order.lotMargin(),
                data.computeLotMargin(order.contract(), getFreezePrice(order.contract(), replace.price())));
        boolean addsLoss =
                isMoreAggressive && computeLotLoss(order.contract(), isBuy, replace.price()) > keptMargin / 2;
        boolean isReducing = extraLots == 0
                && (extraCents == 0 || (!addsLoss && Math.abs(replace.price()) <= Math.abs(order.freezePrice())));
        return isReducing
                ? Set.of(Reason.NONE)
                : predictOpening(order.account(), order.contract(), order.isLong(), extraLots, extraCents);
    }

    /** All open lots become opening ones. The close stays live until the engine has confirmed that. */
    private Set<Reason> predictConversion(SimulatedRequest.Replace replace, Order close) {
        boolean isBuy = !close.isLong();
        long openLots = replace.quantity() - close.filledLots();
        long lotMargin = Math.max(close.lotMargin(), computeOpeningFreeze(close.contract(), isBuy, replace.price()));
        long extraCents = openLots * lotMargin - close.getOpenLots() * close.lotMargin();
        return predictOpening(close.account(), close.contract(), isBuy, openLots, extraCents);
    }

    private Set<Reason> predictOpening(int account, int contract, boolean isLong, long lots, long cents) {
        long maxIncrease = reserves.computeMaxIncrease(account, new OrderedLots(contract, isLong, true, lots));
        return EnumSet.of(
                checkCredit(account, contract, isLong, lots, cents),
                checkCredit(account, contract, isLong, lots, cents + maxIncrease));
    }

    private Set<Reason> predictClose(int account, int contract, boolean isLong, long lots, long lossCents) {
        int member = data.getAccountMember(account);
        long maxCents =
                lossCents + reserves.computeMaxIncrease(account, new OrderedLots(contract, isLong, false, lots));
        Reason worstResponse = maxCents == 0 ? Reason.NONE : checkFunds(member, maxCents);
        mayBeStep = worstResponse != Reason.NONE;
        return EnumSet.of(lossCents == 0 ? Reason.NONE : checkFunds(member, lossCents), worstResponse);
    }

    private List<OrderedLots> listOrders(int account) {
        return orderById.values().stream()
                .filter(order -> order.account() == account)
                .map(order -> new OrderedLots(order.contract(), order.isLong(), order.isOpening(), order.getOpenLots()))
                .toList();
    }

    /** A close freezes its loss beyond the margin that it releases. */
    private long computeClosingFreeze(int contract, boolean isBuy, long price) {
        return Math.max(0, computeLotLoss(contract, isBuy, price) - calculator.getLotMargin(contract));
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

    private long computeLotFreeze(AuditedEvent event) {
        boolean isBuy = event.side() == Side.BUY;
        return event.effect() == Effect.OPEN
                ? computeOpeningFreeze(event.contract(), isBuy, event.price())
                : computeClosingFreeze(event.contract(), isBuy, event.price());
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

    private void putVersion(AuditedEvent event, long filledLots, long freezePrice, long lotMargin) {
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
                        lotMargin));
    }
}
