package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.marks.MarkFixture;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B623: a shard with stale prices must know that a mark can lie beyond the daily limits. */
class MarkBeyondLimitsTest {
    private final MarkFixture market = new MarkFixture(5_000, 0, 0);
    private final TestCluster cluster = market.cluster;
    private final int authority = cluster.layout.getShardGroup(0);
    private final int otherShard = cluster.layout.getShardGroup(1);

    @BeforeEach
    void narrowLimits() {
        market.setLimits("FRONT", 93, 107);
    }

    @Test
    void deskMarkCompletesOnlyOnceEveryShardHasItsBound() {
        cluster.cutChannel(authority, otherShard);
        Change change = market.exchange.executeCommand(MarkFixture.createMark("FRONT", "70"));
        assertThat(change.status()).isEqualTo(Change.Status.IN_PROGRESS);
        market.assertMarks("70", "100", "100");

        market.healChannels();
        assertThat(market.exchange.getChange(change.key()).status()).isEqualTo(Change.Status.COMPLETED);
    }

    @Test
    void requestToTheEngineAppliesOnceEveryShardHasItsBound() {
        cluster.cutChannel(authority, otherShard);
        market.exchange.setMark("FRONT", "70");
        market.exchange.setMark("FRONT", "60");
        market.assertMarks("100", "100", "100");

        market.healChannels();
        market.assertMarks("60", "100", "100");
    }

    @Test
    void laterRequestWithinTheLimitsSupersedesADeferredOne() {
        cluster.cutChannel(authority, otherShard);
        market.exchange.setMark("FRONT", "70");
        market.exchange.setMark("FRONT", "95");
        market.assertMarks("95", "100", "100");

        market.healChannels();
        market.assertMarks("95", "100", "100");
    }

    @Test
    void laterDeskMarkSupersedesADeferredRequest() {
        cluster.cutChannel(authority, otherShard);
        market.exchange.setMark("FRONT", "70");
        market.completeCommand(MarkFixture.createMark("FRONT", "96"));

        market.healChannels();
        market.assertMarks("96", "100", "100");
    }

    @Test
    void requestOfTheNextDayWaitsForTheSettlement() {
        cluster.cutChannel(authority, /* target= */ 0);
        String key = market.exchange.sendCommand(new Command.Settle(null, List.of(), null, true));
        cluster.runFor(Duration.ofMillis(500));
        assertThat(market.exchange.getChange(key).status()).isEqualTo(Change.Status.IN_PROGRESS);
        market.exchange.setMark("FRONT", "70");
        market.assertMarks("100", "100", "100");

        market.healChannels();
        market.assertMarks("70", "100", "100");
    }
}
