package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.ReplicaIds;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
