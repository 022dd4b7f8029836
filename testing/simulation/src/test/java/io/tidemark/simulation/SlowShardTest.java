package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An order that fits, but misses its slice while the shard's commits stall, as on a busy machine after a start. */
class SlowShardTest extends ScriptedTest {
    @Test
    void orderOutlastsAStallWithinItsParkTimeout() {
        assertThat(placeOrderDuringStall(50)).isEqualTo(Reason.NONE);
    }

    @Test
    void orderOutlastsAStallThatLeavesTheShardResponsive() {
        assertThat(placeOrderDuringStall(300)).isEqualTo(Reason.NONE);
    }

    @Test
    void orderIsRejectedOnceTheShardIsUnresponsive() {
        exchange.getCluster().getGroupNodes(getMemberShardGroup()).forEach(SimulatedNode::pauseProcess);
        Call first = exchange.sendRequest(createBuy(0, 9, "100"));
        Call second = exchange.sendRequest(createBuy(0, 9, "100"));

        runForMs(1_300);

        assertThat(first.getReason()).isEqualTo(Reason.CREDIT_UNAVAILABLE);
        assertThat(second.getReason()).isEqualTo(Reason.CREDIT_UNAVAILABLE);
    }

    @Test
    void queueBehindALostHolderFailsAfterOneTimeout() {
        exchange.enableSnapshotChecks();
        exchange.getCluster().getGroupNodes(1).forEach(SimulatedNode::pauseProcess);
        List<Call> orders = Stream.generate(() -> exchange.sendRequest(createBuy(0, 10, "100")))
                .limit(50)
                .toList();

        runForMs(200);

        assertThat(orders).allMatch(order -> order.isAnswered() && order.getReason() == Reason.CREDIT_UNAVAILABLE);
    }

    private Reason placeOrderDuringStall(int stallMs) {
        var shardNodes =
                exchange.getCluster().getGroupNodes(exchange.getLayout().getShardGroup(0));
        shardNodes.forEach(SimulatedNode::pauseProcess);
        Call order = exchange.sendRequest(createBuy(0, 9, "100"));
        runForMs(stallMs);
        shardNodes.forEach(SimulatedNode::resumeProcess);
        exchange.waitUntil("the order is answered", order::isAnswered);
        return order.getReason();
    }
}
