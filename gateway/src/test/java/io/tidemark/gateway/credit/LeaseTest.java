package io.tidemark.gateway.credit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.LeaseTerms;
import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EpochFencedEncoder;
import io.tidemark.protocol.wire.LeaseSuspensionEncoder;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LeaseTest extends GatewayFixture {
    private static final Duration LEASE_DURATION = Duration.ofNanos(LeaseTerms.DURATION_NS);
    private static final Duration LEASE_WAIT_TIMEOUT = Duration.ofNanos(CreditCheck.LEASE_WAIT_TIMEOUT_NS);

    @Test
    void renewalsKeepTheGatewayReady() {
        for (int second = 0; second < 20; second++) {
            advanceTime(Duration.ofSeconds(1));
            assertThat(gateway.isReady()).isTrue();
            runLedger();
        }
    }

    @Test
    void openingOrdersStopWhenTheLeaseExpires() {
        replicas.unresponsiveGroups.set(SHARD_GROUP);

        advanceTime(LEASE_DURATION.minusNanos(1));
        sendOrder(ACCOUNT, 1, 2, 100);
        advanceTime(Duration.ofMillis(1));
        sendOrder(ACCOUNT, 2, 1, 100);
        sendReplace(ACCOUNT, 1, 3, 100);
        sendReplace(ACCOUNT, 1, 1, 100);
        runEngine();

        expectEvents(
                "accepted 1 x2 20.00",
                "rejected 2 credit_unavailable",
                "replace_rejected 1 credit_unavailable",
                "replaced 1 x1 10.00");
    }

    @Test
    void orderNeedsTheLeasesOfItsMemberAndItsGroupOnly() {
        replicas.unresponsiveGroups.set(LAYOUT.getShardGroup(1));
        advanceTime(LEASE_DURATION.plusMillis(1));
        runLedger();
        sendOrder(GROUP_ACCOUNT, 1, 1, 100);
        sendOrder(OTHER_ACCOUNT, 2, 1, 100);

        replicas.unresponsiveGroups.flip(SHARD_GROUP, SHARD_GROUP + 2);
        advanceTime(LEASE_DURATION.plusMillis(1));
        runLedger();
        sendOrder(OTHER_ACCOUNT, 3, 1, 100);

        expectEvents("accepted 1 x1 10.00", "rejected 2 credit_unavailable", "rejected 3 credit_unavailable");
    }

    @Test
    void lateSettlementDoesNotExpireAnOrderThatWaitsForALease() {
        advanceTime(LEASE_DURATION.plusMillis(1));
        sendOrder(ACCOUNT, 1, 1, 100);

        sendFromShard(new CloseDayEncoder(), close -> close.tradingDay(1));

        expectEvents("rejected 1 credit_unavailable");
    }

    @Test
    void delayedGrantCountsFromItsRequest() {
        applyEntry(Gateway::onLeaderChange);
        replicas.unresponsiveGroups.set(SHARD_GROUP);
        advanceTime(LEASE_DURATION.plusMillis(1));

        runLedger();

        assertThat(gateway.isReady()).isFalse();
    }

    @Test
    void orderWaitsForTheLeaseOfANewLeader() {
        applyEntry(Gateway::onLeaderChange);
        sendOrder(ACCOUNT, 1, 80, 100);
        advanceTime(LEASE_WAIT_TIMEOUT.minusNanos(1));
        expectEvents();

        runLedger();

        expectEvents("accepted 1 x80 800.00");
    }

    @Test
    void newLeaderKeepsTheLeaseLessTheTimeThatTheLogOmits() {
        applyEntry(Gateway::onLeaderChange);
        runLedger();
        replicas.unresponsiveGroups.set(SHARD_GROUP);
        applyEntry(replica -> {
            replica.limitOmittedTime(LEASE_DURATION.minusSeconds(1).toNanos());
            replica.onLeaderChange();
        });

        sendOrder(ACCOUNT, 1, 1, 100);
        expectEvents("accepted 1 x1 10.00");

        advanceTime(Duration.ofMillis(999));
        applyEntry(replica -> {});
        assertThat(gateway.isReady()).isTrue();
        advanceTime(Duration.ofMillis(2));
        applyEntry(replica -> {});
        assertThat(gateway.isReady()).isFalse();
    }

    @Test
    void waitForALeaseTimesOut() {
        applyEntry(Gateway::onLeaderChange);
        sendOrder(HOLDING_ACCOUNT, 1, 1, 100);
        sendSell(2, 1, Effect.CLOSE);

        advanceTime(LEASE_WAIT_TIMEOUT);

        expectEvents("rejected 1 credit_unavailable", "accepted 2 x1 0.00");
    }

    @Test
    void grantThatAnEarlierLeaderRequestedIsIgnoredEvenAtTheSameLogTime() {
        applyEntry(Gateway::onLeaderChange);
        replicas.unresponsiveGroups.set(SHARD_GROUP);
        applyEntry(Gateway::onLeaderChange);

        runLedger();

        assertThat(gateway.isReady()).isFalse();
    }

    @Test
    void fencedGatewayDeliversWhatItMissedAndStartsWithoutCredit() {
        setMark(110);
        placeOrder(ACCOUNT, 1, 5, 110);
        setMark(100);
        sendSell(2, 10, Effect.CLOSE);
        skipEvents();
        executeFill(getEngineOrder(1), 2, 100 * Prices.ONE);

        fenceEpoch();
        deliverEngineReports();

        expectEvents("filled 1 x2 20.00", "cancelled 1 x3 33.00 gateway_fenced", "cancelled 2 x10 0.00 gateway_fenced");
        assertThat(view.getIdleFunds(MEMBER)).isZero();

        sendSell(3, 10, Effect.CLOSE);
        sendOrder(ACCOUNT, 4, 98, 100);
        sendOrder(ACCOUNT, 5, 1, 100);
        runLedger();

        expectEvents("accepted 3 x10 0.00", "accepted 4 x98 980.00", "rejected 5 insufficient_funds");
        assertThat(getEngineOrder(4).epoch).isEqualTo(1);
    }

    /** B704. The shard's figures lack a mark, so the slice may exceed the member's funds. */
    @Test
    void suspendedLeaseFundsNoLossOfAClose() {
        sendFromShard(
                new LeaseSuspensionEncoder(), suspension -> suspension.putMembers(new byte[] {1 << MEMBER}, 0, 1));

        sendOrder(HOLDING_ACCOUNT, 1, 1, 50, order -> order.side(Side.SELL).effect(Effect.CLOSE));
        advanceTime(LEASE_WAIT_TIMEOUT);

        // It passes with price protection instead.
        expectEvents("accepted 1 x1 0.00");
    }

    @Test
    void fenceFailsParkedOrdersAndRefusesReplacesOfOlderOrders() {
        placeOrder(ACCOUNT, 1, 5, 100);
        sendOrder(GROUP_ACCOUNT, 2, 80, 100);
        fenceEpoch();

        applyMessage(ENGINE_GROUP, new UnsafeBuffer(engineReports.remove()));
        sendReplace(ACCOUNT, 1, 4, 100);

        expectEvents("rejected 2 credit_unavailable", "replace_rejected 1 gateway_fenced");
    }

    @Test
    void repeatedFenceOfAnOldEpochChangesNothing() {
        fenceEpoch();
        deliverEngineReports();
        runLedger();

        sendFromShard(new EpochFencedEncoder(), fence -> fence.epoch(0));

        assertThat(gateway.getEpoch()).isEqualTo(1);
        assertThat(gateway.isReady()).isTrue();
    }
}
