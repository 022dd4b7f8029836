package io.tidemark.ledger.funds;

import static io.tidemark.ledger.marks.MarkFixture.createMark;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.marks.MarkFixture;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** FRONT is the lead. M holds 1 lot of it, and the first day is settled. */
class UnconfirmedGainsTest {
    private final MarkFixture market = new MarkFixture(100_000, 0, 0);

    UnconfirmedGainsTest() {
        buyLots("FRONT", 1, "100");
        buyLots("BACK", 1, "100");
        market.completeCommand(Command.Settle.createAtMarks());
    }

    @Test
    void markOfOneContractConfirmsNoGainOfAnother() {
        buyLots("BACK", 9, "100");
        reverseFall("BACK");
        // The lead is idle, so the fall also counts for the lot of FRONT.
        assertWithheld("1100");

        market.completeCommand(createMark("FRONT", "100"));
        assertWithheld("1000");

        market.completeCommand(createMark("BACK", "100"));
        assertWithheld("0");
    }

    @Test
    void markThatPrecedesAReversalDoesNotConfirmIt() {
        buyLots("BACK", 9, "100");
        market.completeCommand(createMark("BACK", "100"));
        reverseFall("BACK");

        market.completeCommand(createMark("FRONT", "100"));
        assertWithheld("1000");

        market.completeCommand(createMark("BACK", "100"));
        assertWithheld("0");
    }

    @Test
    void markThatConfirmedNothingDoesNotConfirmALaterClose() {
        buyLots("BACK", 9, "100");
        market.completeCommand(createMark("FRONT", "100"));
        market.openLots("BACK", 1_000, "90");
        market.executeTrade("L", "M", "BACK", Effect.CLOSE, 10, "100");

        market.openLots("NEXT", 100, "101");

        // The lead is idle, so the fall also counts for the lot of FRONT.
        assertWithheld("1100");
    }

    @Test
    void markOfTheTradedMonthLeavesOnlyTheIdleLeadUnconfirmed() {
        buyLots("BACK", 9, "100");
        reverseFall("BACK");

        market.completeCommand(createMark("BACK", "100"));

        // The lead is idle, so the fall also counts for the lot of FRONT.
        assertWithheld("100");
    }

    @Test
    void markOfOneContractLeavesAnothersPurchaseAtItsLow() {
        market.completeCommand(createMark("BACK", "100"));
        market.openLots("FRONT", 500, "107");
        buyLots("BACK", 10, "107");
        market.completeCommand(createMark("FRONT", "107"));
        market.completeCommand(createMark("FRONT", "107"));

        // The 10 new lots lose 700 at the low of BACK, and the lot of FRONT has a confirmed gain of 70.
        assertWithheld("630");

        market.completeCommand(createMark("BACK", "107"));
        // The two carried lots have gained 140, which is no cash yet.
        assertWithheld("0");
    }

    @Test
    void marksInTurnConfirmAlsoAfterAnOlderMarkOfTheSecondContract() {
        market.completeCommand(createMark("FRONT", "90"));
        market.completeCommand(createMark("BACK", "90"));
        market.completeCommand(createMark("BACK", "90"));

        market.completeCommand(createMark("FRONT", "100"));
        market.completeCommand(createMark("BACK", "100"));

        assertWithheld("0");
    }

    @Test
    void settlementConfirmsAFillThatArrivesAfterAnotherEnginesPrices() {
        int shardGroup = market.cluster.layout.getShardGroup(0);
        market.executeTrade("L", "M", "BACK", Effect.CLOSE, 1, "100");
        market.exchange.sendCommand(Command.Settle.createAtMarks());
        // Both engines answer the probe. Shard 1 then holds back the close.
        market.cluster.runStep();
        market.cluster.cutChannel(shardGroup, market.cluster.layout.getShardGroup(1));
        market.cluster.runStep();
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(1), shardGroup);
        buyLots("BACK", 1, "96");
        market.cluster.healChannels();
        market.cluster.cutChannel(market.cluster.layout.getEngineGroup(1), shardGroup);
        market.cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        market.healChannels();

