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
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulatedRequest.NewOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A member that opens, closes and withdraws at the limit of its funds, its counterparty, and an operator. All orders are at the mark. */
final class HedgeWorkload {
    private record PendingCall(Call call, long sendTimeNs, Consumer<Reason> responseHandler) {}

    /** One percent, in the units of a rate. */
    private static final long RATE_PERCENT = 100;

    private final SimulatedExchange exchange;
    private final FundsModel model;
    private final int counterpartyAccount;
    private final RandomGenerator random;
    private final Consumer<String> trace;
    private final long[] settlementPrices;
    private final BitSet expiredContracts = new BitSet();
    private final List<PendingCall> pendingCalls = new ArrayList<>();
    private final List<NewOrder> restingOrders = new ArrayList<>();
    private boolean isCommandPending;
    private long lastId;

    HedgeWorkload(
            SimulatedExchange exchange,
            FundsModel model,
            int counterpartyAccount,
            RandomGenerator random,
            Consumer<String> trace) {
        this.exchange = exchange;
        this.model = model;
        this.counterpartyAccount = counterpartyAccount;
        this.random = random;
        this.trace = trace;
        settlementPrices = model.margin.marks.clone();
    }

    /** Passes the responses that have arrived to the model. */
    void pollResponses() {
        pendingCalls.removeIf(pending -> {
            if (pending.call().isAnswered()) {
                trace.accept(pending.call().toString());
                pending.responseHandler().accept(pending.call().getReason());
            }
            return pending.call().isAnswered();
        });
    }

    /** Returns the send time of the oldest request of {@code account} that has no response. */
    long findOldestSendTimeNs(int account) {
        return pendingCalls.stream()
                .filter(pending -> pending.call().getRequest() instanceof NewOrder order && order.account() == account)
                .mapToLong(PendingCall::sendTimeNs)
                .min()
                .orElseThrow();
    }

