package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a member sees when a host fails that leads every group. Times are simulated. */
class FailoverTest extends ScriptedTest {
    enum HostFault {
        PAUSE,
        POWER_LOSS,
        ISOLATION,
        KILL,
        HANDOVER
    }

    @ParameterizedTest
    @CsvSource({"PAUSE,150", "POWER_LOSS,150", "ISOLATION,150", "KILL,100", "HANDOVER,20"})
    void ordersAreAcceptedAgainSoonAndNoneIsRejected(HostFault fault, long maxOutageMs) {
        assertSucceeds(createBuy(0, 1, "90"));
        runForMs(500);
        for (int group = 0; group < exchange.getLayout().getGroupCount(); group++) {
            injectFault(fault, exchange.getCluster().findLeader(group).orElseThrow());
        }
        long faultNs = exchange.getCluster().getScheduler().nanoTime();

        assertSucceeds(createBuy(0, 1, "90"));

        long outageNs = exchange.getCluster().getScheduler().nanoTime() - faultNs;
        assertThat(TimeUnit.NANOSECONDS.toMillis(outageNs)).isLessThan(maxOutageMs);
        List<Call> calls = new ArrayList<>();
        for (int order = 0; order < 8; order++) {
            calls.add(exchange.sendRequest(createBuy(order % 2, 1, "90")));
            runForMs(25);
        }
        runForMs(500);
        assertThat(calls).extracting(Call::getReason).containsOnly(Reason.NONE);
    }

    @Test
    void newLeaderOfGatewayKeepsItsLeaseWhileTheShardIsDown() {
        assertSucceeds(createBuy(0, 1, "90"));
        runForMs(500);
        exchange.getCluster().getGroupNodes(getMemberShardGroup()).forEach(SimulatedNode::pauseProcess);
        exchange.getCluster().findLeader(0).orElseThrow().losePower();

        assertResponse(createBuy(0, 1, "90"), Reason.NONE);

        runForMs(6000);
        assertResponse(createBuy(0, 1, "90"), Reason.CREDIT_UNAVAILABLE);
    }

    private void injectFault(HostFault fault, SimulatedNode<?> leader) {
        switch (fault) {
            case PAUSE -> leader.pauseProcess();
            case POWER_LOSS -> leader.losePower();
            case ISOLATION -> exchange.getCluster().getNetwork().isolateNode(leader.getId());
            case KILL -> leader.crashProcess();
            case HANDOVER -> {
                leader.getReplica().startHandover();
                leader.wakeUp();
            }
        }
    }
}
