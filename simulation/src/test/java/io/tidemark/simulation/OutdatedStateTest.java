package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.Test;

/** Requests that meet a denial, a setting or an unconfirmed replace which no longer holds. */
class OutdatedStateTest extends ScriptedTest {
    @Test
    void orderThatFitsAfterACancelAtAnotherGatewayIsAccepted() {
        for (int round = 0; round < 20; round++) {
            var resting = createBuy(1, 10, "100");
            assertSucceeds(resting);
            assertResponse(createBuy(0, 5, "100"), Reason.INSUFFICIENT_FUNDS);
            runForMs(100);
            assertResponse(createCancel(resting), Reason.NONE);

            var order = createBuy(0, 5, "100");
            assertSucceeds(order, createCancel(order));
        }
    }

    @Test
    void floodThatOnlyACancelElsewhereCouldFundSendsFewRequests() {
        assertSucceeds(createBuy(1, 10, "100"));
        long requestCount = exchange.getGateway(0).getHolder().getRequestCount();

        for (int attempt = 0; attempt < 500; attempt++) {
            assertResponse(createBuy(0, 5, "100"), Reason.INSUFFICIENT_FUNDS);
        }

        assertThat(exchange.getGateway(0).getHolder().getRequestCount() - requestCount)
                .isLessThan(80);
    }

    @Test
    void refusedConversionLeavesTheNextReplaceAClose() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(0, 5, "100"), createDeposit("100000"));
        assertSucceeds(createSell(1, 45, "120"));
        var close = createOrder(0, 0, Side.SELL, Effect.AUTO, 5, "101");
        assertSucceeds(close);

        Call conversion = exchange.sendRequest(createReplace(close, 40, "101"));
        Call reduction = exchange.sendRequest(createReplace(close, 3, "101"));
        exchange.waitUntilQuiescent();
        assertSucceeds(createBuy(COUNTERPARTY, 5, "101"));

        assertThat(conversion.getReason()).isEqualTo(Reason.MEMBER_POSITION_LIMIT);
        assertThat(reduction.getReason()).isEqualTo(Reason.NONE);
        assertThat(exchange.getLedger(0).getLots(0, 0, true)).isEqualTo(2);
        assertThat(exchange.getLedger(0).getLots(0, 0, false)).isZero();
    }

    @Test
    void haltRefusesAReplaceThatWaitsForLotsAndLeavesItsOrder() {
        var order = createBuy(COUNTERPARTY, 1, "90");
        assertSucceeds(order);
        int shardGroup = exchange.getLayout().getShardGroup(1);
        var shardNodes = exchange.getCluster().getGroupNodes(shardGroup);
        shardNodes.forEach(SimulatedNode::pauseProcess);
        Call replace = exchange.sendRequest(createReplace(order, 50, "90"));
        runForMs(10);
        exchange.sendRequest(createCommand(new Command.SetHalt("P", true)));
        runForMs(20);
        shardNodes.forEach(SimulatedNode::resumeProcess);
        exchange.waitUntilQuiescent();

        assertThat(replace.getReason()).isEqualTo(Reason.HALTED);
        assertThat(describeEvents(order)).noneMatch(event -> event.startsWith("cancelled"));
    }

    @Test
    void fencedGatewayRejectsNoOrderByASettingThatItMayHaveMissed() {
        assertSucceeds(createCommand(new Command.SetHalt("P", true)));
        exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        runForMs(12_000);
        assertResponse(createCommand(new Command.SetHalt("P", false)), Reason.NONE);

        assertResponse(createBuy(0, 1, "100"), Reason.CREDIT_UNAVAILABLE);
    }
}
