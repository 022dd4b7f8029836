package io.tidemark.ledger.marks;

import static io.tidemark.ledger.marks.MarkFixture.createListing;
import static io.tidemark.ledger.marks.MarkFixture.createMark;
import static io.tidemark.ledger.marks.MarkFixture.createProductMark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes of the lead, of the open interest, of the limits and of the listed contracts move no mark. Unless a test says otherwise, an
 * operator designates the contract with the largest open interest after each trade. A basis is a spread to the lead.
 */
class MarkStabilityTest {
    private final MarkFixture market = MarkFixture.createRolling(5_010, 5_000, 0);

    @Test
    void rollAfterAFallMovesNoMark() {
        market.openLots("FRONT", 600, "93");
        market.closeLots("FRONT", 610, "93");
        market.assertMarks("93", "93", "93");

        market.openLots("NEXT", 10, "93");
        market.assertMarks("93", "93", "93");

        market.openLots("NEXT", 500, "90");
        market.assertMarks("90", "90", "90");
    }

    @Test
    void rollKeepsABasisThatBothContractsHaveTradedAt() {
        market.closeLots("NEXT", 500, "95");
        market.openLots("FRONT", 10, "100");

        for (int roll = 0; roll < 10; roll++) {
            market.closeLots("FRONT", 100, "100");
            market.openLots("NEXT", 100, "95");
            market.assertMarks("100", "95", "100");
        }
        market.openLots("NEXT", 500, "97");
        market.assertMarks("102", "97", "102");
    }