    void sendMemberRequest() {
        switch (random.nextInt(20)) {
            case 0, 1, 2, 3, 4, 5 -> sendClose();
            case 6, 7, 8, 9 ->
                sendOrder(drawAccount(), drawContract(), drawSide(), Effect.OPEN, drawQuantity(/* maxUnits= */ 4));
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

    void cancelAllOrders() {
        while (!restingOrders.isEmpty()) {
            cancelOrder();
        }
    }

    /** Moves a product or one contract, usually within its daily limits. */
    void moveMark() {
        int contract = drawContract();
        long settlementPrice = settlementPrices[contract];
        boolean isWithinLimits = random.nextInt(8) > 0;
        long price = settlementPrice * random.nextInt(isWithinLimits ? 91 : 75, isWithinLimits ? 110 : 126) / 100;
        trace.accept("marking C" + contract + " at " + price);
        sendRequest(
                isWithinLimits && random.nextBoolean()
                        ? createCommand(new Command.SetProductMark("C" + contract, price * PRICE_UNIT))
                        : new SimulatedRequest.SetMark(contract, price * PRICE_UNIT),
                reason -> {});
    }

    void changeMarginRate() {
        int product = random.nextInt(MarginModel.PRODUCT_COUNT);
        int percent = random.nextInt(5, 16);
        sendCommand(
                new Command.SetMarginRate("P" + product, percent * RATE_PERCENT),
                () -> model.margin.marginPercents[product] = percent);
    }

    /** Settles at the marks, and usually lets one contract expire while more than two are left. */
    void settleDay() {
        long[] prices = model.margin.marks.clone();
        boolean hasExpiry = prices.length - expiredContracts.cardinality() > 2 && random.nextInt(4) > 0;
        int expiringContract = hasExpiry ? drawContract() : -1;
        List<Command.ContractPrices> rows = new ArrayList<>();
        List<Command.Expiry> expiries = new ArrayList<>();
        for (int contract = 0; contract < prices.length; contract++) {
            long price = prices[contract];
            if (contract == expiringContract) {
                expiries.add(new Command.Expiry("C" + contract, price * PRICE_UNIT));
            } else if (!expiredContracts.get(contract)) {
                rows.add(new Command.ContractPrices(
                        "C" + contract,
                        price * PRICE_UNIT,
                        HedgeExchange.computeLimit(price, /* isUpper= */ false) * PRICE_UNIT,
                        HedgeExchange.computeLimit(price, /* isUpper= */ true) * PRICE_UNIT));
            }
        }
        sendCommand(new Command.Settle(null, rows, /* allowOutsideLimits= */ true, null, expiries), () -> {
            System.arraycopy(prices, 0, settlementPrices, 0, prices.length);
            if (expiringContract >= 0) {
                expiredContracts.set(expiringContract);
                model.expireContract(expiringContract, prices[expiringContract]);
            }
        });
    }

    private void sendCommand(Command command, Runnable modelChange) {
        if (isCommandPending) {
            return;
        }
        trace.accept("sending " + command);
        isCommandPending = true;
        model.beginCommand();
        sendRequest(createCommand(command), reason -> {
            if (reason == Reason.NONE) {
                modelChange.run();
            }
            isCommandPending = false;
            model.endCommand();
        });
    }

    private SimulatedRequest createCommand(Command command) {
        return new SimulatedRequest.OperatorCommand("change-" + ++lastId, command);
    }

    private void sendClose() {
        int account = drawAccount();
        for (int attempt = 0; attempt < 16; attempt++) {
            int contract = drawContract();
            boolean isLong = random.nextBoolean();
            long heldUnits = model.accounts.get(account).getLots(isLong)[contract] / LOT_UNIT;
            if (heldUnits > 0) {
                long quantity = drawQuantity(random.nextBoolean() ? heldUnits : Math.min(2, heldUnits));
                sendOrder(account, contract, isLong ? Side.SELL : Side.BUY, Effect.CLOSE, quantity);
                return;
            }
        }
    }

    private void sendCounterpartyOrder() {
        if (!restingOrders.isEmpty()) {
            NewOrder target = restingOrders.get(random.nextInt(restingOrders.size()));
            var order = new NewOrder(
                    counterpartyAccount,
                    ++lastId,
                    target.contract(),
                    target.side() == Side.BUY ? Side.SELL : Side.BUY,
                    Effect.OPEN,
                    random.nextBoolean() ? target.quantity() : drawQuantity(target.quantity() / LOT_UNIT),
                    target.price(),
                    TimeInForce.IOC);
            sendRequest(order, reason -> {});
        }
    }

    private void sendOrder(int account, int contract, Side side, Effect effect, long quantity) {
        // All orders have one price, so few would rest if the member traded with itself at every opportunity.
        if (listRestingSides(contract).anyMatch(isBuy -> isBuy != (side == Side.BUY)) && random.nextInt(5) > 0) {
            return;
        }
        long price = model.margin.marks[contract] * PRICE_UNIT;
        var order = new NewOrder(account, ++lastId, contract, side, effect, quantity, price, TimeInForce.DAY);
        restingOrders.add(order);
        sendRequest(order, reason -> {
            if (reason != Reason.NONE) {
                restingOrders.remove(order);
            }
        });
    }

    /** Returns for each of the member's orders in {@code contract} whether it buys. */
    private Stream<Boolean> listRestingSides(int contract) {
        return model.accounts.stream()
                .flatMap(account -> account.orders.stream())
                .filter(order -> order.contract == contract && order.filledQuantity < order.quantity)
                .map(order -> order.isLong == order.isOpening);
    }

    private void cancelOrder() {
        if (!restingOrders.isEmpty()) {
            NewOrder order = restingOrders.remove(random.nextInt(restingOrders.size()));
            sendRequest(new SimulatedRequest.Cancel(order.account(), order.orderId()), reason -> {});
        }
    }

    private void replaceOrder() {
        if (!restingOrders.isEmpty()) {
            NewOrder order = restingOrders.get(random.nextInt(restingOrders.size()));
            long quantity = drawQuantity(order.quantity() / LOT_UNIT + 2);
            sendRequest(
                    new SimulatedRequest.Replace(order.account(), order.orderId(), quantity, order.price()),
                    reason -> {});
        }
    }

    /** Asks for all that the shard's figures leave, so that margin which was freed too early leaves the account. */
    private void withdrawFunds() {
        LedgerFunds funds = exchange.getLedgerFunds(MEMBER);
        long cents = funds.withdrawableEquity() - funds.collected() - exchange.getFrozenFunds(MEMBER);
        if (cents > 0) {
            long sendTimeNs = getNowNs();
            sendRequest(new SimulatedRequest.Transfer(TransferType.WITHDRAW, MEMBER, ++lastId, cents), reason -> {
                if (reason == Reason.NONE) {
                    model.addWithdrawal(cents, sendTimeNs);
                }
            });
        }
    }

    private void depositFunds() {
        long cents = drawQuantity(/* maxUnits= */ 12) * 100_00
                + (random.nextBoolean() ? exchange.getLedgerFunds(MEMBER).marginCall() : 0);
        model.addDeposit(cents);
        sendRequest(new SimulatedRequest.Transfer(TransferType.DEPOSIT, MEMBER, ++lastId, cents), reason -> {});
    }

    private void sendRequest(SimulatedRequest request, Consumer<Reason> responseHandler) {
        pendingCalls.add(new PendingCall(exchange.sendRequest(request), getNowNs(), responseHandler));
    }

    private long getNowNs() {
        return exchange.getCluster().getScheduler().nanoTime();
    }

    private int drawAccount() {
        return random.nextInt(model.accounts.size());
    }

    private int drawContract() {
        int contract;
        do {
            contract = random.nextInt(settlementPrices.length);
        } while (expiredContracts.get(contract));
        return contract;
    }

    private Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private long drawQuantity(long maxUnits) {
        return random.nextLong(1, maxUnits + 1) * LOT_UNIT;
    }
}
