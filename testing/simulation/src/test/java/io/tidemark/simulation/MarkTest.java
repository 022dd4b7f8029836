package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** C0 and C1 are one product on two engines. C0 is its lead, and its mark volume is 20 lots. */
class MarkTest extends ScriptedTest {
    private static final int THIRD_MEMBER_ACCOUNT = FIRST_GROUP_ACCOUNT + 1;

    @Test
    void tradeWithinOneMemberMovesNoMark() {
        assertSucceeds(createBuy(COUNTERPARTY, 20, "93"), createSell(COUNTERPARTY_ON_GATEWAY_0, 20, "93"));

        runForMs(250);
        assertMarks("100", "100");
    }

    @Test
    void tradeWithinOneGroupMovesNoMark() {
        assertSucceeds(createBuy(FIRST_GROUP_ACCOUNT, 20, "93"), createSell(THIRD_MEMBER_ACCOUNT, 20, "93"));

        runForMs(250);
        assertMarks("100", "100");
    }

    @Test
    void lessThanTheMarkVolumeMovesNoMark() {
        executeMarketTrade(0, Side.BUY, 19, "90");

        assertMarks("100", "100");
    }

    @Test
    void markVolumeInSingleLotsMovesTheMarksAllTheWay() {
        for (int lot = 0; lot < 20; lot++) {
            executeMarketTrade(0, Side.BUY, 1, "93");
        }

        assertMarks("93", "93");
    }

    @Test
    void fallOnOneEngineMovesTheWholeProductAndCostsACalendarSpreadNothing() {
        buyLots(4);
        assertSucceeds(
                createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 4, "100"),
                createOrder(0, 1, Side.SELL, Effect.OPEN, 4, "100"));

        executeMarketTrade(0, Side.BUY, 20, "93");

