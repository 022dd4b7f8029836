package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** FRONT falls to 80 during a partition. M cannot fund 100 lots of BACK at 100 and their loss against that mark. */
class StaleGatewayMarkTest {
    private static final int GATEWAY = 0;
    private static final Duration CORRECTION_CYCLE = Duration.ofSeconds(2);

    private final MarkFixture market = new MarkFixture(5_000, 0, 0);
    private final TestCluster cluster = market.cluster;
    private final int leadEngine = cluster.layout.getEngineGroup(0);
    private final int backEngine = cluster.layout.getEngineGroup(1);

    @Test
    void shardRelaysTheTradesBetweenPartitionedEngines() {
        partitionGroups(leadEngine, backEngine);
        partitionGroups(cluster.layout.getShardGroup(0), backEngine);
        market.openLots("FRONT", 500, "80");
        cluster.runFor(CORRECTION_CYCLE.minus(TestExchange.QUIESCENCE_DELAY));

        market.assertMarks("80", "80", "80");

        market.exchange.executeCommand(MarkFixture.createProductMark("FRONT", "90"));
        cluster.runFor(CORRECTION_CYCLE.minus(TestExchange.QUIESCENCE_DELAY));
        market.assertMarks("90", "90", "90");
    }

    @Test
    void gatewayTakesNoOrderForAnEngineWhoseMarksItMayLack() {
        partitionGroups(GATEWAY, backEngine);
        market.openLots("FRONT", 500, "90");
        cluster.runFor(CORRECTION_CYCLE);
        market.openLots("FRONT", 500, "80");
        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");

        // The acknowledgements arrive, and the marks do not yet.
        cluster.healChannels();
        cluster.cutChannel(backEngine, GATEWAY);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(buyBack()).isEqualTo("rejected engine_unavailable");

        market.healChannels();
        assertThat(buyBack()).isEqualTo("rejected insufficient_funds");
    }

    private void partitionGroups(int first, int second) {
        cluster.cutChannel(first, second);
        cluster.cutChannel(second, first);
    }

    private String buyBack() {
        long orderId = market.exchange.sendOrder("M", "BACK", Side.BUY, Effect.OPEN, 100, "100");
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        return market.exchange.getStatus(orderId);
    }
}
