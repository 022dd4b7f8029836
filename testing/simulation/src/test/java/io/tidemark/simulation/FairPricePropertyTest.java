package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.workload.history.HistoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three members trade with themselves and each other, at any price within the daily limits, and withdraw all they can. Two
 * other members are the market: they return the marks to the fair price, but only after the colluders have tried to
 * withdraw at theirs. The colluders' wealth is computed from their fills at the fair price, which the exchange never sees.
 * This checks the guards on each order and withdrawal, and {@link CollusionPropertyTest} the total if nobody restores the marks.
 */
class FairPricePropertyTest {
    private static final int COLLUDER_COUNT = 3;
    private static final int COLLUDER_ACCOUNT_COUNT = 2 * COLLUDER_COUNT;
    private static final long OPENING_EQUITY = 5_000_00;
    private static final int STEP_COUNT = 40;
    private static final int LIMIT_DISTANCE = 30;
    private static final Duration MARK_DELAY = Duration.ofMillis(250);

    /** Contracts 0 and 1 are the colluders', on two engines. The market trades a third month of the same product, which is the lead. */
    private static final int MARKET_CONTRACT = 2;

    /** Enough lots to set the mark. */
    private static final int LEAD_VOLUME_LOTS = 500;

    private final long[] cash = new long[COLLUDER_COUNT];
    private final List<SimulatedRequest.NewOrder> restingOrders = new ArrayList<>();
    private SimulatedExchange exchange;
    private SplittableRandom random;
    private int fairPrice = 100;
    private int settlementPrice = 100;
    private int paidWithdrawalCount;
    private long lastId;

    static LongStream listSeeds() {
        // Seed 23 withdraws at a thin contract's false mark, as seed 6 does.
        return LongStream.concat(LongStream.rangeClosed(1, Long.getLong("seedCount", 8)), LongStream.of(23))
                .distinct();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void colludersTakeOutNoMoreThanTheyOwn(long seed) {
        random = new SplittableRandom(seed);
        exchange = new SimulatedExchange(createExchange(), SimulationConfig.withSeed(seed));
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.start();
        executeRequest(new SimulatedRequest.OperatorCommand("lead", new Command.SetLead("C" + MARKET_CONTRACT)));
        Arrays.fill(cash, OPENING_EQUITY);

        // Only a real price move may take a member's equity below zero.
        long marketDeficit = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            long deficit = computeDeficit();
            if (random.nextInt(12) == 0) {
                moveFairPrice();
                marketDeficit += Math.max(0, computeDeficit() - deficit);
                continue;
            }
            String action = performRandomAction();
            IntStream.range(0, COLLUDER_COUNT).forEach(this::withdrawMost);
            restoreMarks();
            IntStream.range(0, COLLUDER_COUNT).forEach(this::withdrawMost);
            assertThat(computeDeficit())
                    .as("negative equity at the fair price %d after step %d: %s", fairPrice, step, action)
                    .isLessThanOrEqualTo(deficit);
        }
        settleDay();
        IntStream.range(0, COLLUDER_COUNT).forEach(this::withdrawMost);

        assertThat(exchange.getEvents())
                .anyMatch(event -> event.type() == HistoryType.FILLED && event.account() < COLLUDER_ACCOUNT_COUNT);
        assertThat(paidWithdrawalCount).isPositive();
        assertThat(LongStream.of(cash).sum())
                .as("deposits less withdrawals of all colluders")
                .isGreaterThanOrEqualTo(-marketDeficit);
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("P", "0.1", "5", 1_000_000, 1_000_000);
        for (int contract = 0; contract <= MARKET_CONTRACT; contract++) {
            builder.addContract("C" + contract, "P", contract % 2, "10", "0.25", "100", "70", "130", "0", 1);
        }
        for (int member = 0; member < COLLUDER_COUNT + 2; member++) {
            builder.addMember("M" + member, member < COLLUDER_COUNT ? Money.format(OPENING_EQUITY) : "100000000");
            builder.addAccount("A" + 2 * member, "M" + member, 0, member < 2 ? "G" : "");
            builder.addAccount("A" + (2 * member + 1), "M" + member, 1, "");
        }
        return new Exchange(builder.build());
    }

    /** Most trades move money from member 0, which is meant to default, to the others. */
    private String performRandomAction() {
        int account = random.nextInt(random.nextInt(4) == 0 ? COLLUDER_ACCOUNT_COUNT : 2);
        int other = random.nextInt(COLLUDER_ACCOUNT_COUNT);
        int contract = random.nextInt(MARKET_CONTRACT);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long quantity = random.nextBoolean() ? random.nextInt(1, 4) : random.nextInt(4, 30);
        int distance = random.nextInt(-2, random.nextBoolean() ? 11 : LIMIT_DISTANCE + 1);
        int price = clampPrice(fairPrice + (side == Side.BUY ? distance : -distance));
        String terms =
                "account %d %s %d C%d at %d, against %d".formatted(account, side, quantity, contract, price, other);
        switch (random.nextInt(12)) {
            case 0 -> {
                settleDay();
                return "settlement";
            }
            case 1 -> {
                var order = placeOrder(account, contract, side, Effect.AUTO, quantity, price, TimeInForce.DAY);
                restingOrders.add(order);
                exchange.runFor(MARK_DELAY);
                return "resting order: " + terms;
            }
            case 2, 3, 4 -> {
                executeTrade(account, other, contract, side, Effect.OPEN, quantity, fairPrice);
                executeTrade(other, account, random.nextInt(MARKET_CONTRACT), side, Effect.OPEN, quantity, fairPrice);
                return "hedge: " + terms;
            }
            case 5, 6, 7, 8 -> {
                long heldLots = exchange.getLedger(exchange.getLayout().getOwnerShard(account / 2))
                        .getLots(account, contract, side == Side.SELL);
                long lots = Math.max(1, random.nextBoolean() ? heldLots : Math.min(heldLots, quantity));
                executeTrade(account, other, contract, side, Effect.AUTO, lots, price);
                return "close of " + lots + ": " + terms;
            }
            default -> {
                executeTrade(account, other, contract, side, Effect.OPEN, quantity, price);
                return "trade: " + terms;
            }
        }
    }

