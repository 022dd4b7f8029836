package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.workload.history.HistoryType;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends requests whose values lie at and beyond their bounds to an exchange whose reference data lies at its bounds. An
 * overflow in a state machine would stop every replica of its group.
 */
class BoundaryValueTest {
    private static final int REQUEST_COUNT = 1_500;
    private static final int ACCOUNT_COUNT = 4;
    private static final int MEMBER_COUNT = 3;

    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("P0", "0.0001", "10000000000", Bounds.MAX_POSITION_LIMIT, Bounds.MAX_POSITION_LIMIT)
            .addProduct("P1", "0", "0", Bounds.MAX_POSITION_LIMIT, Bounds.MAX_POSITION_LIMIT)
            .addContract("LARGEST_VALUE", "P0", 0, "5", "1", "0", "-2000000000", "2000000000", "0", 1)
            .addContract("LARGEST_WEIGHT", "P0", 1, "1", "0.0001", "1", "0", "2", "10000000000", Bounds.MAX_WEIGHT)
            .addContract("SMALLEST_TICK", "P1", 1, "9000000000", "0.000000001", "0", "-1", "1", "0", 7)
            .addSpread("P0", 1, "P1", Bounds.MAX_WEIGHT, "1")
            .addMember("M0", Money.format(Money.MAX_CENTS))
            .addMember("M1", Money.format(Money.MAX_CENTS))
            .addMember("M2", "0")
            .addAccount("A0", "M0", 0, "")
            .addAccount("A1", "M0", 1, "G")
            .addAccount("A2", "M1", 0, "G")
            .addAccount("A3", "M2", 1, "")
            .build());

    private SplittableRandom random;
    private SimulatedExchange exchange;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tidemark.seedCount", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void everyRequestIsAnsweredAndEveryPromiseHolds(long seed) {
        random = new SplittableRandom(seed);
        exchange = new SimulatedExchange(EXCHANGE, SimulationConfig.withSeed(seed));
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.start();
        for (int id = 1; id <= REQUEST_COUNT; id++) {
            exchange.sendRequest(drawRequest(id));
            exchange.runFor(Duration.ofMillis(random.nextInt(3)));
        }
        exchange.runFor(Duration.ofSeconds(1));
        exchange.waitUntilQuiescent();

        assertThat(exchange.getEvents()).map(AuditedEvent::type).contains(HistoryType.FILLED, HistoryType.REJECTED);
        for (int member = 0; member < MEMBER_COUNT; member++) {
            LedgerFunds funds = exchange.getLedgerFunds(member);
            assertThat(exchange.getAvailableFunds(member)).as("%s", funds).isNotNegative();
            assertThat(funds.recordedEquity()).isBetween(0L, Math.max(0, funds.cash()) + funds.pendingLoss());
            assertThat(funds.collected()).isBetween(0L, funds.requirement());
        }
    }

    /** An order's account follows from its id. */
    private SimulatedRequest drawRequest(int id) {
        int contract = random.nextInt(EXCHANGE.referenceData().getContractCount());
        int earlierId = Math.max(0, id - random.nextInt(30));
        return switch (random.nextInt(20)) {
            case 0 -> new SimulatedRequest.OperatorCommand("change-" + id, drawCommand(contract));
            case 1 -> new SimulatedRequest.SetMark(contract, drawPrice(contract));
            case 2, 3 ->
                new SimulatedRequest.Transfer(
                        random.nextBoolean() ? TransferType.DEPOSIT : TransferType.WITHDRAW,
                        random.nextInt(MEMBER_COUNT),
                        id,
                        drawAmount(Money.MAX_CENTS));
            case 4, 5 -> new SimulatedRequest.Cancel(earlierId % ACCOUNT_COUNT, earlierId);
            case 6, 7, 8 ->
                new SimulatedRequest.Replace(
                        earlierId % ACCOUNT_COUNT,
                        earlierId,
                        drawAmount(Bounds.MAX_ORDER_QUANTITY),
                        drawPrice(contract));
            default ->
                new SimulatedRequest.NewOrder(
                        id % ACCOUNT_COUNT,
                        id,
                        contract,
                        random.nextBoolean() ? Side.BUY : Side.SELL,
                        random.nextBoolean() ? Effect.OPEN : Effect.AUTO,
                        drawAmount(Bounds.MAX_ORDER_QUANTITY),
                        random.nextInt(10) == 0 ? Messages.NO_PRICE : drawPrice(contract),
                        TimeInForce.DAY);
        };
    }

    private Command drawCommand(int contract) {
        String name = EXCHANGE.referenceData().getContract(contract).name();
        String product = "P" + random.nextInt(2);
        return switch (random.nextInt(6)) {
            case 0 ->
                new Command.Settle(
                        null,
                        IntStream.range(0, EXCHANGE.referenceData().getContractCount())
                                .mapToObj(index -> createPrices(index, -1))
                                .filter(row -> !row.contract().equals(name))
                                .toList(),
                        true,
                        true);
            case 1 ->
                new Command.Settle(
                        null,
                        IntStream.range(0, EXCHANGE.referenceData().getContractCount())
                                .mapToObj(index -> createPrices(index, contract))
                                .toList(),
                        true,
                        true);
            case 2 -> new Command.SetMark(name, drawPrice(contract), true);
            case 3 -> new Command.SetMarginRate(product, drawAmount(Bounds.RATE_ONE));
            case 4 -> new Command.SetMaxOrderQuantity(product, drawAmount(Bounds.MAX_ORDER_QUANTITY));
            default ->
                new Command.SetPositionLimit(
                        random.nextBoolean() ? Scope.MEMBER : Scope.GROUP,
                        null,
                        product,
                        drawAmount(Bounds.MAX_POSITION_LIMIT));
        };
    }

    private long drawAmount(long maxAmount) {
        return random.nextInt(5) == 0
                ? drawElement(-Long.MAX_VALUE, -1, 0, 0, maxAmount + 1, Long.MAX_VALUE)
                : drawElement(1, 1_000, maxAmount / 3, maxAmount, maxAmount);
    }

    private long drawPrice(int contractIndex) {
        Contract contract = exchange.getReferenceData().getContract(contractIndex);
        long maxMark = contract.getMarketFreezePrice() * Bounds.MAX_MARK_FACTOR;
        return random.nextInt(5) == 0
                ? drawElement(-Long.MAX_VALUE, -maxMark, maxMark, Long.MAX_VALUE)
                : drawElement(0, 0, contract.tickSize(), contract.lowerLimit(), contract.upperLimit());
    }

    private long drawElement(long... values) {
        return values[random.nextInt(values.length)];
    }

    /** Draws the prices of {@code drawnContract}. Limits around zero need a minimum margin, so every contract gets one. */
    private Command.ContractPrices createPrices(int contract, int drawnContract) {
        Contract current = EXCHANGE.referenceData().getContract(contract);
        long minMargin = Math.max(1, current.minMarginCents());
        return contract == drawnContract
                ? new Command.ContractPrices(
                        current.name(), drawPrice(contract), drawPrice(contract), drawPrice(contract), minMargin)
                : new Command.ContractPrices(
                        current.name(),
                        current.settlementPrice(),
                        current.lowerLimit(),
                        current.upperLimit(),
                        minMargin);
    }
}
