package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Member;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard cannot refuse a fill or a mark, so an overflow in one would stop all of its replicas for good. */
class ExtremeValueTest {
    private static final int MEMBER_COUNT = 2;
    private static final int CONTRACT_COUNT = 2;

    /** At this price one lot has the largest valid value. */
    private static final long MAX_PRICE = 10_000 * Prices.ONE;

    private long lastId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void validRequestsAtTheLimitsOfEveryRangeStopNoGroup(long seed) {
        var exchange = new SimulatedExchange(createExchange(), SimulationConfig.withSeed(seed)).start();
        SplittableRandom random = new SplittableRandom(seed);
        // Lots at price 0 need no margin, so nothing bounds their later value.
        for (int account = 0; account < MEMBER_COUNT; account++) {
            Side side = account == 0 ? Side.BUY : Side.SELL;
            exchange.executeRequest(new SimulatedRequest.NewOrder(
                    account, ++lastId, 0, side, Effect.OPEN, Bounds.MAX_ORDER_QUANTITY, 0, TimeInForce.DAY));
        }
        exchange.waitUntilQuiescent();
        exchange.executeRequest(new SimulatedRequest.SetMark(0, Bounds.MAX_MARK_FACTOR * MAX_PRICE));
        exchange.waitUntilQuiescent();
        assertThat(exchange.getLedgerFunds(1).marginCall()).isGreaterThan(Money.MAX_CENTS);

        for (int step = 0; step < 300; step++) {
            exchange.executeRequest(drawRequest(random));
        }
        exchange.waitUntilQuiescent();

        for (int member = 0; member < MEMBER_COUNT; member++) {
            LedgerFunds funds = exchange.getLedgerFunds(member);
            assertThat(exchange.getFrozenFunds(member) + funds.collected())
                    .as("%s", funds)
                    .isBetween(0L, funds.recordedEquity());
        }
    }

    private SimulatedRequest drawRequest(SplittableRandom random) {
        int member = random.nextInt(MEMBER_COUNT);
        int contract = random.nextInt(CONTRACT_COUNT);
        long price = random.nextInt(-1, 2) * MAX_PRICE;
        return switch (random.nextInt(10)) {
            case 0, 1 ->
                new SimulatedRequest.SetMark(contract, random.nextBoolean() ? 0 : Bounds.MAX_MARK_FACTOR * price);
            case 2 ->
                new SimulatedRequest.Transfer(
                        random.nextBoolean() ? TransferType.DEPOSIT : TransferType.WITHDRAW,
                        member,
                        ++lastId,
                        Money.MAX_CENTS);
            case 3 -> createCommand(new Command.SetMarginRate("P", random.nextBoolean() ? 0 : Bounds.RATE_ONE));
            case 4 ->
                createCommand(new Command.Settle(
                        null,
                        IntStream.range(0, CONTRACT_COUNT)
                                .mapToObj(index ->
                                        new Command.ContractPrices("C" + index, price, -MAX_PRICE, MAX_PRICE, 1L))
                                .toList(),
                        true,
                        true));
            default ->
                new SimulatedRequest.NewOrder(
                        random.nextInt(2 * MEMBER_COUNT),
                        ++lastId,
                        contract,
                        random.nextBoolean() ? Side.BUY : Side.SELL,
                        Effect.AUTO,
                        random.nextBoolean() ? Bounds.MAX_ORDER_QUANTITY : 100_000,
                        price,
                        TimeInForce.DAY);
        };
    }

    private SimulatedRequest createCommand(Command command) {
        return new SimulatedRequest.OperatorCommand("change-" + ++lastId, command);
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct(
                        "P",
                        "1",
                        Money.format(Bounds.MAX_LOT_VALUE_CENTS),
                        Bounds.MAX_POSITION_LIMIT,
                        Bounds.MAX_POSITION_LIMIT);
        for (int contract = 0; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("C" + contract, "P", contract, "1000000", "1", "0", "-10000", "10000", "0", 1_000);
        }
        for (int member = 0; member < MEMBER_COUNT; member++) {
            builder.addMember(new Member("M" + member, Money.MAX_CENTS));
        }
        for (int account = 0; account < 2 * MEMBER_COUNT; account++) {
            builder.addAccount("A" + account, "M" + account % MEMBER_COUNT, account / MEMBER_COUNT, "");
        }
        return new Exchange(builder.build());
    }
}
