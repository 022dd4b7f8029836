package io.tidemark.ledger.funds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** SMALL is long 4 lots on engine 0 and short 4 on engine 1, and bids with most of its free funds. Engine 1's feed is delayed. */
class HedgedShortfallTest {
    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;
    private final long orderId;

    HedgedShortfallTest() {
        exchange.executeTrade("S1", "X1", Side.BUY, 4, "100");
        exchange.executeTrade("S1", "X2", Side.SELL, 4, "100");
        orderId = exchange.placeBuyOrder("S1", 8, "99");
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getShardGroup(0));
        cluster.cutChannel(cluster.layout.getEngineGroup(1), cluster.layout.getEngineGroup(0));
    }

    @Test
    void lossThatOvertakesTheGainOfTheOtherLegCancelsNothing() {
        exchange.sendMark("X2", "95");
        exchange.setMark("X1", "95");
        cluster.restoreSecondReplicas();

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);

        assertThat(exchange.getStatus(orderId)).isEqualTo("accepted");
    }

    @Test
    void realLossCancelsOnceTheOtherFeedIsCurrent() {
        exchange.setMark("X1", "95");

        cluster.healChannels();
        // The shard waits for a poll, and early ones are 25 ms apart.
        cluster.runFor(Duration.ofMillis(50));

        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled shortfall");
    }

    @Test
    void staleFeedDelaysTheCancelsNoLonger() {
        exchange.sendMark("X1", "95");

        cluster.runFor(Duration.ofNanos(PriceProbes.MAX_AGE_NS));

        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled shortfall");
    }
}
