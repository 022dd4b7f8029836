package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B507: a gateway that is slow, but runs and is connected, is not fenced. */
class SlowGatewayTest extends ScriptedTest {
    /** After one stall, a channel stays unresponsive until an acknowledgement takes under 1 s or its backlog is empty. */
    @ParameterizedTest
    @ValueSource(ints = {1_500, 4_000})
    void gatewayThatAcknowledgesLateKeepsItsOrders(int delayMs) {
        exchange.enableSnapshotChecks();
        var bid = createBuy(0, 1, "90");
        assertSucceeds(bid);
        for (SimulatedNode<?> shardNode : exchange.getCluster().getGroupNodes(getMemberShardGroup())) {
            for (SimulatedNode<?> gatewayNode : exchange.getCluster().getGroupNodes(0)) {
                exchange.getCluster()
                        .getNetwork()
                        .setLinkDelay(shardNode.getId(), gatewayNode.getId(), TimeUnit.MILLISECONDS.toNanos(delayMs));
            }
        }

        for (int step = 0; step < 120; step++) {
            exchange.sendRequest(createCommand(new Command.SetMaxOrderQuantity("P", 100 + step)));
            runForMs(250);
        }

        assertThat(exchange.getLedger(0).getFirstUnfencedEpoch(0)).isZero();
        assertThat(describeEvents(bid)).containsExactly("accepted 1");
    }
}
