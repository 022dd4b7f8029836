package io.tidemark.ledger.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import org.junit.jupiter.api.Test;

/** Many commands of one kind displace none of another. */
class CommandCapacityTest {
    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;

    @Test
    void marksEvictNoOtherCommand() {
        String switchKey = exchange.sendCommand(new Command.SetKillSwitch(Scope.MEMBER, "SMALL", true));
        String firstMarkKey = exchange.sendCommand(new Command.SetMark("X1", 100 * Prices.ONE));
        for (int index = 0; index < ChangeLog.MAX_RECORD_COUNT; index++) {
            exchange.sendCommand(new Command.SetMark("X1", 100 * Prices.ONE));
            cluster.runStep();
            if (index == 1) {
                cluster.restoreSecondReplicas();
            }
        }
        cluster.restoreSecondReplicas();

        assertThat(cluster.getLedger(0).findChange(switchKey)).isNotNull();
        assertThat(cluster.getLedger(0).findChange(firstMarkKey)).isNull();
    }

    @Test
    void settingsThatWaitForAStoppedEngineLeaveRoomForAHalt() {
        cluster.isolateGroup(cluster.layout.getEngineGroup(1));
        for (int index = 0; index < ChangeAuthority.MAX_ROLLOUT_COUNT; index++) {
            exchange.sendCommand(new Command.SetMaxOrderQuantity("X", 100));
        }
        assertThat(exchange.executeCommand(new Command.SetMaxOrderQuantity("X", 100))
                        .status())
                .isEqualTo(Change.Status.REJECTED);

        exchange.executeCommand(new Command.SetHalt("X", true));

        assertThat(exchange.getStatus(exchange.sendOrder("S0", "X1", Side.BUY, Effect.OPEN, 1, "100")))
                .isEqualTo("rejected halted");
    }
}
