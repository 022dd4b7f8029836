package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.StateMachine;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** C0 falls to 80. The trade reaches the shards but not the engine of C1, and replicas of C0's engine crash. */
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
    @ExpectedToFail(
            value = "B222: a peer engine that has lost two replicas counts as lost only after about 3 s",
            withExceptions = AssertionError.class)
    void fallBindsWithinTwoSecondsIfThePeerLosesTwoReplicas() {
        openChannelBetweenEngines();

        assertFallBindsAfterCrash(/* followerCount= */ 1);
    }

    @Test
    @ExpectedToFail(
            value = "B222: an engine does not notice the loss of a peer with which it has never exchanged a packet",
            withExceptions = AssertionError.class)
    void fallBindsWithinTwoSecondsIfThePeerIsLostBeforeItsFirstMessage() {
        assertFallBindsAfterCrash(/* followerCount= */ 2);
    }

    /** Publishes a trade at 100, which moves no mark. */
    private void openChannelBetweenEngines() {
        assertSucceeds(createBuy(COUNTERPARTY, 1, "100"), createSell(SELLER, 1, "100"));
        runForMs(1_000);
    }

    /** Crashes the leader of C0's engine and {@code followerCount} of its followers. */
    private void assertFallBindsAfterCrash(int followerCount) {
        SimulatedCluster<StateMachine> cluster = exchange.getCluster();
        assertSucceeds(createBuy(COUNTERPARTY, 19, "80"));
        SimulatedNode<StateMachine> leader =
                cluster.findLeader(getEngineGroup(0)).orElseThrow();
        cluster.getGroupNodes(getEngineGroup(1))
                .forEach(node -> cluster.getNetwork().blockLink(leader.getAddress(), node.getAddress()));
        assertResponse(createSell(SELLER, 19, "80"), Reason.NONE);
        runForMs(CRASH_DELAY_MS);

        leader.crashProcess();
        cluster.getGroupNodes(getEngineGroup(0)).stream()
                .filter(SimulatedNode::isRunning)
                .limit(followerCount)
                .forEach(SimulatedNode::crashProcess);
        runForMs(MAX_MARK_AGE_MS - CRASH_DELAY_MS);

        // 19 of the minimum volume of 20 lots have traded at 80.
        assertThat(exchange.getGateway(0).getView().getMark(1))
                .as("mark of C1 at gateway 0")
                .isEqualTo(Prices.parse("81"));
    }
}
