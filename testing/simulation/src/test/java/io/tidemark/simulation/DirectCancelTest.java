package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cancels that an engine makes without the order's gateway. */
class DirectCancelTest extends ScriptedTest {

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "power", "isolation"})
    void lostGatewayLosesOnlyItsCancelOnDisconnectOrdersWithinOneSecond(String fault) {
        SimulatedRequest.NewOrder lastingOrder = createBuy(0, 1, "90");
        assertSucceeds(lastingOrder);
        exchange.replaceClientId(0);
        SimulatedRequest.NewOrder earlierQuote = createBuy(0, 1, "91");
        assertSucceeds(earlierQuote);
        exchange.enableCancelOnDisconnect(1);
        SimulatedRequest.NewOrder otherGatewayQuote = createBuy(1, 1, "90");
        assertSucceeds(otherGatewayQuote);
        SimulatedRequest.NewOrder quote = placeQuote();

        exchange.getCluster().getGroupNodes(0).forEach(node -> injectFault(node, fault));
        runForMs(1000);

        assertResponse(createSell(COUNTERPARTY, 1, "100"), Reason.NONE);
        healFaults();
        assertThat(describeEvents(quote)).containsExactly("accepted 2", "cancelled 2 disconnected");
        assertThat(describeEvents(earlierQuote)).containsExactly("accepted 1", "cancelled 1 disconnected");
        assertThat(describeEvents(lastingOrder)).containsExactly("accepted 1");
        assertThat(describeEvents(otherGatewayQuote)).containsExactly("accepted 1");
        SimulatedRequest.NewOrder laterQuote = createBuy(0, 1, "99");
        assertSucceeds(laterQuote);
        assertThat(describeEvents(laterQuote)).containsExactly("accepted 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "power", "isolation"})
    void electionCancelsNothing(String fault) {
        SimulatedRequest.NewOrder quote = placeQuote();

        injectFault(exchange.getCluster().findLeader(0).orElseThrow(), fault);
        injectFault(exchange.getCluster().findLeader(getEngineGroup(0)).orElseThrow(), fault);
        runForMs(15_000);

        assertThat(describeEvents(quote)).containsExactly("accepted 2");
    }

    @Test
    void electionThatOutlastsTheTimeoutCancelsNothing() {
        SimulatedRequest.NewOrder quote = placeQuote();
        SimulatedNode<?> leader = exchange.getCluster().findLeader(0).orElseThrow();
        SimulatedNode<?> follower = exchange.getCluster().getNodes().get((leader.getId() + 1) % 3);

        leader.crashProcess();
        follower.pauseProcess();
        runForMs(1800);
        follower.resumeProcess();
        runForMs(15_000);

        assertThat(describeEvents(quote)).containsExactly("accepted 2");
    }

    /** A link that heals delivers what TCP has retained, although the sender no longer runs. */
    @ParameterizedTest
    @CsvSource({"100, 250", "100, 500", "100, 780", "5000, 250", "5000, 440", "5000, 780"})
    void packetsThatAHealedLinkDeliversDoNotDelayTheCancel(int cutBeforePauseMs, int cutAfterPauseMs) {
        placeQuote();
        int engineLeader = exchange.getCluster()
                .findLeader(getEngineGroup(0))
                .orElseThrow()
                .getId();
        int gatewayLeader = exchange.getCluster().findLeader(0).orElseThrow().getId();
        exchange.getCluster().getNetwork().blockLink(gatewayLeader, engineLeader);
        exchange.sendRequest(createBuy(0, 1, "90"));
        runForMs(cutBeforePauseMs);

        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::pauseProcess);
        runForMs(cutAfterPauseMs);
        exchange.getCluster().getNetwork().healPartitions();
        runForMs(1000 - cutAfterPauseMs);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    void gatewayBehindSlowLinksIsNotLost(int delayMs) {
        SimulatedRequest.NewOrder quote = placeQuote();

        for (SimulatedNode<?> gateway : exchange.getCluster().getGroupNodes(0)) {
            for (SimulatedNode<?> engine : exchange.getCluster().getGroupNodes(getEngineGroup(0))) {
                exchange.getCluster().getNetwork().setLinkDelay(gateway.getId(), engine.getId(), delayMs * 1_000_000L);
                runForMs(1000);
                exchange.getCluster().getNetwork().setLinkDelay(engine.getId(), gateway.getId(), delayMs * 1_000_000L);
                runForMs(1000);
            }
        }

        assertThat(describeEvents(quote)).containsExactly("accepted 2");
    }

    @Test
    void lostMajorityCancelsWithinThreeAndAHalfSeconds() {
        placeQuote();

        exchange.getCluster().getGroupNodes(0).subList(0, 2).forEach(SimulatedNode::losePower);
        runForMs(3500);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    @Test
    void cancelsOfManyOrdersDoNotWaitForTheLostGateway() {
        int orderCount = 9000;
        assertSucceeds(createCommand(new Command.SetPositionLimit(Scope.MEMBER, "M1", "P", 2L * orderCount)));
        exchange.enableCancelOnDisconnect(0);
        for (int index = 0; index < orderCount; index++) {
            exchange.sendRequest(createBuy(COUNTERPARTY_ON_GATEWAY_0, 1, "50"));
        }
        exchange.waitUntilQuiescent();
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(orderCount);

        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::losePower);
        runForMs(1000);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    @Test
    void pausedEngineCancelsNothing() {
        SimulatedRequest.NewOrder quote = placeQuote();

        exchange.getCluster().getGroupNodes(getEngineGroup(0)).forEach(SimulatedNode::pauseProcess);
        runForMs(5000);
        healFaults();
        runForMs(2000);

        assertThat(describeEvents(quote)).containsExactly("accepted 2");
    }

    @Test
    void quoteInTheChannelOfALostGatewayNeverTrades() {
        placeQuote();
        assertSucceeds(createSell(COUNTERPARTY, 1, "101"));
        exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
        SimulatedRequest.NewOrder delayedQuote = createBuy(0, 1, "101");
        exchange.sendRequest(delayedQuote);

        runForMs(1000);
        healFaults();

        assertThat(describeEvents(delayedQuote)).last().asString().endsWith("1 disconnected");
    }

    @Test
    void cancelAllOfAMemberNeedsNeitherItsGatewayNorAShard() {
        List<SimulatedRequest.NewOrder> orders = List.of(createBuy(0, 1, "100"), createBuy(1, 1, "100"));
        SimulatedRequest.NewOrder otherMemberOrder = createBuy(COUNTERPARTY_ON_GATEWAY_0, 1, "90");
        assertSucceeds(orders.get(0), orders.get(1), otherMemberOrder);
        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::pauseProcess);
        exchange.getCluster().getGroupNodes(getMemberShardGroup()).forEach(SimulatedNode::pauseProcess);

        cancelAll(null);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isOne();
        assertThat(exchange.getEngine(0).listAwaitedGateways("M0", null)).containsExactly(0);
        healFaults();
        orders.forEach(order ->
                assertThat(describeEvents(order)).containsExactly("accepted 1", "cancelled 1 cancel_requested"));
        assertThat(describeEvents(otherMemberOrder)).containsExactly("accepted 1");
        assertThat(exchange.getEngine(0).listAwaitedGateways("M0", null)).isEmpty();
        assertWithdrawable("1000");
    }

    @Test
    void cancelAllOfAnAccountCoversOrdersInTheChannelAndNoLaterOnes() {
        SimulatedRequest.NewOrder otherAccountOrder = createBuy(1, 1, "90");
        assertSucceeds(otherAccountOrder, createSell(COUNTERPARTY, 1, "100"));
        exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
        SimulatedRequest.NewOrder beforeFirstNotice = createBuy(0, 1, "100");
        exchange.sendRequest(beforeFirstNotice);
        runForMs(20);
        cancelAll("A0");
        SimulatedRequest.NewOrder behindFirstAcknowledgement = createBuy(0, 1, "100");
        exchange.sendRequest(behindFirstAcknowledgement);
        runForMs(20);

        cancelAll("A0");
        healFaults();

        assertThat(describeEvents(beforeFirstNotice)).last().asString().endsWith("1 cancel_requested");
        assertThat(describeEvents(behindFirstAcknowledgement)).last().asString().endsWith("1 cancel_requested");
        assertThat(describeEvents(otherAccountOrder)).containsExactly("accepted 1");
        SimulatedRequest.NewOrder laterOrder = createBuy(0, 1, "100");
        assertSucceeds(laterOrder);
        assertThat(describeEvents(laterOrder)).containsExactly("accepted 1", "filled 1");
    }

    @Test
    void cancelAllRejectsAnOrderThatWaitsForCredit() {
        exchange.getCluster().getGroupNodes(getMemberShardGroup()).forEach(SimulatedNode::pauseProcess);
        Call call = exchange.sendRequest(createBuy(0, 9, "100"));
        runForMs(5);

        cancelAll("A0");

        assertThat(call.isAnswered()).isTrue();
        assertThat(call.getReason()).isEqualTo(Reason.CANCEL_REQUESTED);
    }

    private SimulatedRequest.NewOrder placeQuote() {
        exchange.enableCancelOnDisconnect(0);
        SimulatedRequest.NewOrder quote = createBuy(0, 2, "100");
        assertSucceeds(quote);
        return quote;
    }

    private void cancelAll(@Nullable String account) {
        var isConfirmed = new AtomicBoolean();
        exchange.sendCancelAll(0, "M0", account, () -> isConfirmed.set(true));
        runForMs(10);
        assertThat(isConfirmed).isTrue();
    }

    private void injectFault(SimulatedNode<?> node, String fault) {
        switch (fault) {
            case "crash" -> node.crashProcess();
            case "pause" -> node.pauseProcess();
            case "power" -> node.losePower();
            default -> exchange.getCluster().getNetwork().isolateNode(node.getId());
        }
    }
}
