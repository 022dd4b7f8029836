package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B590: cancels reach an engine from which their gateway is cut off. */
class RelayedCancelTest extends ScriptedTest {
    @BeforeEach
    void enableSnapshotChecks() {
        exchange.enableSnapshotChecks();
    }

    @Test
    void shortfallCancelsAnOrderOnAnUnreachableEngine() {
        assertSucceeds(createSell(COUNTERPARTY, 5, "100"), createBuy(1, 5, "100"));
        var bid = createOrder(0, 1, Side.BUY, Effect.OPEN, 5, "100");
        assertSucceeds(bid);
        cutGatewayFromEngine(1);

        exchange.sendRequest(createMark("80"));
        runForMs(1_500);
        assertResponse(createOrder(COUNTERPARTY, 1, Side.SELL, Effect.OPEN, 5, "100"), Reason.NONE);
        runForMs(100);
        healFaults();

        assertThat(describeEvents(bid)).containsExactly("accepted 5", "cancelled 5 shortfall");
    }

    @Test
    void cancelOfAnOrderInTransitEndsItOnArrival() {
        assertSucceeds(createSell(COUNTERPARTY, 1, "100"));
        cutGatewayFromEngine(0);
        var bid = createBuy(0, 1, "100");
        assertResponse(bid, Reason.NONE);

        exchange.sendRequest(createCancel(bid));
        runForMs(1_500);
        healFaults();

        assertThat(describeEvents(bid)).containsExactly("accepted 1", "cancelled 1 cancel_requested");
    }

    @Test
    void moreCancelsThanOneWindowAreRelayedDuringALongCut() {
        assertSucceeds(
                createDeposit("1000000"), createCommand(new Command.SetPositionLimit(Scope.MEMBER, "M0", "P", 5_000)));
        var bids = Stream.generate(() -> createBuy(0, 1, "90")).limit(5_000).toList();
        bids.forEach(exchange::sendRequest);
        exchange.waitUntilQuiescent();
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(5_000);
        cutGatewayFromEngine(0);
        runForMs(3_000);

        bids.forEach(bid -> exchange.sendRequest(createCancel(bid)));
        runForMs(1_000);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
        healFaults();
        assertFunds("0", "0");
    }

    private void cutGatewayFromEngine(int engine) {
        exchange.getCluster().blockGroupLink(0, getEngineGroup(engine));
        exchange.getCluster().blockGroupLink(getEngineGroup(engine), 0);
    }
}
