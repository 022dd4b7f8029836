package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Six members trade with themselves and each other for several days, at any price within the daily limits, and withdraw all
 * they can. Nobody corrects their marks. They are the whole market, so at any settlement price they own only what they paid in.
 */
class CollusionPropertyTest {
    private static final int MEMBER_COUNT = 6;
    private static final int ACCOUNT_COUNT = 8 * MEMBER_COUNT;
    private static final int CONTRACT_COUNT = 2;
    private static final long OPENING_EQUITY = 5_000_00;
    private static final int DAY_COUNT = 4;
    private static final int STEPS_PER_DAY = 8;
    private static final int LIMIT_DISTANCE = 30;
    private static final Duration MARK_DELAY = Duration.ofMillis(250);

    /** Exceeds the time in which a resting order changes a spread, so that no mark moves during the withdrawals. */
    private static final Duration SPREAD_DELAY = Duration.ofMillis(1_600);

    private SimulatedExchange exchange;
    private SplittableRandom random;
    private long netDeposits = MEMBER_COUNT * OPENING_EQUITY;
    private int settlementPrice = 100;
    private int paidWithdrawalCount;
    private long lastId;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 8));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void colludersWithdrawNoMoreThanTheyDeposit(long seed) {
        random = new SplittableRandom(seed);
        exchange = new SimulatedExchange(createExchange(), SimulationConfig.withSeed(seed));
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.start();
        boolean hasHadDeficit = false;

        for (int day = 0; day < DAY_COUNT; day++) {
            executeRoundTrip();
            for (int step = 0; step < STEPS_PER_DAY; step++) {
                performRandomAction();
                exchange.runFor(SPREAD_DELAY);
                IntStream.range(0, MEMBER_COUNT).forEach(this::withdrawAll);
            }
            settleDay();
            hasHadDeficit |= IntStream.range(0, MEMBER_COUNT)
                    .anyMatch(member -> exchange.getLedgerFunds(member).cash() < 0);
            IntStream.range(0, MEMBER_COUNT).forEach(this::withdrawAll);
        }

        assertThat(hasHadDeficit)
                .as("a settlement left a member's cash negative")
                .isTrue();
        assertThat(paidWithdrawalCount).isPositive();
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder().addProduct("P", "0.1", "5", 1_000_000, 1_000_000);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("C" + contract, "P", contract, "10", "0.25", "100", "70", "130", "0", 1);
        }
        for (int member = 0; member < MEMBER_COUNT; member++) {
            builder.addMember("M" + member, Money.format(OPENING_EQUITY));
        }
        for (int account = 0; account < ACCOUNT_COUNT; account++) {
            builder.addAccount(
                    "A" + account, "M" + getMember(account), account / MEMBER_COUNT % 2, account < 2 ? "G" : "");
        }
        return new Exchange(builder.build());
    }

    private static int getMember(int account) {
        return account % MEMBER_COUNT;
    }

    /** One member buys from another at the upper limit and sells back at the lower. The contract is the lead, whose mark two others move there first. */
    private void executeRoundTrip() {
        int payer = random.nextInt(MEMBER_COUNT, ACCOUNT_COUNT - 3);
        int contract = random.nextInt(CONTRACT_COUNT);
        executeRequest(new SimulatedRequest.OperatorCommand("lead-" + ++lastId, new Command.SetLead("C" + contract)));
        long lots = random.nextInt(100, 200);
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            int price = settlementPrice + (side == Side.BUY ? LIMIT_DISTANCE : -LIMIT_DISTANCE);
            executeTrade(payer + 2, payer + 3, contract, Side.BUY, Effect.OPEN, lots, price);
            executeTrade(payer + 2, payer + 3, contract, Side.SELL, Effect.CLOSE, lots, price);
            executeTrade(payer, payer + 1, contract, side, side == Side.BUY ? Effect.OPEN : Effect.CLOSE, lots, price);
        }
    }

    private void performRandomAction() {
        int account = random.nextInt(ACCOUNT_COUNT);
        int other = random.nextInt(ACCOUNT_COUNT);
        int contract = random.nextInt(CONTRACT_COUNT);
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long quantity = random.nextBoolean() ? random.nextInt(1, 4) : random.nextInt(4, 30);
        int distance = random.nextInt(-2, random.nextBoolean() ? 11 : LIMIT_DISTANCE + 1);
        int price = settlementPrice + (side == Side.BUY ? distance : -distance);
        switch (random.nextInt(11)) {
            case 0 -> {
                placeOrder(account, contract, side, Effect.AUTO, quantity, price, TimeInForce.DAY);
                exchange.runFor(MARK_DELAY);
            }
            case 1, 2, 3 -> {
                executeTrade(account, other, contract, side, Effect.OPEN, quantity, settlementPrice);
                executeTrade(
                        other, account, random.nextInt(CONTRACT_COUNT), side, Effect.OPEN, quantity, settlementPrice);
            }
            case 4, 5, 6, 7 -> {
                executeTrade(other, account, contract, side, Effect.OPEN, quantity, settlementPrice);
                executeTrade(account, other, contract, side, Effect.AUTO, random.nextLong(1, quantity + 1), price);
            }
            default -> executeTrade(account, other, contract, side, Effect.OPEN, quantity, price);
        }
    }

    private void executeTrade(int maker, int taker, int contract, Side side, Effect effect, long quantity, int price) {
        var order = placeOrder(maker, contract, side, effect, quantity, price, TimeInForce.DAY);
        Side opposite = side == Side.BUY ? Side.SELL : Side.BUY;
        placeOrder(taker, contract, opposite, effect, quantity, price, TimeInForce.IOC);
        executeRequest(new SimulatedRequest.Cancel(maker, order.orderId()));
        exchange.runFor(MARK_DELAY);
    }

    /** Deposits a fifth of the order's margin at a time, so the member has little more than the exchange demands. An insolvent member deposits nothing. */
    private SimulatedRequest.NewOrder placeOrder(
            int account, int contract, Side side, Effect effect, long quantity, int price, TimeInForce timeInForce) {
        while (true) {
            var order = new SimulatedRequest.NewOrder(
                    account, ++lastId, contract, side, effect, quantity, price * Prices.ONE, timeInForce);
            Reason reason = executeRequest(order);
            LedgerFunds funds = exchange.getLedgerFunds(getMember(account));
            if ((reason != Reason.INSUFFICIENT_FUNDS && reason != Reason.MARGIN_CALL) || funds.markedEquity() < 0) {
                return order;
            }
            transferFunds(TransferType.DEPOSIT, getMember(account), funds.marginCall() + quantity * 20_00);
        }
    }

    /** Tries all available funds, and then the amount that the shard reports as withdrawable, which must be paid. */
    private void withdrawAll(int member) {
        LedgerFunds funds = exchange.getLedgerFunds(member);
        long withdrawable =
                Math.max(0, funds.withdrawableEquity() - funds.requirement() - exchange.getFrozenFunds(member));
        long available = exchange.getAvailableFunds(member);
        if (available > withdrawable) {
            assertThat(transferFunds(TransferType.WITHDRAW, member, available)).isFalse();
        }
        if (withdrawable > 0) {
            assertThat(transferFunds(TransferType.WITHDRAW, member, withdrawable))
                    .isTrue();
            paidWithdrawalCount++;
        }
    }

    private boolean transferFunds(TransferType type, int member, long amount) {
        var transfer = new SimulatedRequest.Transfer(type, member, ++lastId, amount);
        boolean isApplied = executeRequest(transfer) == Reason.NONE;
        netDeposits += isApplied ? transfer.getSignedAmountCents() : 0;
        assertThat(netDeposits)
                .as("deposits less withdrawals of all members, after %s", transfer)
                .isNotNegative();
        return isApplied;
    }

    private void settleDay() {
        settlementPrice += random.nextBoolean() ? 0 : random.nextInt(-7, 8);
        List<Command.ContractPrices> prices = exchange.getReferenceData().getContracts().stream()
                .map(contract -> new Command.ContractPrices(
                        contract.name(),
                        settlementPrice * Prices.ONE,
                        (settlementPrice - LIMIT_DISTANCE) * Prices.ONE,
                        (settlementPrice + LIMIT_DISTANCE) * Prices.ONE))
                .toList();
        assertThat(executeRequest(
                        new SimulatedRequest.OperatorCommand("settle-" + ++lastId, new Command.Settle(prices))))
                .isEqualTo(Reason.NONE);
    }

    private Reason executeRequest(SimulatedRequest request) {
        Reason reason = exchange.executeRequest(request);
        exchange.waitUntilQuiescent();
        return reason;
    }
}
