package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** FRONT falls to 80 during a partition. M cannot fund 100 lots of BACK at 100 and their loss against that mark. */
class StaleGatewayMarkTest {
    private static final int GATEWAY = 0;
    private static final Duration CORRECTION_CYCLE = Duration.ofSeconds(2);

    private final MarkFixture market = new MarkFixture(5_000, 0, 0);
    private final TestCluster cluster = market.cluster;
    private final int leadEngine = cluster.layout.getEngineGroup(0);
    private final int backEngine = cluster.layout.getEngineGroup(1);

    @Test
    void partitionOfTwoEnginesStopsOnlyTheContractsThatTheOwnerCannotPoll() {
        partitionGroups(leadEngine, backEngine);
        partitionGroups(cluster.layout.getShardGroup(0), backEngine);
        market.openLots("FRONT", 500, "80");
        market.assertMarks("80", "80", "80");
        cluster.runFor(CORRECTION_CYCLE);

        market.exchange.executeCommand(MarkFixture.createProductMark("FRONT", "90"));

        market.assertMarks("90", "90", "90");
        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");
        market.openLots("FRONT", 1, "90");
    }

    @Test
    void productTradesAgainOnceAnOperatorHasReplacedItsStoppedLead() {
        market.completeCommand(new Command.SetLead("BACK"));
        cluster.isolateGroup(backEngine);
        cluster.runFor(CORRECTION_CYCLE);
        long orderId = market.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 1, "90");
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(market.exchange.getStatus(orderId)).isEqualTo("rejected engine_unavailable");

        market.exchange.executeCommand(new Command.SetLead("FRONT"));