        assertMarks("93", "93");
        assertThat(exchange.getAvailableFunds(MEMBER)).isEqualTo(Money.parse("1000"));
        // A withdrawal values the long leg at 93 and the short leg at 100, where its margin is 28 higher.
        assertWithdrawable("692");
    }

    @Test
    void fallOfALeadOnAnotherEngineBindsWithin250Milliseconds() {
        assertSucceeds(createCommand(new Command.SetLead("C1")));
        buyLots(9);

        executeMarketTrade(1, Side.BUY, 20, "93");

        assertThat(exchange.getLedgerFunds(MEMBER).marginCall()).isEqualTo(Money.parse("467"));
        assertResponse(createBuy(1, 1, "93"), Reason.MARGIN_CALL);
    }

    @Test
    void lastCentIsUsableAtThePriceOfASevenPercentRise() {
        executeMarketTrade(0, Side.BUY, 20, "107");
        assertSucceeds(createDeposit("70"));

        assertSucceeds(createBuy(0, 10, "107"));

        assertFunds("1070", "0");
    }

    @Test
    void gainFromTradingAtAMovedMarkIsNotWithdrawableBeforeTheSettlement() {
        executeMarketTrade(0, Side.BUY, 20, "130");
        assertSucceeds(createBuy(COUNTERPARTY, 5, "130"), createSell(0, 5, "130"));
        executeMarketTrade(0, Side.BUY, 20, "100");
        assertSucceeds(createMark("100"));

        assertThat(exchange.getLedgerFunds(MEMBER).markedEquity()).isEqualTo(Money.parse("2500"));
        assertWithdrawable("500");
    }

    @Test
    void concurrentFallsOnTwoEnginesDoNotAddUp() {
        assertSucceeds(
                createOrder(COUNTERPARTY, 0, Side.BUY, Effect.OPEN, 20, "93"),
                createOrder(COUNTERPARTY, 1, Side.SELL, Effect.OPEN, 20, "93"));

        exchange.sendRequest(createOrder(THIRD_MEMBER_ACCOUNT, 0, Side.SELL, Effect.OPEN, 20, "93"));
        exchange.sendRequest(createOrder(THIRD_MEMBER_ACCOUNT + 1, 1, Side.BUY, Effect.OPEN, 20, "93"));
        runForMs(250);

        assertMarks("93", "93");
    }

    @Test
    void operatorsMarkSetsOneContractAndYieldsOnlyToVolume() {
        assertSucceeds(createMark("90"));
        assertMarks("90", "100");

        executeMarketTrade(0, Side.BUY, 1, "100");
        assertMarks("90", "100");

        executeMarketTrade(0, Side.SELL, 19, "100");
        // The mark has stated that C1 is 10 above the lead.
        assertMarks("100", "110");
    }

    @Test
    void lossThatTradesReversedIsWithdrawableOnlyAfterAnOperatorsMark() {
        buyLots(4);
        executeMarketTrade(0, Side.BUY, 20, "90");
        assertSucceeds(
                createClosingSell(COUNTERPARTY, 20, "100"),
                createOrder(THIRD_MEMBER_ACCOUNT, 0, Side.BUY, Effect.CLOSE, 20, "100"));
        runForMs(250);
        assertThat(exchange.getAvailableFunds(MEMBER)).isEqualTo(Money.parse("600"));

        assertWithdrawable("200");

        assertSucceeds(new SimulatedRequest.SetMark(1, Prices.parse("100")));
        assertResponse(createWithdrawal("0.01"), Reason.INSUFFICIENT_FUNDS);
        assertSucceeds(createMark("100"));
        assertWithdrawable("400");
    }

    @Test
    void lossAtAnOperatorsMarkThatTradesReversedIsWithdrawableOnlyAfterTheSettlement() {
        buyLots(4);
        assertSucceeds(createMark("90"));
        executeMarketTrade(0, Side.BUY, 20, "100");

        assertWithdrawable("200");

        assertSucceeds(createCommand(new Command.Settle(List.of(createPrices("C0"), createPrices("C1")))));
        assertWithdrawable("400");
    }

    @Test
    void tradesOfTheClosedDayMoveNoMarkOfTheNext() {
        executeMarketTrade(0, Side.BUY, 20, "93");
        assertSucceeds(createCommand(new Command.Settle(List.of(createPrices("C0"), createPrices("C1")))));

        executeMarketTrade(0, Side.SELL, 2, "110");

        assertMarks("100", "100");
    }

    @Test
    void orderMovesTheLeadOnlyIfItRestsForHalfASecond() {
        SimulatedRequest.NewOrder shortBid = createBuy(COUNTERPARTY, 20, "107");
        assertSucceeds(shortBid);
        runForMs(300);
        assertSucceeds(createCancel(shortBid), createBuy(COUNTERPARTY, 19, "106"));
        runForMs(1_000);
        assertMarks("100", "100");

        assertSucceeds(createBuy(THIRD_MEMBER_ACCOUNT, 1, "105"));
        runForMs(600);

        assertMarks("105", "105");
    }

    @Test
    void ordersBeforeAnOperatorsMarkAndOrdersThatCannotTradeAreNoEvidence() {
        assertSucceeds(
                createBuy(COUNTERPARTY, 20, "99"),
                createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 20, "99"),
                createCommand(new Command.SetProductMark("C0", Prices.parse("93"))));
        runForMs(3_000);
        assertMarks("93", "93");

        assertSucceeds(createBuy(THIRD_MEMBER_ACCOUNT, 20, "110"), createCommand(new Command.SetHalt("P", true)));
        runForMs(3_000);
        assertMarks("93", "93");

        assertSucceeds(
                createCommand(new Command.SetPriceLimits(
                        List.of(new Command.PriceLimits("C0", Prices.parse("90"), Prices.parse("105"))))),
                createCommand(new Command.SetHalt("P", false)));
        runForMs(3_000);
        assertMarks("93", "93");
    }

    private static Command.ContractPrices createPrices(String contract) {
        return new Command.ContractPrices(contract, Prices.parse("100"), Prices.parse("50"), Prices.parse("150"));
    }

    private void buyLots(long quantity) {
        assertSucceeds(createSell(COUNTERPARTY, quantity, "100"), createBuy(0, quantity, "100"));
    }

    /** Trades between the two other members, and runs for 250 ms from the sending of the second order. */
    private void executeMarketTrade(int contract, Side side, long quantity, String price) {
        assertSucceeds(createOrder(COUNTERPARTY, contract, side, Effect.OPEN, quantity, price));
        Side opposite = side == Side.BUY ? Side.SELL : Side.BUY;
        exchange.sendRequest(createOrder(THIRD_MEMBER_ACCOUNT, contract, opposite, Effect.OPEN, quantity, price));
        runForMs(250);
    }

    private void assertMarks(String... expectedMarks) {
        for (int index = 0; index < expectedMarks.length; index++) {
            int contract = index;
            IntStream shards = IntStream.range(0, exchange.getLayout().shardCount());
            IntStream gateways = IntStream.range(0, exchange.getLayout().gatewayCount());
            assertThat(shards.mapToObj(shard -> exchange.getLedger(shard).getMark(contract)))
                    .as("marks of contract %d at the shards", contract)
                    .containsOnly(Prices.parse(expectedMarks[contract]));
            assertThat(gateways.mapToObj(
                            gateway -> exchange.getGateway(gateway).getView().getMark(contract)))
                    .as("marks of contract %d at the gateways", contract)
                    .containsOnly(Prices.parse(expectedMarks[contract]));
        }
    }
}