    private void executeTrade(int maker, int taker, int contract, Side side, Effect effect, long quantity, int price) {
        var order = placeOrder(maker, contract, side, effect, quantity, price, TimeInForce.DAY);
        Side opposite = side == Side.BUY ? Side.SELL : Side.BUY;
        placeOrder(taker, contract, opposite, effect, quantity, price, TimeInForce.IOC);
        executeRequest(new SimulatedRequest.Cancel(maker, order.orderId()));
        exchange.runFor(MARK_DELAY);
    }

    /** Deposits a fifth of the order's margin at a time, so the member has little more than the exchange demands. */
    private SimulatedRequest.NewOrder placeOrder(
            int account, int contract, Side side, Effect effect, long quantity, int price, TimeInForce timeInForce) {
        while (true) {
            var order = new SimulatedRequest.NewOrder(
                    account, ++lastId, contract, side, effect, quantity, price * Prices.ONE, timeInForce);
            Reason reason = executeRequest(order);
            if (reason != Reason.INSUFFICIENT_FUNDS && reason != Reason.MARGIN_CALL) {
                return order;
            }
            long marginCall = exchange.getLedgerFunds(account / 2).marginCall();
            transferFunds(TransferType.DEPOSIT, account / 2, marginCall + quantity * 20_00);
        }
    }

    /** Tries all available funds, and then halves of them. A withdrawal that is paid must leave the requirement covered. */
    private void withdrawMost(int member) {
        for (long amount = exchange.getAvailableFunds(member); amount >= 10_00; amount /= 2) {
            if (transferFunds(TransferType.WITHDRAW, member, amount)) {
                paidWithdrawalCount++;
                assertThat(computeEquity(member))
                        .as("equity of member %d at the fair price %d after a withdrawal", member, fairPrice)
                        .isGreaterThanOrEqualTo(exchange.getLedgerFunds(member).requirement());
                return;
            }
        }
    }

    private boolean transferFunds(TransferType type, int member, long amount) {
        var transfer = new SimulatedRequest.Transfer(type, member, ++lastId, amount);
        boolean isApplied = executeRequest(transfer) == Reason.NONE;
        cash[member] += isApplied ? transfer.getSignedAmountCents() : 0;
        return isApplied;
    }

    /** The colluders first cancel their orders, because one that the market has moved through is not checked again. */
    private void moveFairPrice() {
        restingOrders.forEach(order -> executeRequest(new SimulatedRequest.Cancel(order.account(), order.orderId())));
        restingOrders.clear();
        fairPrice = Math.max(70, clampPrice(fairPrice + random.nextInt(-7, 8)));
        restoreMarks();
    }

    /** Half of the time, an operator confirms the fair price too. */
    private void restoreMarks() {
        executeTrade(
                COLLUDER_ACCOUNT_COUNT,
                COLLUDER_ACCOUNT_COUNT + 2,
                MARKET_CONTRACT,
                Side.BUY,
                Effect.OPEN,
                LEAD_VOLUME_LOTS,
                fairPrice);
        for (int contract = random.nextBoolean() ? 0 : MARKET_CONTRACT; contract < MARKET_CONTRACT; contract++) {
            executeRequest(new SimulatedRequest.SetMark(contract, fairPrice * Prices.ONE));
        }
    }

    private void settleDay() {
        settlementPrice = fairPrice;
        List<Command.ContractPrices> prices = exchange.getReferenceData().getContracts().stream()
                .map(contract -> new Command.ContractPrices(
                        contract.name(),
                        fairPrice * Prices.ONE,
                        (fairPrice - LIMIT_DISTANCE) * Prices.ONE,
                        (fairPrice + LIMIT_DISTANCE) * Prices.ONE))
                .toList();
        assertThat(executeRequest(
                        new SimulatedRequest.OperatorCommand("settle-" + ++lastId, new Command.Settle(prices))))
                .isEqualTo(Reason.NONE);
    }

    private int clampPrice(int price) {
        return Math.max(settlementPrice - LIMIT_DISTANCE, Math.min(settlementPrice + LIMIT_DISTANCE, price));
    }

    private long computeDeficit() {
        return IntStream.range(0, COLLUDER_COUNT)
                .mapToLong(member -> Math.max(0, -computeEquity(member)))
                .sum();
    }

    private long computeEquity(int member) {
        ReferenceData data = exchange.getReferenceData();
        long profit = 0;
        for (AuditedEvent event : exchange.getEvents()) {
            if (event.type() == HistoryType.FILLED && data.getAccountMember(event.account()) == member) {
                long gainPerLot = data.computeLotValue(event.contract(), fairPrice * Prices.ONE)
                        - data.computeLotValue(event.contract(), event.price());
                profit += gainPerLot * (event.side() == Side.BUY ? event.quantity() : -event.quantity());
            }
        }
        return cash[member] + MarginMath.roundDownToCents(profit);
    }

    private Reason executeRequest(SimulatedRequest request) {
        Reason reason = exchange.executeRequest(request);
        exchange.waitUntilQuiescent();
        return reason;
    }
}
