package io.tidemark.ledger.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.ledger.state.LedgerCounter;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostGatewayTest {
    private static final int LOST_GATEWAY = 1;

    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;
    private final int shardGroup = cluster.layout.getShardGroup(0);

    @Test
    void creditCountsAsSpentUntilTheFenceAndThenExactlyTheUnspentAmountReturns() {
        long orderId = exchange.placeBuyOrder("S1", 6, "100");
        cluster.isolateGroup(LOST_GATEWAY);
        exchange.sendOrder("L", "X1", Side.SELL, Effect.OPEN, 2, "100");
        cluster.runFor(Duration.ofSeconds(7));

        assertThat(getAmountInDoubt()).isGreaterThanOrEqualTo(400_00);
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S0", 8, "60"))).startsWith("rejected");

        cluster.runFor(Duration.ofSeconds(3));
        assertThat(getAmountInDoubt()).isZero();
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S0", 8, "60"))).isEqualTo("accepted");

        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(exchange.getStatus(orderId)).isEqualTo("cancelled gateway_fenced");
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S1", 1, "60"))).isEqualTo("rejected insufficient_funds");
    }

    @Test
    void reclaimWaitsForEveryEnginesBarrier() {
        cluster.isolateGroup(LOST_GATEWAY);
        cluster.cutChannel(cluster.layout.getEngineGroup(1), shardGroup);

        cluster.runFor(Duration.ofMinutes(5));

        assertThat(exchange.getCounter(0, LedgerCounter.FENCES_TOTAL)).isOne();
        assertThat(exchange.getCounter(0, LedgerCounter.RECLAIMS_TOTAL)).isZero();
        assertThat(exchange.getCounter(1, LedgerCounter.RECLAIMS_TOTAL)).isOne();
    }

    @Test
    void shardStillConnectedToTheGatewayWaitsForItsOwnLeaseToEnd() {
        cluster.cutChannel(LOST_GATEWAY, cluster.layout.getShardGroup(1));
        cluster.runFor(Duration.ofSeconds(9));
        cluster.isolateGroup(LOST_GATEWAY);

        cluster.runFor(Duration.ofMillis(4_900));
        assertThat(exchange.getCounter(1, LedgerCounter.RECLAIMS_TOTAL)).isOne();
        assertThat(exchange.getCounter(0, LedgerCounter.RECLAIMS_TOTAL)).isZero();

        cluster.runFor(Duration.ofMillis(200));
        assertThat(exchange.getCounter(0, LedgerCounter.RECLAIMS_TOTAL)).isOne();
    }

    @Test
    void gatewayThatCannotHearOneShardIsFencedOnce() {
        cluster.cutChannel(shardGroup, LOST_GATEWAY);

        cluster.runFor(Duration.ofMinutes(5));

        assertThat(cluster.getGateway(LOST_GATEWAY).getEpoch()).isOne();
        assertThat(exchange.getStatus(exchange.placeBuyOrder("S0", 10, "60"))).isEqualTo("accepted");
        assertThat(exchange.fences)
                .as("reports of the two shards")
                .containsExactly(
                        new TestExchange.Fence(LOST_GATEWAY, 0, /* isTimeout= */ true),
                        new TestExchange.Fence(LOST_GATEWAY, 0, /* isTimeout= */ false));
    }

    @Test
    void shardDoesNotCountItsOwnPauseAsSilence() {
        cluster.pauseFor(Duration.ofMinutes(1));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(exchange.getCounter(0, LedgerCounter.FENCES_TOTAL)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_200, 2_600})
    void repeatedStallsOfTheWholeClusterFenceNoGateway(int stallMs) {
        // The gateway gets too little time between the stalls to renew its lease.
        cluster.isolateGroup(LOST_GATEWAY);
        for (int stall = 0; stall < 40; stall++) {
            cluster.pauseFor(Duration.ofMillis(stallMs));
            cluster.runFor(Duration.ofMillis(10));
        }
        assertThat(exchange.getCounter(0, LedgerCounter.FENCES_TOTAL)).isZero();

        cluster.runFor(Duration.ofSeconds(6));
        assertThat(exchange.getCounter(0, LedgerCounter.FENCES_TOTAL)).isOne();
    }

    @Test
    void repeatedHandoversDoNotKeepALostGatewayUnfenced() {
        cluster.isolateGroup(LOST_GATEWAY);
        for (int handover = 0; handover < 8; handover++) {
            cluster.runFor(Duration.ofSeconds(5));
            cluster.layout.listGroups(Role.LEDGER).forEach(cluster::transferLeadership);
        }

        assertThat(exchange.getCounter(0, LedgerCounter.RECLAIMS_TOTAL)).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, -2})
    void gatewayHasLongerToReturnAfterTheWholeClusterRestarts(int clockShiftHours) {
        cluster.isolateGroup(LOST_GATEWAY);
        cluster.pauseFor(Duration.ofHours(1));
        cluster.shiftWallClock(Duration.ofHours(clockShiftHours));
        IntStream.range(0, cluster.layout.getGroupCount()).forEach(cluster::changeLeader);

        cluster.runFor(Duration.ofSeconds(119));
        assertThat(exchange.getCounter(0, LedgerCounter.RECLAIMS_TOTAL)).isZero();
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(exchange.getCounter(0, LedgerCounter.RECLAIMS_TOTAL)).isOne();
    }

    private long getAmountInDoubt() {
        return exchange.getFunds("SMALL").loans().stream()
                .mapToLong(LedgerFunds.Loan::inDoubt)
                .sum();
    }
}
