package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.OrderEvent;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.LimitScope;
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
import io.tidemark.simulation.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The acceptance rule with one balance per member: no slices, no groups and no messages. It recomputes everything for
 * each question. Matching is not modelled, so it takes fills and cancels from the events.
 */
final class SingleBalanceModel {
    /** {@code lotMargin} is 0 for a close. */
    private record Order(
            int account,
            int contract,
            boolean isOpening,
            boolean isLong,
            long quantity,
            long filledLots,
            long freezePrice,
            long lotMargin) {
        long getOpenLots() {
            return quantity - filledLots;
        }
    }

    private final ReferenceData data;
    private final PositionStore positions;
    private final PortfolioCalculator calculator;
    private final long[] cash;
    private final Map<Long, Order> orderById = new HashMap<>();
    private final PlainValuation valuation;

    SingleBalanceModel(Exchange exchange) {
        data = exchange.referenceData();
        positions = exchange.createPositionStore(account -> true);
        calculator = new PortfolioCalculator(data);
        valuation = new PlainValuation(exchange, calculator);
        cash = data.getMembers().stream().mapToLong(Member::equityCents).toArray();
    }

    Reason predictAnswer(Request request) {
        if (request instanceof Request.NewOrder order) {
            return predictNewOrder(order);
        } else if (request instanceof Request.OrderRequest change && !orderById.containsKey(change.orderId())) {
            return Reason.UNKNOWN_ORDER;
        } else if (request instanceof Request.Replace replace) {
            return predictReplace(replace, orderById.get(replace.orderId()));
        } else if (request instanceof Request.Transfer transfer && transfer.type() == TransferType.WITHDRAW) {
            return checkFunds(transfer.member(), transfer.amountCents() + computeUnconfirmedFunds(transfer.member()));
        }
        return Reason.NONE;
    }

    void applySuccess(Request request) {
        if (request instanceof Request.SetMark mark) {
            valuation.setOperatorMark(mark.contract(), mark.price());
        } else if (request instanceof Request.Transfer transfer) {
            cash[transfer.member()] += transfer.getSignedAmountCents();
        }
    }

    /** Applies the events that one request caused. */
    void applyEvents(List<OrderEvent> events) {
        events.forEach(this::applyEvent);
        valuation.applyTrades();
    }

    private long computeUnconfirmedFunds(int member) {
        long markedEquity = computeMarkedEquity(member);
        return Math.min(cash[member], markedEquity)
                - Math.min(cash[member], markedEquity - valuation.computeUnconfirmedGain(member));
    }

    private void applyEvent(OrderEvent event) {
        Order order = orderById.get(event.orderId());
        switch (event.type()) {
            case ACCEPTED -> putOrder(event, event.quantity(), 0, getFreezePrice(event.contract(), event.price()));
            // A reducing replace may keep the earlier freeze price.
            case REPLACED ->
                putOrder(
                        event,
                        event.quantity(),
                        order.filledLots(),
                        event.freezePrice() == order.freezePrice()
                                ? order.freezePrice()
                                : getFreezePrice(event.contract(), event.price()));
            case FILLED -> {
                putOrder(event, order.quantity(), order.filledLots() + event.quantity(), order.freezePrice());
                event.applyFill(positions, data);
                valuation.addFill(event);
            }
            case CANCELLED -> orderById.remove(event.orderId());
            default -> {}
        }
        orderById.values().removeIf(live -> live.getOpenLots() == 0);
    }

    long computeFrozen(int member) {
        return sumOrders(order -> data.getAccountMember(order.account()) == member, Order::lotMargin);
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

    private Reason predictNewOrder(Request.NewOrder order) {
        boolean isBuy = order.side() == Side.BUY;
        if (order.effect() != Effect.OPEN
                && order.quantity() <= countUnreservedLots(order.account(), order.contract(), !isBuy)) {
            return Reason.NONE;
        }
        if (order.effect() == Effect.CLOSE) {
            return Reason.INSUFFICIENT_POSITION;
        }
        long lotMargin = data.computeLotMargin(order.contract(), getFreezePrice(order.contract(), order.price()));
        return checkCredit(order.account(), order.contract(), isBuy, order.quantity(), order.quantity() * lotMargin);
    }

    private Reason predictReplace(Request.Replace replace, Order order) {
        if (replace.quantity() <= order.filledLots()) {
            return Reason.INVALID_QUANTITY;
        }
        long extraLots = Math.max(0, replace.quantity() - order.quantity());
        if (!order.isOpening()) {
            return extraLots <= countUnreservedLots(order.account(), order.contract(), order.isLong())
                    ? Reason.NONE
                    : Reason.INSUFFICIENT_POSITION;
        }
        long lotMargin = data.computeLotMargin(order.contract(), getFreezePrice(order.contract(), replace.price()));
        long extraCents = (order.getOpenLots() + extraLots) * Math.max(lotMargin, order.lotMargin())
                - order.getOpenLots() * order.lotMargin();
        boolean isReducing =
                extraLots == 0 && (extraCents == 0 || Math.abs(replace.price()) <= Math.abs(order.freezePrice()));
        return isReducing
                ? Reason.NONE
                : checkCredit(order.account(), order.contract(), order.isLong(), extraLots, extraCents);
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

    private void putOrder(OrderEvent event, long quantity, long filledLots, long freezePrice) {
        boolean isOpening = event.effect() == Effect.OPEN;
        long lotMargin = isOpening ? data.computeLotMargin(event.contract(), freezePrice) : 0;
        orderById.put(
                event.orderId(),
                new Order(
                        event.account(),
                        event.contract(),
                        isOpening,
                        isOpening == (event.side() == Side.BUY),
                        quantity,
                        filledLots,
                        freezePrice,
                        lotMargin));
    }
}
