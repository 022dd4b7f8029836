package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that a client sent before its cancel-all, and that reach their gateway after it has acknowledged the engine's notice. */
class RetractionTest extends ScriptedTest {
    /** That of the simulated session with gateway 0, whose request ids start with it. */
    private static final long CLIENT_ID = 1L << 32;

    @ParameterizedTest(name = "an earlier notice is unacknowledged: {0}")
    @ValueSource(booleans = {false, true})
    void retractedOrdersDoNotTradeButLaterOnesDo(boolean hasEarlierNotice) {
        assertSucceeds(createSell(COUNTERPARTY, 1, "100"));
        long firstId = exchange.getGateway(0).getNextRequestId(CLIENT_ID);
        if (hasEarlierNotice) {
            exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::pauseProcess);
            cancelAll(List.of());
        }

        cancelAll(List.of(new CancelRequest.Retraction(0, CLIENT_ID, firstId + 2)));
        if (hasEarlierNotice) {
            exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::resumeProcess);
        }
        runForMs(1_000);

        assertThat(exchange.getEngine(0).listAwaitedGateways("M0", null)).isEmpty();
        assertThat(exchange.executeRequest(createBuy(0, 1, "100"))).isEqualTo(Reason.UNKNOWN_CONTRACT);
        assertThat(exchange.executeRequest(createBuy(0, 1, "100"))).isEqualTo(Reason.UNKNOWN_CONTRACT);
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isOne();
        assertSucceeds(createBuy(0, 1, "100"));
        runForMs(100);
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    @Test
    void retractionAtAnUnknownGatewayIsRefused() {
        assertThatThrownBy(() -> cancelAll(List.of(new CancelRequest.Retraction(-1, CLIENT_ID, CLIENT_ID))))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("gateway -1");
    }

    private void cancelAll(List<CancelRequest.Retraction> retractions) {
        var isConfirmed = new AtomicBoolean();
        exchange.sendCancelAll(0, new CancelRequest.CancelAll("M0", null, retractions), () -> isConfirmed.set(true));
        exchange.waitUntil("the cancel-all is confirmed", isConfirmed::get);
    }
}
