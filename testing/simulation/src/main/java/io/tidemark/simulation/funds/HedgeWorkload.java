package io.tidemark.simulation.funds;

import static io.tidemark.simulation.funds.HedgeExchange.LOT_UNIT;
import static io.tidemark.simulation.funds.HedgeExchange.MEMBER;
import static io.tidemark.simulation.funds.HedgeExchange.PRICE_UNIT;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulatedRequest.NewOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A member that opens, closes and withdraws at the limit of its funds, and its counterparty. Opening orders are at the mark. */
final class HedgeWorkload {
    private final SimulatedExchange exchange;
    private final HedgeExchange definition;
    private final PendingCalls calls;
    private final HedgeOperator operator;
    private final FundsModel model;
    private final RandomGenerator random;
    private final List<NewOrder> restingOrders = new ArrayList<>();

    /** Whether some closes are small enough for a step. */
    private final boolean takesSteps;

    HedgeWorkload(
            SimulatedExchange exchange,
            HedgeExchange definition,
            PendingCalls calls,
            HedgeOperator operator,
            FundsModel model,
            RandomGenerator random) {
        this.exchange = exchange;
        this.definition = definition;
        this.calls = calls;
        this.operator = operator;
        this.model = model;
        this.random = random;
        takesSteps = random.nextInt(4) == 0;
    }

