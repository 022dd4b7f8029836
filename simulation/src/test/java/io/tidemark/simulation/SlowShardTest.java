package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An order that fits, but misses its slice while the shard's commits stall, as on a busy machine after a start. */
class SlowShardTest extends ScriptedTest {
    @Test
    void orderOutlastsAStallWithinItsParkTimeout() {
        assertThat(placeOrderDuringStall(50)).isEqualTo(Reason.NONE);
    }

    @Test
    @ExpectedToFail(
            value = "B68: the park timeout runs before the shard has the request",
            withExceptions = AssertionError.class)
    void orderOutlastsAStallThatLeavesTheShardResponsive() {
        assertThat(placeOrderDuringStall(300)).isEqualTo(Reason.NONE);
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