        assertThat(market.exchange.getFunds("M").cash()).isEqualTo(Money.parse("20040"));
        assertWithheld("0");
    }

    @Test
    void withdrawalValuesAThinContractAtTheWorseOfItsMarkAndItsImpliedPrice() {
        market.openLots("BACK", 100, "110");
        buyLots("BACK", 9, "110");
        market.assertMarks("100", "100", "110");
        assertWithheld("900");

        market.completeCommand(createMark("BACK", "110"));
        assertWithheld("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FRONT", "BACK"})
    void fallThatASkippedShardMissedStaysUnconfirmed(String heldContract) {
        buyLots(heldContract, 9, "100");
        market.openLots("FRONT", 1_000, "100");
        skipShards();
        reverseFall("FRONT");

        market.healChannels();

        // The idle lot of the other month follows the lead too.
        assertWithheld("1100");
        market.completeCommand(MarkFixture.createProductMark("FRONT", "100"));
        assertWithheld("0");
    }

    @Test
    void closeAfterAFallThatASkippedShardMissedStaysUnconfirmed() {
        buyLots("BACK", 9, "100");
        market.openLots("FRONT", 1_000, "100");
        market.executeTrade("L", "M", "BACK", Effect.CLOSE, 3, "100");
        market.cluster.runFor(Duration.ofSeconds(2));
        skipShards();
        reverseFall("FRONT");
        market.executeTrade("L", "M", "BACK", Effect.CLOSE, 7, "100");

        market.healChannels();

        // All 11 lots count at 90, without the sales.
        assertWithheld("1100");
    }

    @Test
    void fallAfterAMarkThatASkippedShardMissedStaysUnconfirmed() {
        market.openLots("FRONT", 1_000, "100");
        skipShards();
        market.openLots("FRONT", 1_000, "80");
        market.exchange.executeCommand(MarkFixture.createProductMark("FRONT", "100"));
        reverseFall("FRONT");

        market.healChannels();

        assertWithheld("200");
    }

    @Test
    void lastingFallThatASkippedShardMissedWithholdsNothing() {
        market.openLots("FRONT", 1_000, "100");
        skipShards();
        market.openLots("FRONT", 1_000, "90");

        market.healChannels();

        assertWithheld("0");
    }

    @Test
    void fallAndReversalInOneBacklogStayUnconfirmed() {
        market.openLots("FRONT", 1_000, "100");

        reverseFallInOneBacklog();

        assertWithheld("200");
    }

    @Test
    void markThatASkippedShardMissedConfirmsNoLaterClose() {
        buyLots("FRONT", 9, "100");
        skipShards();
        market.exchange.executeCommand(MarkFixture.createProductMark("FRONT", "90"));
        market.executeTrade("L", "M", "FRONT", Effect.CLOSE, 10, "100");

        market.healChannels();

        assertWithheld("1000");
    }

    @Test
    void missedFallAddsToTheGainOfALaterFill() {
        market.openLots("FRONT", 1_000, "100");
        skipShards();
        reverseFall("FRONT");
        buyLots("FRONT", 1, "80");

        market.healChannels();

        // The carried lots count at the lows of 80 and 90.
        assertWithheld("300");
    }

    @Test
    void reversalBetweenTwoPassesCountsTheLongLotsOfASpreadAtTheFall() {
        market.executeTrade("L", "M", "BACK", Effect.OPEN, 2, "100");
        market.openLots("FRONT", 1_000, "100");

        reverseFallInOneBacklog();

        // Each net long lot also offsets 10 less of the short lots' margin at 90.
        assertWithheld("210");
    }

    @Test
    void closeBelowAMissedFallDoesNotOffsetTheGainOfALaterClose() {
        buyLots("FRONT", 1, "100");
        market.openLots("FRONT", 1_000, "100");
        skipShards();
        market.executeTrade("L", "M", "FRONT", Effect.CLOSE, 1, "80");
        reverseFall("FRONT");
        market.executeTrade("L", "M", "FRONT", Effect.CLOSE, 1, "100");

        market.healChannels();

        // The second lot of FRONT and the lot of BACK count at their lows of 80 and 90.
        assertWithheld("300");
    }

    @Test
    void reversalBetweenTwoPassesCountsAllLongLotsOfAPartialHedgeAtTheFall() {
        buyLots("FRONT", 2, "100");
        market.executeTrade("L", "M", "BACK", Effect.OPEN, 2, "100");
        market.openLots("FRONT", 1_000, "100");
        market.cluster.runFor(Duration.ofSeconds(2));

        reverseFallInOneBacklog();

        // Each net long lot also offsets 10 less of the short lots' margin at 90.
        assertWithheld("430");
    }

    @Test
    void hedgeAfterAReversalInOneBacklogConfirmsNoGain() {
        market.openLots("FRONT", 1_000, "100");
        cutFeeds();
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendTrade("C", "L", "FRONT", 1_000, "100");
        sendTrade("L", "M", "NEXT", 2, "100");

        market.healChannels();

        // Each net long lot also offsets 10 less of the short lots' margin at 90.
        assertWithheld("220");
    }

    @Test
    void reversalOfOneLegOfASpreadStaysUnconfirmed() {
        market.executeTrade("L", "M", "BACK", Effect.OPEN, 2, "100");
        buyLots("NEXT", 1, "100");
        market.executeTrade("L", "M", "FRONT", Effect.CLOSE, 1, "100");
        market.openLots("FRONT", 1_000, "100");
        market.cluster.runFor(Duration.ofSeconds(2));
        cutFeeds();
        sendTrade("C", "L", "NEXT", 1_000, "90");
        sendTrade("C", "L", "NEXT", 1_000, "100");

        market.healChannels();

        // The lead is idle, so one long lot of each month counts at 90.
        // Each net long lot also offsets 10 less of the short lots' margin at 90.
        assertWithheld("310");
    }

    @Test
    void riseAndReversalInOneBacklogWithholdNothingFromAPurchaseAtTheMark() {
        market.openLots("FRONT", 1_000, "100");
        cutFeeds();
        sendTrade("M", "L", "FRONT", 2, "100");
        sendTrade("C", "L", "FRONT", 1_000, "110");
        sendTrade("C", "L", "FRONT", 1_000, "100");

        market.healChannels();

        assertWithheld("0");
    }

    @Test
    void closeAboveAFallInOneBacklogStaysUnconfirmed() {
        buyLots("NEXT", 1, "100");
        market.openLots("FRONT", 1_000, "100");
        cutFeeds();
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendClose("NEXT", "100");

        market.healChannels();

        assertWithheld("100");
    }

    /** In one of the phases, the response to a probe lies between the close and the reversal. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900})
    void closeBetweenAFallAndItsReversalStaysUnconfirmed(int phaseMs) {
        buyLots("NEXT", 1, "100");
        market.openLots("FRONT", 1_000, "100");
        market.cluster.runFor(Duration.ofMillis(phaseMs));
        cutFeeds();
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendClose("NEXT", "100");
        sendTrade("C", "L", "FRONT", 1_000, "100");

        market.healChannels();

        assertWithheld("300");
    }

    @Test
    void closeAtAFallInOneBacklogWithholdsNothing() {
        buyLots("NEXT", 1, "100");
        market.openLots("FRONT", 1_000, "100");
        cutFeeds();
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendClose("NEXT", "90");

        market.healChannels();

        assertWithheld("0");
    }

    @ParameterizedTest
    @CsvSource({"100,100", "90,0"})
    void markConfirmsNoLaterCloseInTheSameBacklog(String closePrice, String expected) {
        buyLots("NEXT", 1, "100");
        cutFeeds();
        market.exchange.sendCommand(MarkFixture.createProductMark("FRONT", "90"));
        market.cluster.runFor(Duration.ofMillis(50));
        sendClose("NEXT", closePrice);

        market.healChannels();

        assertWithheld(expected);
    }

    /** In some of the phases, the backlog of FRONT's engine starts with the response to a probe. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900})
    void closeOnAnotherEngineAfterAReversalInABacklogStaysUnconfirmed(int phaseMs) {
        buyLots("BACK", 1, "100");
        market.openLots("FRONT", 1_000, "100");
        market.cluster.runFor(Duration.ofMillis(phaseMs));
        cutFeeds();
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendTrade("C", "L", "FRONT", 1_000, "100");
        sendClose("BACK", "100");

        market.healChannels();

        assertWithheld("300");
    }

    @Test
    void earlierClosesOfAContinuousTraderCountUntilAConfirmation() {
        buyLots("NEXT", 60, "100");
        market.openLots("FRONT", 1_000, "100");
        for (int close = 0; close < 60; close++) {
            sendClose("NEXT", "100");
        }

        reverseFallInOneBacklog();

        assertWithheld("6200");
        market.completeCommand(new Command.ConfirmMarks("P"));
        assertWithheld("0");
    }

    @Test
    void fallAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed() {
        reverseFallAfterAnUnreportedFill(Duration.ofSeconds(2));

        assertWithheld("1200");
    }

    @Test
    void fallRightAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed() {
        reverseFallAfterAnUnreportedFill(Duration.ZERO);

        assertWithheld("1200");
    }

    @Test
    void smallFallRightAfterAFillThatAQuietEngineCouldNotReportStaysUnconfirmed() {
        GroupLayout layout = market.cluster.layout;
        market.openLots("FRONT", 1_000, "100");
        layout.listGroups(Role.LEDGER).forEach(group -> market.cluster.cutChannel(layout.getEngineGroup(1), group));
        sendTrade("M", "L", "BACK", 10, "100");
        sendTrade("C", "L", "FRONT", 1_000, "98");
        sendTrade("C", "L", "FRONT", 1_000, "100");
        market.cluster.runFor(Duration.ofSeconds(3));

        market.healChannels();

        // Each of the 12 lots has gained 20 since the fall.
        assertWithheld("240");
    }

    @Test
    void markFromAStaleFeedConfirmsNoLaterCloseOnAnotherEngine() {
        closeAfterAnUnreportedMark(Duration.ofSeconds(3));

        assertWithheld("100");
    }

    @Test
    void brieflyDelayedMarkConfirmsNoLaterCloseOnAnotherEngine() {
        closeAfterAnUnreportedMark(Duration.ofMillis(100));

        assertWithheld("100");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900})
    void brieflyDelayedFallPrecedesALaterCloseOnAnotherEngine(int phaseMs) {
        market.openLots("FRONT", 1_000, "100");
        market.cluster.runFor(Duration.ofMillis(phaseMs));
        cutFeeds();
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendClose("BACK", "100");

        market.healChannels();

        assertWithheld("100");
    }

    @ParameterizedTest
    @ValueSource(longs = {-5_000_000, 5_000_000})
    void brieflyDelayedMarkConfirmsNoLaterCloseDespiteClockSkew(long skewUs) {
        market.cluster.shiftWallClock(market.cluster.layout.getEngineGroup(0), skewUs);
        market.openLots("FRONT", 1_000, "100");

        closeAfterAnUnreportedMark(Duration.ofMillis(100));

        assertWithheld("100");
    }

    @Test
    void brieflyDelayedMarkConfirmsNoLaterCloseAfterAClockJump() {
        GroupLayout layout = market.cluster.layout;
        market.openLots("FRONT", 1_000, "100");
        market.cluster.shiftWallClock(layout.getEngineGroup(0), /* skewUs= */ 5_000_000);
        // Otherwise the stamp of the close follows that of the mark, and shows the jump to the shard.
        market.cluster.cutChannel(layout.getEngineGroup(0), layout.getEngineGroup(1));

        closeAfterAnUnreportedMark(Duration.ofMillis(100));

        assertWithheld("100");
    }

    @Test
    void brieflyDelayedMarkOfOneContractConfirmsNoGainOfALaterCloseOfAnother() {
        reverseFall("BACK");
        cutFeeds();
        market.exchange.sendCommand(createMark("FRONT", "100"));
        market.cluster.runFor(Duration.ofMillis(100));
        sendClose("BACK", "100");

        market.healChannels();

        assertWithheld("100");
    }

    @Test
    void brieflyDelayedMarkConfirmsNoLaterReversalOnAnotherEngine() {
        cutFeeds();
        market.exchange.sendCommand(MarkFixture.createProductMark("FRONT", "100"));
        market.cluster.runFor(Duration.ofMillis(50));
        sendTrade("C", "L", "BACK", 1_000, "90");
        sendTrade("C", "L", "BACK", 1_000, "100");

        market.healChannels();

        // The lead is idle, so the fall also counts for the lot of FRONT.
        assertWithheld("200");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700, 800, 900})
    void purchaseOnAnotherEngineAfterAReversalCountsAtTheFall(int phaseMs) {
        market.cluster.runFor(Duration.ofMillis(phaseMs));
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendTrade("C", "L", "FRONT", 1_000, "100");

        buyLots("BACK", 10, "100");

        assertWithheld("1200");
    }

    @Test
    void closeOnAnotherEngineRightBeforeAFallCountsAtTheFall() {
        sendClose("BACK", "100");

        sendTrade("C", "L", "FRONT", 1_000, "90");

        assertWithheld("100");
    }

    private void reverseFallAfterAnUnreportedFill(Duration delay) {
        GroupLayout layout = market.cluster.layout;
        market.openLots("FRONT", 1_000, "100");
        layout.listGroups(Role.LEDGER).forEach(group -> market.cluster.cutChannel(layout.getEngineGroup(1), group));
        sendTrade("M", "L", "BACK", 10, "100");
        market.cluster.runFor(delay);
        sendTrade("C", "L", "FRONT", 1_000, "90");
        sendTrade("C", "L", "FRONT", 1_000, "100");
        market.healChannels();
    }

    private void closeAfterAnUnreportedMark(Duration delay) {
        cutFeeds();
        market.exchange.sendCommand(MarkFixture.createProductMark("FRONT", "90"));
        market.cluster.runFor(delay);
        sendClose("BACK", "100");
        market.healChannels();
    }

    private void sendClose(String contract, String price) {
        market.exchange.sendOrder("L", contract, Side.BUY, Effect.OPEN, 1, price);
        market.exchange.sendOrder("M", contract, Side.SELL, Effect.CLOSE, 1, price);
        market.cluster.runFor(Duration.ofMillis(150));
    }

    private void reverseFallInOneBacklog() {
        cutFeeds();
        for (String price : List.of("90", "100")) {
            sendTrade("C", "L", "FRONT", 1_000, price);
        }
        market.healChannels();
    }

    /** Runs for less time than an engine needs to find a shard unresponsive. */
    private void sendTrade(String buyer, String seller, String contract, long quantity, String price) {
        market.exchange.sendOrder(seller, contract, Side.SELL, Effect.OPEN, quantity, price);
        market.exchange.sendOrder(buyer, contract, Side.BUY, Effect.OPEN, quantity, price);
        market.cluster.runFor(Duration.ofMillis(200));
    }

    /** Cuts the channels from FRONT's engine to the shards until that engine finds them unresponsive. */
    private void skipShards() {
        cutFeeds();
        market.openLots("FRONT", 1, "100");
        market.cluster.runFor(Duration.ofSeconds(1));
    }

    private void cutFeeds() {
        GroupLayout layout = market.cluster.layout;
        layout.listGroups(Role.LEDGER).forEach(group -> market.cluster.cutChannel(layout.getEngineGroup(0), group));
    }

    private void reverseFall(String contract) {
        market.openLots(contract, 1_000, "90");
        market.openLots(contract, 1_000, "100");
    }

    private void buyLots(String contract, long quantity, String price) {
        market.executeTrade("M", "L", contract, Effect.OPEN, quantity, price);
    }

    /** Checks the part of M's recorded equity that a withdrawal does not count. */
    private void assertWithheld(String expected) {
        market.cluster.restoreSecondReplicas();
        LedgerFunds funds = market.exchange.getFunds("M");
        assertThat(funds.recordedEquity() - funds.withdrawableEquity()).isEqualTo(Money.parse(expected));
    }
}