    void sendMemberRequest() {
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4, 5 -> sendClose();
            case 6, 7, 8, 9 ->
                sendOrder(
                        drawAccount(),
                        operator.drawContract(),
                        drawSide(),
                        Effect.OPEN,
                        drawQuantity(/* maxUnits= */ 4));
            case 10, 11, 12, 13 -> sendCounterpartyOrder();
            case 14, 15 -> cancelOrder();
            case 16 -> replaceOrder();
            case 17, 18 -> withdrawFunds();
            default -> depositFunds();
        }
    }

    /** Takes out all free funds, and then tries closes of every size, which pass only if the product misjudges the hedge. */
    void withdrawAndClose() {
        withdrawFunds();
        exchange.runFor(Duration.ofMillis(random.nextInt(1_000)));
        for (int remaining = random.nextInt(4, 16); remaining > 0; remaining--) {
            sendClose();
            exchange.runFor(Duration.ofMillis(random.nextInt(30)));
        }
    }

    /** Opens lots until the funds are spent, has some orders filled, and spends what that frees. */
    void spendAndFill() {
        for (int round = 0; round < 2; round++) {
            int account = drawAccount();
            int contract = operator.drawContract();
            Side side = drawSide();
            for (int count = 0; count < 12; count++) {
                sendOrder(
                        round == 0 ? account : drawAccount(),
                        contract,
                        side,
                        Effect.OPEN,
                        drawQuantity(/* maxUnits= */ count < 6 ? 6 : 1));
                exchange.runFor(Duration.ofMillis(random.nextInt(60)));
            }
            for (int count = 0; round == 0 && count < 12; count++) {
                sendCounterpartyOrder();
            }
            exchange.runFor(Duration.ofMillis(random.nextInt(60)));
        }
    }

    /** @throws AssertionError if funds stay frozen without an order, or the last cent cannot be withdrawn. No fault may be active */
    void verifyRelease() {
        cancelAllOrders();
        exchange.waitUntilQuiescent();
        exchange.executeRequest(operator.createCommand(new Command.ConfirmMarks(null)));
        exchange.runFor(Duration.ofSeconds(2));
        LedgerFunds funds = exchange.getLedgerFunds(MEMBER);
        if (exchange.getFrozenFunds(MEMBER) + funds.blocked() != 0) {
            throw new AssertionError(exchange.getFrozenFunds(MEMBER) + " cents are frozen without an order: " + funds);
        }
        long cents = funds.withdrawableEquity() - funds.requirement();
        var withdrawal = new SimulatedRequest.Transfer(TransferType.WITHDRAW, MEMBER, calls.createId(), cents);
        if (cents > 0 && exchange.executeRequest(withdrawal) != Reason.NONE) {
            throw new AssertionError("the withdrawal of " + cents + " free cents was rejected: " + funds);
        }
    }

    void cancelAllOrders() {
        while (!restingOrders.isEmpty()) {
            cancelOrder();
        }
    }

    private void sendClose() {
        int account = drawAccount();
        for (int attempt = 0; attempt < 16; attempt++) {
            int contract = operator.drawContract();
            boolean isLong = random.nextBoolean();
            long heldUnits = model.accounts.get(account).getLots(isLong)[contract] / LOT_UNIT;
            if (heldUnits > 0) {
                long quantity = takesSteps && random.nextInt(4) == 0
                        ? random.nextInt(1, 12)
                        : drawQuantity(random.nextBoolean() ? heldUnits : Math.min(2, heldUnits));
                Effect effect = random.nextInt(4) == 0 ? Effect.AUTO : Effect.CLOSE;
                sendOrder(account, contract, isLong ? Side.SELL : Side.BUY, effect, quantity);
                return;
            }
        }
    }

    private void sendCounterpartyOrder() {
        if (!restingOrders.isEmpty()) {
            NewOrder target = restingOrders.get(random.nextInt(restingOrders.size()));
            var order = new NewOrder(
                    definition.getCounterpartyAccount(),
                    calls.createId(),
                    target.contract(),
                    target.side() == Side.BUY ? Side.SELL : Side.BUY,
                    Effect.OPEN,
                    random.nextBoolean() ? target.quantity() : drawQuantity(target.quantity() / LOT_UNIT),
                    target.price(),
                    TimeInForce.IOC);
            calls.sendRequest(order, reason -> {});
        }
    }

    private void sendOrder(int account, int contract, Side side, Effect effect, long quantity) {
        // All orders have one price, so few would rest if the member traded with itself at every opportunity.
        if (listRestingSides(contract).anyMatch(isBuy -> isBuy != (side == Side.BUY)) && random.nextInt(5) > 0) {
            return;
        }
        long price = drawPrice(contract, side, effect);
        var order = new NewOrder(account, calls.createId(), contract, side, effect, quantity, price, TimeInForce.DAY);
        restingOrders.add(order);
        calls.sendRequest(order, reason -> {
            if (reason != Reason.NONE) {
                restingOrders.remove(order);
            }
        });
    }

    /** Returns for each of the member's orders in {@code contract} whether it buys. */
    private Stream<Boolean> listRestingSides(int contract) {
        return model.accounts.stream()
                .flatMap(account -> account.orders.stream())
                .filter(order -> order.contract == contract && order.getOpenLots() > 0)
                .map(order -> order.isBuy);
    }

    private void cancelOrder() {
        if (!restingOrders.isEmpty()) {
            NewOrder order = restingOrders.remove(random.nextInt(restingOrders.size()));
            calls.sendRequest(new SimulatedRequest.Cancel(order.account(), order.orderId()), reason -> {});
        }
    }

    private void replaceOrder() {
        if (!restingOrders.isEmpty()) {
            NewOrder order = restingOrders.get(random.nextInt(restingOrders.size()));
            long quantity = drawQuantity(order.quantity() / LOT_UNIT + 2);
            long price = definition.hasLosingCloses() && order.effect() == Effect.CLOSE
                    ? drawPrice(order.contract(), order.side(), order.effect())
                    : order.price();
            calls.sendRequest(
                    new SimulatedRequest.Replace(order.account(), order.orderId(), quantity, price), reason -> {});
        }
    }

    /** Asks for all that the shard's figures leave, so that margin which was freed too early leaves the account. */
    private void withdrawFunds() {
        LedgerFunds funds = exchange.getLedgerFunds(MEMBER);
        long cents = funds.withdrawableEquity()
                - funds.collected()
                - exchange.getFrozenFunds(MEMBER)
                - (random.nextBoolean() ? funds.blocked() : 0);
        if (cents > 0) {
            long sendTimeNs = calls.getNowNs();
            calls.sendRequest(
                    new SimulatedRequest.Transfer(TransferType.WITHDRAW, MEMBER, calls.createId(), cents), reason -> {
                        if (reason == Reason.NONE) {
                            model.addWithdrawal(cents, sendTimeNs);
                        }
                    });
        }
    }

    private void depositFunds() {
        long cents = drawQuantity(/* maxUnits= */ random.nextInt(6) == 0 ? 300 : 12) * 100_00
                + (random.nextBoolean() ? exchange.getLedgerFunds(MEMBER).marginCall() : 0);
        model.addDeposit(cents);
        calls.sendRequest(
                new SimulatedRequest.Transfer(TransferType.DEPOSIT, MEMBER, calls.createId(), cents), reason -> {});
    }

    private int drawAccount() {
        return random.nextInt(model.accounts.size());
    }

    private long drawPrice(int contract, Side side, Effect effect) {
        long mark = model.margin.marks[contract];
        boolean hasLoss = definition.hasLosingCloses() && effect == Effect.CLOSE && random.nextInt(3) == 0;
        long loss = hasLoss ? mark * random.nextInt(2, 10) / 100 : 0;
        return (side == Side.BUY ? mark + loss : mark - loss) * PRICE_UNIT;
    }

    private Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private long drawQuantity(long maxUnits) {
        return random.nextLong(1, Math.max(1, maxUnits) + 1) * LOT_UNIT;
    }
}