    @Test
    void fallOfAMarkedLeadWithABasisRaisesNoMark() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 1_100, "108");
        market.completeCommand(createMark("NEXT", "108"));

        market.openLots("NEXT", 500, "107");

        market.assertMarks("99", "107", "99");
    }

    @Test
    void rollKeepsABasisAfterManyLotsOfTheNextLead() {
        market.closeLots("NEXT", 2_000, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "108");

        market.openLots("NEXT", 1_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void rollKeepsABasisIfThePreviousLeadsOnlyTradeEndsItsLead(boolean isNewLeadMarked) {
        market.closeLots("NEXT", 500, "108");
        market.closeLots("FRONT", 1_000, "100");
        if (isNewLeadMarked) {
            market.completeCommand(createMark("NEXT", "108"));
        }

        market.openLots("NEXT", 1_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @Test
    void oneLotOfThePreviousLeadErasesNoBasis() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("FRONT", 1, "108");

        market.openLots("NEXT", 2_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @Test
    void operatorsMarkOfThePreviousLeadOverridesItsTrades() {
        market.closeLots("NEXT", 500, "93");
        market.openLots("FRONT", 500, "100");
        market.completeCommand(createMark("FRONT", "93"));

        market.openLots("NEXT", 2_000, "93");

        market.assertMarks("93", "93", "100");
    }

    @Test
    void settlementEndsABasis() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "108");
        market.completeCommand(new Command.Settle(null, List.of(), null, true, List.of()));
        market.completeCommand(createMark("NEXT", "108"));

        market.openLots("NEXT", 500, "108");

        market.assertMarks("100", "108", "100");
    }

    @Test
    void contractListedDuringAMarkOfALeadWithABasisKeepsItsMark() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "108");
        market.cluster.isolateGroup(market.cluster.layout.getEngineGroup(0));
        market.exchange.sendCommand(createMark("NEXT", "108"));
        market.exchange.executeCommand(createListing("NEW", 1));
        market.healChannels();
        List<Long> expectedMarks = market.listMarks();

        market.openLots("NEXT", 500, "108");

        assertThat(market.listMarks()).isEqualTo(expectedMarks);
    }

    @Test
    void contractListedBeforeTheFirstTradeOfANewLeadKeepsItsMark() {
        market.closeLots("NEXT", 500, "108");
        market.closeLots("FRONT", 1_000, "100");
        market.completeCommand(createListing("NEW", 1));
        market.assertMarks("100", "108", "100", "108");

        market.openLots("NEXT", 500, "108");

        market.assertMarks("100", "108", "100", "108");
    }

    @ParameterizedTest
    @CsvSource({"FRONT,110,NEXT,118", "NEXT,118,FRONT,110"})
    void marksOfBothMonthsKeepABasisInEitherOrder(String first, String firstPrice, String second, String secondPrice) {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.closeLots("NEXT", 500, "108");
        market.completeCommand(createMark(first, firstPrice));
        market.completeCommand(createMark(second, secondPrice));

        market.openLots("NEXT", 3_000, "118");

        market.assertMarks("110", "118", "100");
    }

    @Test
    void laterMarkThatAgreesWithTheLeadShowsABasis() {
        market.completeCommand(createMark("FRONT", "100"));
        market.completeCommand(createMark("NEXT", "108"));
        market.completeCommand(createMark("BACK", "100"));

        market.openLots("NEXT", 1_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @Test
    void markOfTheLeadAndThenOfTheNextMonthShowsABasis() {
        market.completeCommand(createMark("FRONT", "100"));
        market.completeCommand(createMark("NEXT", "108"));

        market.openLots("NEXT", 1_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @Test
    void repeatedMarkOfTheNextMonthKeepsABasis() {
        market.completeCommand(createMark("NEXT", "108"));
        market.openLots("FRONT", 500, "100");
        market.completeCommand(createMark("NEXT", "108"));

        market.openLots("NEXT", 1_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @ParameterizedTest
    @CsvSource({"NEXT,FRONT,BACK", "FRONT,BACK,NEXT"})
    void monthsThatAreMarkedOrListedAtTheLeadsPriceFollowItDespiteItsBasis(String first, String second, String third) {
        market.openLots("FRONT", 500, "107");
        market.closeLots("NEXT", 500, "100");
        market.openLots("FRONT", 500, "107");
        market.openLots("NEXT", 2_000, "100");
        market.assertMarks("107", "100", "107");
        Stream.of(first, second, third).forEach(contract -> market.completeCommand(createMark(contract, "100")));
        market.completeCommand(createListing("NEW", 1));

        market.openLots("NEXT", 1_000, "93");
        market.assertMarks("93", "93", "93", "93");

        market.completeCommand(createProductMark("BACK", "95"));
        market.openLots("NEXT", 1_000, "90");
        market.assertMarks("90", "90", "90", "90");
        market.openLots("NEXT", 1_000, "104");
        market.assertMarks("104", "104", "104", "104");
    }

    @Test
    void tradeBeforeAMoveOfTheLeadMakesNoBasisOfItsReversal() {
        market.isRolling = false;
        market.openLots("NEXT", 1, "100");
        market.openLots("FRONT", 1_000, "107");
        market.closeLots("NEXT", 1_000, "100");

        market.openLots("NEXT", 3_000, "100");

        market.assertMarks("107", "100", "107");
        market.openLots("FRONT", 500, "100");
        market.assertMarks("100", "100", "100");
    }

    @Test
    void idleMonthFollowsSmallStepsAtWhichTwoMonthsTakeTheLeadInTurn() {
        assertThatIdleMonthFollowsSteps(1);
    }

    @Test
    void idleMonthFollowsLargeStepsAtWhichTwoMonthsTakeTheLeadInTurn() {
        assertThatIdleMonthFollowsSteps(3);
    }

    /** The price rises six times by {@code step}, each time in the month that then has the larger open interest. Nobody rolls. */
    private static void assertThatIdleMonthFollowsSteps(int step) {
        var evenMarket = MarkFixture.createSlow(7_000, 5_000, 0);
        int price = 100;
        for (int roll = 0; roll < 6; roll++) {
            String newLead = roll % 2 == 0 ? "NEXT" : "FRONT";
            evenMarket.openLots(newLead, 1_000, Integer.toString(price + step));
            evenMarket.openLots(roll % 2 == 0 ? "FRONT" : "NEXT", 500, Integer.toString(price));
            price += step;
            evenMarket.openLots(newLead, 3_500, Integer.toString(price));
        }

        assertThat(evenMarket.listMarks().get(2)).isEqualTo(price * Prices.ONE);
    }

    @Test
    void oneLotOfTheNewLeadErasesNoBasis() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 1, "100");

        market.openLots("NEXT", 2_000, "108");

        market.assertMarks("100", "108", "100");
    }

    @Test
    void markedMonthsFollowALeadWithABasisToTheLimitAndBack() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "108");
        List<String> contracts = List.of("NEXT", "FRONT", "BACK");
        contracts.forEach(contract -> market.completeCommand(createMark(contract, "108")));

        market.openLots("NEXT", 1_000, "80");
        market.assertMarks("80", "80", "80");

        contracts.forEach(contract -> market.completeCommand(createMark(contract, "80")));
        market.openLots("NEXT", 1_000, "100");
        market.assertMarks("100", "100", "100");
    }

    @Test
    void monthThatTradedAfterItsMarkFollowsALeadWithABasisToTheLimit() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "108");
        Stream.of("NEXT", "FRONT", "BACK").forEach(contract -> market.completeCommand(createMark(contract, "108")));
        market.openLots("BACK", 100, "108");

        market.openLots("NEXT", 1_000, "80");
        market.assertMarks("80", "80", "80");

        market.openLots("BACK", 100, "80");
        market.openLots("NEXT", 1_000, "100");
        market.assertMarks("100", "100", "100");
    }

    @Test
    void monthThatIsFirstMarkedAtALimitSharesTheLeadsBasis() {
        rollAndRiseTo("120");
        Stream.of("NEXT", "FRONT", "BACK").forEach(contract -> market.completeCommand(createMark(contract, "120")));

        market.openLots("NEXT", 1_000, "100");

        market.assertMarks("100", "100", "100");
    }

    @Test
    void productMarkAtALimitKeepsTheDistanceOfTheMonths() {
        rollAndRiseTo("120");
        market.completeCommand(createProductMark("NEXT", "120"));

        market.openLots("NEXT", 1_000, "100");

        market.assertMarks("108", "100", "108");
    }

    @Test
    void monthThatIsMarkedAtALimitKeepsTheStatedDistance() {
        rollAndRiseTo("115");
        market.completeCommand(createMark("NEXT", "115"));
        Stream.of("FRONT", "BACK").forEach(contract -> market.completeCommand(createMark(contract, "120")));

        market.openLots("NEXT", 1_000, "100");

        market.assertMarks("105", "100", "105");
    }

    private void rollAndRiseTo(String leadPrice) {
        market.closeLots("NEXT", 500, "92");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "92");
        market.openLots("NEXT", 1_000, leadPrice);
    }

    @Test
    void formerLeadThatHasConvergedFollowsTheLeadToTheLimit() {
        market.closeLots("NEXT", 500, "92");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "92");
        market.openLots("FRONT", 10_000, "100");
        market.openLots("NEXT", 1_000, "100");

        market.openLots("FRONT", 1_000, "80");

        market.assertMarks("80", "80", "80");
    }

    @Test
    void tradesOfAMonthCorrectTheBasisThatItsMarkHasStated() {
        market.isRolling = false;
        market.completeCommand(createMark("NEXT", "95"));
        market.openLots("FRONT", 1_000, "95");
        market.closeLots("NEXT", 1_000, "88");

        market.openLots("NEXT", 3_000, "88");

        market.assertMarks("95", "88", "95");
        market.openLots("FRONT", 500, "88");
        // The mark has stated a basis of -5, which the trades at 88 do not contradict until they are repeated.
        market.assertMarks("88", "83", "88");
        market.openLots("NEXT", 20, "88");
        market.assertMarks("88", "88", "88");
    }

    @Test
    void markTowardThePriceOfTheLeadStatesANewDistance() {
        market.closeLots("NEXT", 500, "93");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 2_000, "93");
        market.completeCommand(createMark("BACK", "93"));

        market.openLots("NEXT", 1_000, "86");

        market.assertMarks("93", "86", "86");
    }

    @Test
    void rollBackKeepsALargeChangeOfTheDistance() {
        market.closeLots("NEXT", 500, "108");
        market.openLots("FRONT", 500, "100");
        market.openLots("NEXT", 4_000, "108");
        market.openLots("FRONT", 1_000, "105");
        market.openLots("NEXT", 500, "108");

        market.openLots("FRONT", 4_000, "105");

        market.assertMarks("105", "108", "100");
    }

    @Test
    void rollKeepsABasisIfThePreviousLeadsTradesArriveLate() {
        var closeMarket = MarkFixture.createRolling(5_000, 0, 4_000);
        closeMarket.openLots("BACK", 500, "108");
        closeMarket.delayFeedTo(1);
        sendTrade(closeMarket, "FRONT", 500, "100");
        sendTrade(closeMarket, "BACK", 2_000, "108");

        closeMarket.healChannels();
        closeMarket.designateLargestContract();

        closeMarket.assertMarks("100", "100", "108");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void rollOnTwoEnginesKeepsABasisWithinOnePublicationInterval(int lotsPerTrade) {
        var closeMarket = MarkFixture.createRolling(5_000, 0, 3_500);
        Duration interval = Duration.ofMillis(4);
        closeMarket.openLots("FRONT", 500, "100");
        // A publication starts the interval.
        closeMarket.sendTrade("FRONT", 1, "100", interval);
        closeMarket.sendTrade("BACK", 1_000, "108", interval);
        for (int lots = 0; lots < 20; lots += lotsPerTrade) {
            closeMarket.sendTrade("FRONT", lotsPerTrade, "100", Duration.ofMillis(1));
        }
        closeMarket.cluster.runFor(interval);
        closeMarket.sendTrade("BACK", 2_000, "108", interval);

        closeMarket.healChannels();
        closeMarket.designateLargestContract();

        closeMarket.assertMarks("100", "100", "108");
    }

    @Test
    void basisTakesNoMarkBeyondTheLimit() {
        market.closeLots("NEXT", 500, "95");
        market.openLots("FRONT", 20, "100");
        market.openLots("NEXT", 600, "95");
        market.assertMarks("100", "95", "100");

        market.completeCommand(new Command.SetLead("FRONT"));
        market.openLots("FRONT", 1_000, "80");

        market.assertMarks("80", "80", "80");
    }

    @Test
    void fewLotsOnAnEngineThatMissedTheLeadsGrowthMoveOnlyTheirOwnMark() {
        var thinMarket = MarkFixture.createSlow(1, 0, 0);
        thinMarket.delayFeedTo(1);
        sendTrade(thinMarket, "FRONT", 5_000, "100");
        sendTrade(thinMarket, "BACK", 20, "90");
        assertThat(thinMarket.cluster.getLedger(0).getMark(0)).isEqualTo(Prices.parse("100"));

        thinMarket.healChannels();

        thinMarket.assertMarks("100", "100", "90");
        thinMarket.openLots("FRONT", 1_000, "99");
        thinMarket.assertMarks("99", "99", "90");
        thinMarket.openLots("FRONT", 1_000, "102");
        thinMarket.assertMarks("102", "102", "93");
        thinMarket.closeLots("FRONT", 7_000, "102");
        thinMarket.assertMarks("102", "102", "93");
    }

    @Test
    void thinMonthLeadsOnceTheBusyOneHasClosed() {
        var thinMarket = MarkFixture.createRolling(0, 0, 0);
        thinMarket.openLots("FRONT", 5_000, "100");
        thinMarket.closeLots("FRONT", 5_000, "100");

        thinMarket.openLots("BACK", 20, "100");
        thinMarket.openLots("BACK", 40, "90");

        thinMarket.assertMarks("90", "90", "90");
    }

    @Test
    void productMarkOnAnEngineThatMissedTheLeadsGrowthKeepsTheLead() {
        var thinMarket = MarkFixture.createRolling(1, 0, 0);
        thinMarket.openLots("FRONT", 1, "100");
        thinMarket.cluster.cutChannel(
                thinMarket.cluster.layout.getEngineGroup(0), thinMarket.cluster.layout.getEngineGroup(1));
        thinMarket.exchange.sendOrder("L", "FRONT", Side.SELL, Effect.OPEN, 5_000, "100");
        thinMarket.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 5_000, "100");
        thinMarket.cluster.runFor(Duration.ofMillis(50));
        thinMarket.completeCommand(createProductMark("BACK", "99"));
        thinMarket.healChannels();

        thinMarket.openLots("NEXT", 20, "90");

        thinMarket.assertMarks("99", "90", "99");
    }

    @Test
    void productMarkDuringAPartitionMovesEveryMonth() {
        var thinMarket = MarkFixture.createSlow(1, 0, 0);
        TestCluster cluster = thinMarket.cluster;
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getEngineGroup(1));
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getEngineGroup(0));
        sendTrade(thinMarket, "FRONT", 5_000, "100");
        sendTrade(thinMarket, "BACK", 20, "90");
        thinMarket.exchange.sendCommand(createProductMark("BACK", "90"));
        cluster.runFor(Duration.ofMillis(50));
        sendTrade(thinMarket, "FRONT", 1, "100");
        thinMarket.healChannels();
        thinMarket.assertMarks("90", "90", "90");

        thinMarket.openLots("FRONT", 1_000, "95");

        thinMarket.assertMarks("95", "95", "95");
    }

    @Test
    void singleMarkAfterAProductMarkDuringAPartitionLeavesNoDistance() {
        var thinMarket = MarkFixture.createSlow(1, 0, 0);
        TestCluster cluster = thinMarket.cluster;
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getEngineGroup(1));
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getEngineGroup(0));
        sendTrade(thinMarket, "FRONT", 5_000, "100");
        sendTrade(thinMarket, "BACK", 20, "90");
        thinMarket.exchange.sendCommand(createProductMark("BACK", "90"));
        cluster.runFor(Duration.ofMillis(50));
        sendTrade(thinMarket, "FRONT", 1, "100");
        thinMarket.exchange.sendCommand(createMark("BACK", "90"));
        cluster.runFor(Duration.ofMillis(50));
        thinMarket.healChannels();
        thinMarket.assertMarks("90", "90", "90");

        thinMarket.openLots("FRONT", 1_000, "95");

        thinMarket.assertMarks("95", "95", "95");
    }

    @Test
    void tradedMonthKeepsItsPriceAfterAProductMarkDuringAPartition() {
        var thinMarket = MarkFixture.createSlow(1, 0, 0);
        TestCluster cluster = thinMarket.cluster;
        cluster.cutChannel(cluster.layout.getEngineGroup(0), cluster.layout.getEngineGroup(1));
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getEngineGroup(0));
        sendTrade(thinMarket, "FRONT", 8_000, "100");
        sendTrade(thinMarket, "BACK", 100, "94");
        thinMarket.exchange.sendCommand(createProductMark("BACK", "94"));
        cluster.runFor(Duration.ofMillis(850));
        sendTrade(thinMarket, "BACK", 600, "94");

        thinMarket.healChannels();

        thinMarket.assertMarks("94", "94", "94");
    }

    /** Runs for less time than an engine needs to find another unresponsive. */
    private static void sendTrade(MarkFixture target, String contract, long quantity, String price) {
        target.sendTrade(contract, quantity, price, Duration.ofMillis(120));
    }

    @Test
    void fallOfTheLeadAfterAProductMarkRaisesNoMark() {
        market.openLots("BACK", 100, "90");
        market.completeCommand(createProductMark("FRONT", "99"));

        market.openLots("FRONT", 500, "98");

        market.assertMarks("98", "98", "88");
        market.openLots("FRONT", 500, "101");
        market.assertMarks("101", "101", "91");
    }

    @Test
    void markOfOneMonthKeepsItsDistanceFromTheLead() {
        market.completeCommand(createMark("BACK", "90"));

        market.openLots("FRONT", 500, "102");
        market.assertMarks("102", "102", "92");
        market.openLots("FRONT", 500, "90");
        market.assertMarks("90", "90", "80");
    }

    @ParameterizedTest
    @CsvSource({"FRONT,BACK,107,100", "BACK,FRONT,107,100", "FRONT,NEXT,100,107", "NEXT,FRONT,100,107"})
    void marksOfTwoMonthsAtOnePriceLeaveNoDistanceInEitherOrder(
            String first, String second, String expectedNext, String expectedBack) {
        market.completeCommand(createMark(first, "93"));
        market.completeCommand(createMark(second, "93"));

        market.openLots("FRONT", 500, "100");

        // The month without a mark has stayed at 100, and so 7 above the lead.
        market.assertMarks("100", expectedNext, expectedBack);
    }

    @Test
    void markOnAnEngineThatMissedTheLeadsFallLeavesNoDistance() {
        market.delayFeedTo(1);
        market.openLots("FRONT", 500, "93");
        market.exchange.setMark("BACK", "93");
        market.healChannels();

        market.openLots("FRONT", 500, "100");

        market.assertMarks("100", "100", "100");
    }

    @Test
    void productMarkLeavesNoDistanceInAContractWhoseEngineIsUnreachable() {
        var backMarket = MarkFixture.createRolling(0, 0, 5_000);
        backMarket.cluster.isolateGroup(backMarket.cluster.layout.getEngineGroup(0));
        backMarket.exchange.executeCommand(createProductMark("BACK", "93"));
        backMarket.healChannels();
        backMarket.assertMarks("93", "93", "93");

        backMarket.openLots("BACK", 500, "100");

        assertThat(backMarket.cluster.getLedger(0).getMark(0)).isEqualTo(Prices.parse("100"));
    }

    @Test
    void rollKeepsTheDistanceOfAProductMark() {
        market.closeLots("NEXT", 500, "95");
        market.completeCommand(createProductMark("FRONT", "100"));

        market.openLots("NEXT", 1_000, "95");

        market.assertMarks("100", "95", "100");
    }

    @Test
    void oneLotOfTheLeadAtAnOutdatedPriceIsNoBasis() {
        market.isRolling = false;
        market.closeLots("NEXT", 500, "93");
        market.openLots("FRONT", 1, "100");

        market.openLots("NEXT", 1_000, "93");

        market.assertMarks("100", "93", "100");
        market.openLots("FRONT", 500, "93");
        market.assertMarks("93", "93", "93");
    }

    @Test
    void tradesBeforeAPendingMarkDoNotCountForAListedContract() {
        market.cluster.cutChannel(market.cluster.layout.getShardGroup(0), market.cluster.layout.getEngineGroup(0));
        market.exchange.executeCommand(createProductMark("FRONT", "93"));
        market.exchange.executeCommand(createListing("NEW", 1));
        market.openLots("FRONT", 500, "85");

        market.healChannels();

        market.assertMarks("93", "93", "93", "93");
    }

    @Test
    void limitsOvertakeThoseOfAContractWhoseListingIsPending() {
        market.cluster.isolateGroup(market.cluster.layout.getEngineGroup(1));
        market.exchange.executeCommand(createListing("NEW", 0));
        market.exchange.executeCommand(MarkFixture.createLimits("NEW", 70, 120));

        market.exchange.executeCommand(MarkFixture.createLimits("FRONT", 60, 110));

        assertThat(market.cluster
                        .getGateway(0)
                        .getReferenceData()
                        .getContract(0)
                        .upperLimit())
                .isEqualTo(Prices.parse("110"));
        market.openLots("FRONT", 500, "65");
        market.healChannels();
        market.assertMarks("65", "80", "80", "70");
    }

    @Test
    void productMarkThatWaitsForAListingErasesNoLaterTrade() {
        market.cluster.cutChannel(market.cluster.layout.getShardGroup(0), market.cluster.layout.getShardGroup(1));
        market.exchange.executeCommand(createListing("NEW", 0));
        market.exchange.executeCommand(createProductMark("FRONT", "99"));
        market.openLots("FRONT", 500, "91");

        market.healChannels();

        market.assertMarks("91", "91", "91", "91");
    }

    @Test
    void fallThatStartsInTheNextMonthCountsOnce() {
        market.isRolling = false;
        market.openLots("FRONT", 10, "100");
        market.closeLots("NEXT", 500, "93");
        market.assertMarks("100", "93", "100");

        market.openLots("NEXT", 1_000, "93");

        market.assertMarks("100", "93", "100");
        market.openLots("FRONT", 500, "93");
        market.assertMarks("93", "93", "93");
    }

    @Test
    void openInterestFromTradesWithinOneMemberMovesNoMark() {
        var thinMarket = MarkFixture.createRolling(0, 0, 0);
        thinMarket.openLots("FRONT", 20, "93");
        thinMarket.executeTrade("C", "C", "FRONT", Effect.OPEN, 1_000, "93");

        thinMarket.openLots("FRONT", 1, "93");

        thinMarket.assertMarks("93", "93", "93");
    }

    @Test
    void narrowerLimitsMoveNoMark() {
        market.openLots("FRONT", 500, "92");
        market.setLimits("BACK", 97, 103);
        market.openLots("FRONT", 500, "92");
        market.assertMarks("92", "92", "92");

        market.setLimits("FRONT", 97, 103);

        market.assertMarks("92", "92", "92");
    }

    @Test
    void widerLimitsApplyToLaterTrades() {
        market.setLimits("FRONT", -10, 120);
        market.openLots("FRONT", 500, "70");
        market.assertMarks("70", "80", "80");

        market.setLimits("BACK", 60, 120);
        market.assertMarks("70", "80", "80");

        market.openLots("FRONT", 250, "70");
        market.assertMarks("70", "80", "70");
    }

    @Test
    void fallDoesNotRaiseAMarkThatIsBelowItsLowerLimit() {
        market.completeCommand(createMark("BACK", "70"));

        market.completeCommand(createProductMark("FRONT", "99"));
        market.assertMarks("99", "99", "70");

        market.setLimits("FRONT", 60, 120);
        market.openLots("FRONT", 500, "65");
        market.assertMarks("65", "80", "70");
    }

    @Test
    void listedContractFollowsAnEarlierMarkAndLaterTrades() {
        market.openLots("FRONT", 500, "85");
        market.completeCommand(createProductMark("FRONT", "93"));
        market.openLots("FRONT", 250, "95");

        market.completeCommand(createListing("NEW", 1));

        market.assertMarks("95", "95", "95", "95");
    }

    @Test
    void listedContractFollowsALeadThatTradedOnlyBeforeItTookOver() {
        market.closeLots("NEXT", 500, "93");
        market.closeLots("FRONT", 1_000, "93");

        market.completeCommand(createListing("NEW", 1));

        market.assertMarks("93", "93", "93", "93");
    }

    @Test
    void listedContractFollowsAMarkThatIsStillInProgress() {
        market.cluster.isolateGroup(market.cluster.layout.getEngineGroup(0));
        market.exchange.sendCommand(createProductMark("FRONT", "93"));
        market.exchange.executeCommand(createListing("NEW", 1));

        market.healChannels();

        market.assertMarks("93", "93", "93", "93");
    }

    @Test
    void tradesBeforeTheCloseAreMarkedWithTodaysPricesAndLimits() {
        var prices = Stream.of("FRONT", "NEXT", "BACK")
                .map(contract -> new Command.ContractPrices(
                        contract,
                        Prices.parse(contract.equals("FRONT") ? "100" : "110"),
                        Prices.parse("95"),
                        Prices.parse("125")))
                .toList();
        market.exchange.sendCommand(new Command.Settle(prices));
        // The probe and its responses take two steps. Shard 1 then misses the prices, so the engines keep matching.
        market.cluster.runStep();
        market.cluster.cutChannel(market.cluster.layout.getShardGroup(0), market.cluster.layout.getShardGroup(1));

        market.openLots("FRONT", 500, "90");

        assertThat(market.exchange.getReferenceData().getContract(0).lowerLimit())
                .isEqualTo(Prices.parse("95"));
        market.assertMarks("90", "90", "90");
        market.healChannels();
        market.assertMarks("100", "110", "110");
        market.openLots("FRONT", 500, "110");
        market.assertMarks("110", "121", "121");
    }

    @Test
    void listedContractIgnoresAnExpiredOne() {
        var idleMarket = MarkFixture.createRolling(0, 0, 0);
        idleMarket.completeCommand(new Command.Settle(
                null, List.of(), null, true, List.of(new Command.Expiry("FRONT", 100 * Prices.ONE))));
        idleMarket.completeCommand(createProductMark("NEXT", "93"));

        idleMarket.completeCommand(createListing("NEW", 0));

        idleMarket.assertMarks("100", "93", "93", "93");
    }
}
