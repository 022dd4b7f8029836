package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.io.ReplicaIds;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One link is broken for longer than a fence takes, while gateway 0 has a resting order. */
class BrokenLinkTest extends ScriptedTest {

    @ParameterizedTest
    @CsvSource({"engine,out", "engine,in", "engine,both", "shard,out", "shard,in", "shard,both"})
    void tradingContinuesWithoutTheLinkBetweenTwoLeaders(String peer, String direction) {
        SimulatedRequest.NewOrder restingOrder = placeRestingOrder();
        int peerGroup = peer.equals("engine") ? getEngineGroup(0) : getMemberShardGroup();

        blockLink(getLeader(0), getLeader(peerGroup), direction);

        assertTradingContinues(restingOrder);
    }

    /** Host {@code n} runs replica {@code n} of every group, so the link also cuts leaders from their followers. */
    @ParameterizedTest
    @CsvSource({"1,out", "1,in", "1,both", "2,out", "2,in", "2,both"})
    void tradingContinuesWithoutTheLinkBetweenTwoOfThreeHosts(int hostOffset, String direction) {
        int host = ReplicaIds.getReplica(getLeader(0));
        int otherHost = (host + hostOffset) % ReplicaIds.REPLICA_COUNT;
        moveLeader(getEngineGroup(0), otherHost);
        moveLeader(getMemberShardGroup(), otherHost);
        SimulatedRequest.NewOrder restingOrder = placeRestingOrder();

        for (int group = 0; group < exchange.getLayout().getGroupCount(); group++) {
            for (int peer = 0; peer < exchange.getLayout().getGroupCount(); peer++) {
                blockLink(ReplicaIds.getNode(group, host), ReplicaIds.getNode(peer, otherHost), direction);
            }
        }

        assertTradingContinues(restingOrder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "in", "both"})
    void incomingOrderWhoseFillNeedsATopUpIsNotCancelled(String direction) {
        assertSucceeds(createBuy(COUNTERPARTY, 6, "150"));
        blockLink(getLeader(getEngineGroup(0)), getLeader(getMemberShardGroup()), direction);

        SimulatedRequest.NewOrder order = createSell(0, 6, "100");
        assertResponse(order, Reason.NONE);
        runForMs(1_000);

        assertThat(describeEvents(order)).containsExactly("accepted 6", "filled 6");
    }

    @ParameterizedTest
    @ValueSource(strings = {"out", "in", "both"})
    void restingOrderWhoseFillNeedsATopUpIsNotCancelled(String direction) {
        SimulatedRequest.NewOrder order = createBuy(0, 6, "100");
        // The withdrawal recalls the engine's slice.
        assertSucceeds(order, createCommand(new Command.SetMarginRate("P", 1_500)), createWithdrawal("1"));
        blockLink(getLeader(getEngineGroup(0)), getLeader(getMemberShardGroup()), direction);

        assertResponse(createSell(COUNTERPARTY, 6, "100"), Reason.NONE);
        runForMs(1_000);

        assertThat(describeEvents(order)).containsExactly("accepted 6", "filled 6");
    }

    @ParameterizedTest
    @CsvSource({"0,out", "0,in", "0,both", "1,out", "1,in", "1,both"})
    void closeWhoseReserveGrowsIsNotCancelled(int gateway, String direction) {
        SimulatedRequest.NewOrder close = raiseReserve();

        blockLink(getLeader(gateway), getLeader(getMemberShardGroup()), direction);
        runForMs(2_000);

        assertThat(describeEvents(close)).containsExactly("accepted 7");
    }

    @Test
    void closeWhoseReserveCannotGrowIsCancelledWithinOneSecondOfTheMark() {
        SimulatedRequest.NewOrder close = raiseReserve();

        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        runForMs(510);

        assertThat(describeEvents(close)).containsExactly("accepted 7", "cancelled 7 credit_unavailable");
    }

    /** Returns a resting close, 10 ms before its reserve is resized. */
    private SimulatedRequest.NewOrder raiseReserve() {
        for (int round = 0; round < 2; round++) {
            assertSucceeds(
                    createSell(COUNTERPARTY, 5, "100"),
                    createBuy(0, 5, "100"),
                    createBuy(COUNTERPARTY, 5, "100"),
                    createSell(0, 5, "100"));
        }
        SimulatedRequest.NewOrder close = createClosingSell(0, 7, "145");
        // This order moves the free funds to gateway 1.
        SimulatedRequest.NewOrder otherOrder = createBuy(1, 3, "100");
        assertSucceeds(close, otherOrder, createCancel(otherOrder));

        // The review that the first price set has scheduled must be over.
        runForMs(500);

        // 500 ms after this mark, the reserve grows from 700 to 994.
        exchange.sendRequest(createMark("142"));
        runForMs(490);
        return close;
    }

    private SimulatedRequest.NewOrder placeRestingOrder() {
        SimulatedRequest.NewOrder order = createBuy(0, 1, "90");
        assertSucceeds(order);
        return order;
    }

    private void assertTradingContinues(SimulatedRequest.NewOrder restingOrder) {
        // The size exceeds the gateway's slice, so the order needs the shard as well as the engine.
        SimulatedRequest.NewOrder firstOrder = createBuy(0, 9, "100");
        exchange.sendRequest(firstOrder);
        exchange.sendRequest(createCancel(firstOrder));
        runForMs(900);
        for (int second = 0; second < 15; second++) {
            SimulatedRequest.NewOrder order = createBuy(0, 9, "100");
            assertResponse(order, Reason.NONE);
            long startNs = exchange.getCluster().getScheduler().nanoTime();
            assertResponse(createCancel(order), Reason.NONE);
            assertThat(exchange.getCluster().getScheduler().nanoTime() - startNs)
                    .isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
            runForMs(1000);
        }
        assertThat(describeEvents(restingOrder)).containsExactly("accepted 1");
        assertThat(exchange.getGateway(0).getEpoch()).isZero();
    }

    private void blockLink(int node, int peerNode, String direction) {
        if (!direction.equals("in")) {
            exchange.getCluster().getNetwork().blockLink(node, peerNode);
        }
        if (!direction.equals("out")) {
            exchange.getCluster().getNetwork().blockLink(peerNode, node);
        }
    }

    /** Hands over to {@code replica}, while the third one cannot hear the leader. */
    private void moveLeader(int group, int replica) {
        while (ReplicaIds.getReplica(getLeader(group)) != replica) {
            int leader = getLeader(group);
            int bystander =
                    ReplicaIds.getNode(group, ReplicaIds.REPLICA_COUNT - ReplicaIds.getReplica(leader) - replica);
            exchange.getCluster().getNetwork().blockLink(leader, bystander);
            exchange.getCluster().getNodes().get(leader).getReplica().startHandover();
            exchange.getCluster().getNodes().get(leader).wakeUp();
            runForMs(100);
            healFaults();
            runForMs(1000);
        }
    }

    private int getLeader(int group) {
        return exchange.getCluster().findLeader(group).orElseThrow().getId();
    }
}
