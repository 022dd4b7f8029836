package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;

/** C0 falls to 80 while its engine is cut off from that of C1, and replicas of C0's engine crash. The fall binds C1, or C1 is refused. */
class LostPeerMarkTest extends ScriptedTest {
    private static final int SELLER = FIRST_GROUP_ACCOUNT + 1;
    private static final long CRASH_DELAY_MS = 100;
    private static final long MAX_MARK_AGE_MS = 2_000;

    @Test
    void fallBindsWithinTwoSecondsIfThePeerLosesAllReplicas() {
        openChannelBetweenEngines();

        assertFallBindsAfterCrash(/* followerCount= */ 2);
    }

    @Test
    void fallBindsWithinTwoSecondsIfThePeerLosesTwoReplicas() {
        openChannelBetweenEngines();

        assertFallBindsAfterCrash(/* followerCount= */ 1);
    }

    @Test
    void fallBindsWithinTwoSecondsIfThePeerIsLostBeforeItsFirstMessage() {
        assertFallBindsAfterCrash(/* followerCount= */ 2);
    }

    @Test
    void monthIsRefusedWithinTwoSecondsIfTheLeadsEngineIsLostBeforeItReportsAFall() {
        assertSucceeds(
                createCommand(new Command.SetLead("C1")),
                createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 20, "80"));
        exchange.getCluster().blockGroupLink(getEngineGroup(1), getEngineGroup(0));
        assertResponse(createOrder(SELLER, 1, Side.SELL, Effect.OPEN, 20, "80"), Reason.NONE);
        runForMs(CRASH_DELAY_MS);

        exchange.getCluster().getGroupNodes(getEngineGroup(1)).stream().skip(1).forEach(SimulatedNode::crashProcess);
        runForMs(MAX_MARK_AGE_MS - CRASH_DELAY_MS);

        assertResponse(createBuy(COUNTERPARTY_ON_GATEWAY_0, 1, "100"), Reason.ENGINE_UNAVAILABLE);
    }

    /** Publishes a trade at 100, which moves no mark. */
    private void openChannelBetweenEngines() {
        assertSucceeds(createBuy(COUNTERPARTY, 1, "100"), createSell(0, 1, "100"));
        runForMs(1_000);
    }

    /** Crashes the leader of C0's engine and {@code followerCount} of its followers. */
    private void assertFallBindsAfterCrash(int followerCount) {
        SimulatedCluster<StateMachine> cluster = exchange.getCluster();
        assertSucceeds(createBuy(COUNTERPARTY, 20, "80"));
        SimulatedNode<StateMachine> leader =
                cluster.findLeader(getEngineGroup(0)).orElseThrow();
        cluster.getGroupNodes(getEngineGroup(1))
                .forEach(node -> cluster.getNetwork().blockLink(leader.getAddress(), node.getAddress()));
        assertResponse(createSell(SELLER, 20, "80"), Reason.NONE);
        runForMs(CRASH_DELAY_MS);

        leader.crashProcess();
        cluster.getGroupNodes(getEngineGroup(0)).stream()
                .filter(SimulatedNode::isRunning)
                .limit(followerCount)
                .forEach(SimulatedNode::crashProcess);
        runForMs(MAX_MARK_AGE_MS - CRASH_DELAY_MS);

        assertThat(exchange.getGateway(0).getView().getMark(1))
                .as("mark of C1 at gateway 0")
                .isEqualTo(Prices.parse("80"));
        assertResponse(
                createOrder(COUNTERPARTY_ON_GATEWAY_0, 1, Side.BUY, Effect.OPEN, 1, "100"), Reason.ENGINE_UNAVAILABLE);
    }
}