        market.openLots("FRONT", 20, "95");
        assertThat(cluster.getGateway(GATEWAY).getView().getMark(2)).isEqualTo(Prices.parse("95"));
    }

    @Test
    void gatewayTakesNoOrderForAnEngineWhoseMarksItMayLack() {
        partitionGroups(GATEWAY, backEngine);
        market.openLots("FRONT", 500, "90");
        cluster.runFor(CORRECTION_CYCLE);
        market.openLots("FRONT", 500, "80");
        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");

        // The acknowledgements arrive, and the marks do not yet.
        cluster.healChannels();
        cluster.cutChannel(backEngine, GATEWAY);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");

        market.healChannels();
        assertThat(buyBack()).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void returningEngineConfirmsNoMarkBeforeItHasTheLeadsTrades() {
        cluster.isolateGroup(backEngine);
        market.openLots("FRONT", 1, "100");
        cluster.runFor(CORRECTION_CYCLE);
        market.openLots("FRONT", 500, "80");

        List<Long> orderIds = new ArrayList<>();
        for (int step = 0; step < 12; step++) {
            // The link to the gateway recovers first.
            cluster.healChannels();
            if (step < 8) {
                IntStream.range(1, cluster.layout.getGroupCount())
                        .forEach(group -> cluster.cutChannel(group, backEngine));
            }
            orderIds.add(sendBuy());
            cluster.runStep();
        }
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(orderIds)
                .map(market.exchange::getStatus)
                .isSubsetOf("rejected engine_unavailable", "rejected insufficient_funds");
        assertThat(buyBack()).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void returningEngineTakesNoOrderWhileTheOwnerIsStopped() {
        cluster.isolateGroup(backEngine);
        market.openLots("FRONT", 1, "100");
        cluster.runFor(CORRECTION_CYCLE);
        market.openLots("FRONT", 500, "80");

        cluster.healChannels();
        cluster.isolateGroup(leadEngine);
        cluster.runFor(CORRECTION_CYCLE);

        assertThat(cluster.getGateway(GATEWAY).getView().getMark(2)).isEqualTo(Prices.parse("80"));
        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningGatewayDecidesItsFirstOrderAtTheCurrentMark(boolean hasNewLeader) {
        cluster.cutChannel(backEngine, GATEWAY);
        cluster.cutChannel(leadEngine, GATEWAY);
        market.exchange.setMark("BACK", "80");

        if (hasNewLeader) {
            cluster.changeLeader(GATEWAY);
        } else {
            cluster.pauseFor(CORRECTION_CYCLE);
        }
        long orderId = sendBuy();
        cluster.runFor(Duration.ofMillis(50));
        market.healChannels();

        assertThat(market.exchange.getStatus(orderId))
                .isIn("rejected insufficient_funds", "rejected engine_unavailable");
        assertThat(buyBack()).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void ordersWaitForTheMarksAfterAnOutageOfTheGateway() {
        cluster.pauseFor(CORRECTION_CYCLE);

        assertThat(buyBack()).isEqualTo("accepted");
    }

    @Test
    void ordersWaitForTheMarksAfterAnOutageOfTheGatewayWhileAnotherEngineIsStopped() {
        cluster.isolateGroup(backEngine);
        cluster.runFor(CORRECTION_CYCLE);
        cluster.pauseFor(CORRECTION_CYCLE);

        long orderId = market.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 100, "100");
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(market.exchange.getStatus(orderId)).isEqualTo("accepted");
    }

    @Test
    void gatewayKeepsTheLastMarksOfAnOwnerThatHasStopped() {
        partitionGroups(leadEngine, backEngine);
        market.openLots("FRONT", 500, "80");
        cluster.isolateGroup(leadEngine);

        cluster.runFor(CORRECTION_CYCLE.multipliedBy(2));

        assertThat(cluster.getGateway(GATEWAY).getView().getMark(2)).isEqualTo(Prices.parse("80"));
    }

    @Test
    void gatewayTakesNoOrderForAnEngineThatReachesNeitherItsPeerNorAShard() {
        partitionGroups(leadEngine, backEngine);
        cluster.layout.listGroups(Role.LEDGER).forEach(shard -> partitionGroups(shard, backEngine));
        market.openLots("FRONT", 500, "80");

        for (int cycle = 0; cycle < 3; cycle++) {
            cluster.runFor(CORRECTION_CYCLE.minus(TestExchange.QUIESCENCE_DELAY));
            assertThat(buyBack()).isEqualTo("rejected engine_unavailable");
        }

        market.healChannels();
        assertThat(buyBack()).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void gatewayTakesNoOrderForAnEngineThatOnlyHearsItsPeerAndTheShards() {
        cutChannelsFromBackEngine();
        cluster.runFor(Duration.ofSeconds(1));
        market.openLots("FRONT", 500, "80");

        cluster.runFor(CORRECTION_CYCLE.multipliedBy(2));

        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 500, 900, 1_300, 1_700, 2_100, 5_000})
    void skippedEngineThatThenLosesTheShardsTakesNoOrderAtAMarkOfTwoSeconds(int skippedMs) {
        cluster.cutChannel(backEngine, leadEngine);
        market.openLots("FRONT", 500, "100");
        cluster.runFor(CORRECTION_CYCLE);
        market.openLots("FRONT", 500, "100");
        cluster.runFor(Duration.ofMillis(skippedMs));
        assertThat(market.exchange.getStatus(sendSmallOrder())).isEqualTo("rejected engine_unavailable");
        cluster.layout.listGroups(Role.LEDGER).forEach(shard -> partitionGroups(shard, backEngine));
        market.exchange.sendOrder("L", "FRONT", Side.SELL, Effect.OPEN, 500, "80");
        market.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 500, "80");

        cluster.runFor(CORRECTION_CYCLE.plusMillis(10));

        assertThat(buyBack()).startsWith("rejected");
        market.healChannels();
        assertThat(market.exchange.getStatus(sendSmallOrder())).isEqualTo("accepted");
    }

    @Test
    void engineThatOnlyHearsItsPeerAndTheShardsTakesNoOrderAtAMarkOfTwoSeconds() {
        cluster.cutChannel(backEngine, leadEngine);
        market.openLots("FRONT", 500, "100");
        cluster.runFor(CORRECTION_CYCLE);
        cluster.layout.listGroups(Role.LEDGER).forEach(shard -> partitionGroups(shard, backEngine));
        market.exchange.sendOrder("L", "FRONT", Side.SELL, Effect.OPEN, 500, "80");
        market.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 500, "80");

        cluster.runFor(CORRECTION_CYCLE.plusMillis(10));

        assertThat(buyBack()).startsWith("rejected");
    }

    @Test
    void stoppedGroupIsSentNeitherPollsNorPriceSets() {
        market.completeCommand(new Command.SetMarkVolume("P", 1));
        cluster.isolateGroup(backEngine);
        cluster.isolateGroup(cluster.layout.getShardGroup(1));
        market.exchange.setMark("FRONT", "100");
        cluster.runFor(CORRECTION_CYCLE);
        List<Long> previousCounts = listCountsSentToStoppedGroups();

        for (int price = 101; price < 106; price++) {
            market.exchange.sendOrder("M", "FRONT", Side.BUY, Effect.OPEN, 1, Integer.toString(price));
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.getGateway(GATEWAY).getView().getMark(0)).isEqualTo(Prices.parse("105"));
        assertThat(listCountsSentToStoppedGroups()).isEqualTo(previousCounts);
    }

    @Test
    void engineTakesOrdersThroughoutTheOutageOfAllShards() {
        cluster.layout.listGroups(Role.LEDGER).forEach(shard -> cluster.cutChannel(backEngine, shard));

        for (int order = 0; order < 40; order++) {
            long orderId = market.exchange.sendOrder("C", "BACK", Side.BUY, Effect.OPEN, 1, "100");
            cluster.runFor(Duration.ofMillis(100));
            assertThat(market.exchange.getStatus(orderId)).isEqualTo("accepted");
        }
    }

    /** The offset varies the phase of the polls and probes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 90, 250, 410, 490})
    void engineTakesOrdersThroughAShortOutageOfTheOwnerAndNoneAfterTwoSeconds(int offsetMs) {
        cluster.runFor(CORRECTION_CYCLE.plusMillis(offsetMs));
        cluster.isolateGroup(leadEngine);

        for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs += 50) {
            String status = market.exchange.getStatus(sendSmallOrder());
            if (elapsedMs <= 1_300) {
                assertThat(status).as("after %d ms", elapsedMs).isEqualTo("accepted");
            } else if (elapsedMs >= 2_000) {
                assertThat(status).as("after %d ms", elapsedMs).isEqualTo("rejected engine_unavailable");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 90, 250, 410, 490})
    void outageOfTheLeadsEngineFor900MillisecondsRefusesNoOrderInAnotherMonth(int offsetMs) {
        market.completeCommand(new Command.SetLead("BACK"));
        cluster.runFor(CORRECTION_CYCLE.plusMillis(offsetMs));
        cluster.isolateGroup(backEngine);

        for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs += 10) {
            if (elapsedMs == 900) {
                cluster.healChannels();
            }
            long orderId = market.exchange.sendOrder("C", "FRONT", Side.BUY, Effect.OPEN, 1, "80");
            cluster.runFor(Duration.ofMillis(10));
            assertThat(market.exchange.getStatus(orderId))
                    .as("after %d ms", elapsedMs)
                    .isEqualTo("accepted");
        }
    }

    @Test
    void expiringContractStaysCurrentUntilTheGatewayLearnsOfTheExpiry() {
        market.exchange.sendCommand(
                new Command.Settle(null, List.of(), null, true, List.of(new Command.Expiry("BACK", 100 * Prices.ONE))));
        // The probe and its responses take two steps. Shard 1 then cannot settle, so the gateway keeps the old day.
        cluster.runStep();
        cluster.cutChannel(leadEngine, cluster.layout.getShardGroup(1));
        cluster.runFor(CORRECTION_CYCLE.multipliedBy(2));

        assertThat(market.exchange.getStatus(sendSmallOrder())).isEqualTo("cancelled expired");
    }

    @Test
    void ownersPollsAgeByTheTimeThatItsChangeOfLeaderOmits() {
        cluster.runFor(CORRECTION_CYCLE);
        partitionGroups(leadEngine, backEngine);
        cluster.changeLeader(leadEngine);
        cluster.changeLeader(GATEWAY);

        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");
    }

    @Test
    void leaderChangesDoNotExtendTheAgeOfTheMarks() {
        partitionGroups(GATEWAY, backEngine);
        market.openLots("FRONT", 500, "80");

        changeGatewayLeaderRepeatedly();

        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");
        market.healChannels();
        assertThat(buyBack()).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void acknowledgedProbesKeepTheMarksCurrentAcrossLeaderChanges() {
        changeGatewayLeaderRepeatedly();

        // A request for the marks would get no response.
        cluster.cutChannel(backEngine, GATEWAY);
        cluster.transferLeadershipAndRestartTimeouts(GATEWAY);

        assertThat(buyBack()).isEqualTo("accepted");
    }

    /** Runs for one correction cycle, in terms that are shorter than the channel's timeout. */
    private void changeGatewayLeaderRepeatedly() {
        int termCount = 5;
        for (int term = 0; term < termCount; term++) {
            cluster.runFor(CORRECTION_CYCLE.dividedBy(termCount));
            cluster.transferLeadershipAndRestartTimeouts(GATEWAY);
        }
    }

    private List<Long> listCountsSentToStoppedGroups() {
        return List.of(
                cluster.getSentCount(leadEngine, backEngine),
                cluster.getSentCount(leadEngine, cluster.layout.getShardGroup(1)));
    }

    private void cutChannelsFromBackEngine() {
        cluster.cutChannel(backEngine, leadEngine);
        cluster.layout.listGroups(Role.LEDGER).forEach(shard -> cluster.cutChannel(backEngine, shard));
        market.openLots("FRONT", 500, "100");
    }

    private long sendBuy() {
        return market.exchange.sendOrder("M", "BACK", Side.BUY, Effect.OPEN, 100, "100");
    }

    private void partitionGroups(int first, int second) {
        cluster.cutChannel(first, second);
        cluster.cutChannel(second, first);
    }

    private long sendSmallOrder() {
        long orderId = market.exchange.sendOrder("M", "BACK", Side.BUY, Effect.OPEN, 1, "80");
        cluster.runFor(Duration.ofMillis(50));
        return orderId;
    }

    private String buyBack() {
        long orderId = sendBuy();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        return market.exchange.getStatus(orderId);
    }
}
