package io.tidemark.engine;

import static io.tidemark.engine.EngineFixture.FUNDED_ACCOUNT;
import static io.tidemark.engine.EngineFixture.UNFUNDED_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.DenialEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Order 2 waits for the top-up of the resting order 1, which a higher margin rate has left short. */
class RestingTopUpTest {
    private static final int SHARD_GROUP = EngineFixture.LAYOUT.getShardGroup(1);

    private final EngineFixture fixture = new EngineFixture();

    @BeforeEach
    void startWait() {
        fixture.placeOrder(1, UNFUNDED_ACCOUNT, Side.BUY, 2, 100, TimeInForce.DAY);
        byte[] change = ExchangeSettings.encodeReferenceChange(List.of(new ReferenceUpdate.SetMarginRate("P", 1_500)));
        fixture.engine.onMessage(SHARD_GROUP, new UnsafeBuffer(change), 0, change.length);
        fixture.placeOrder(2, FUNDED_ACCOUNT, Side.SELL, 2, 100, TimeInForce.IOC);
        assertThat(fixture.gatewayOutput).isEmpty();
    }

    @Test
    void waitSurvivesARestart() throws IOException {
        fixture.restartFromSnapshot();
        grantTopUp();

        assertThat(fixture.gatewayOutput).containsExactly("filled 1 2@100 2000+1000", "filled 2 2@100 2000+1000");
    }

    @Test
    void grantGoesBackIfTheRestingOrderWasCancelled() {
        fixture.removeOrder(1);
        grantTopUp();

        assertThat(fixture.gatewayOutput).containsExactly("removed 1", "removed 2 ioc_unfilled");
        assertThat(fixture.engine.getHolder().getIdle(ResourceIds.getFunds(1))).isEqualTo(1000);
    }

    /** One grant covers either top-up. Passing it between the two orders would never end the entry. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void ordersOfOneMemberWaitForBothTopUpsTogether() {
        fixture.removeOrder(2);
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, Side.SELL, 2, 100, TimeInForce.IOC);
        grantTopUp();
        assertThat(fixture.gatewayOutput).containsExactly("removed 2");

        grantTopUp();

        assertThat(fixture.gatewayOutput)
                .containsExactly("removed 2", "filled 1 2@100 2000+1000", "filled 3 2@100 2000+1000");
    }

    /** B635: neither slice may keep its grant while the order waits for the other's. */
    @Test
    void topUpsOfTwoMembersThatAlternateWithoutATradeTimeOut() {
        fixture.removeOrder(2);
        sendAllocation(/* member= */ 0, /* amount= */ 0, /* allowance= */ 0);
        fixture.placeOrder(3, FUNDED_ACCOUNT, Side.SELL, 2, 100, TimeInForce.IOC);

        for (int grantCount = 0; grantCount < 100; grantCount++) {
            fixture.advanceTime(TimeUnit.MILLISECONDS.toNanos(10));
            sendAllocation(/* member= */ grantCount % 2, /* amount= */ 1000, /* allowance= */ 0);
        }

        assertThat(fixture.gatewayOutput).anyMatch(report -> report.startsWith("removed 3"));
    }

    /** B592 */
    @Test
    void denialDecidesTheTopUpsOfAWaitingOrderButNotThoseOfALaterOrder() throws IOException {
        fixture.amendOrder(2, 3, 100);
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, Side.BUY, 2, 100, TimeInForce.DAY);
        fixture.restartFromSnapshot();
        denyTopUp(/* requestNumber= */ 1);
        assertThat(fixture.gatewayOutput)
                .contains("removed 1 insufficient_funds", "removed 3 insufficient_funds", "removed 2 ioc_unfilled");

        for (int order = 4; order < 64; order += 2) {
            fixture.gatewayOutput.clear();
            fixture.advanceTime(1);
            fixture.placeOrder(order, UNFUNDED_ACCOUNT, Side.BUY, 2, 100, TimeInForce.DAY);
            fixture.placeOrder(order + 1, FUNDED_ACCOUNT, Side.SELL, 2, 100, TimeInForce.IOC);
            assertThat(fixture.gatewayOutput).isEmpty();

            denyTopUp(/* requestNumber= */ order / 2);
            assertThat(fixture.gatewayOutput).contains("removed " + order + " insufficient_funds");
        }
    }

    private void denyTopUp(long requestNumber) {
        fixture.deliverMessage(
                SHARD_GROUP,
                fixture.beginMessage(new DenialEncoder())
                        .resource(ResourceIds.getFunds(1))
                        .threshold(1)
                        .requestNumber(requestNumber)
                        .returnedTotal(0)
                        .epoch(0));
    }

    private void grantTopUp() {
        sendAllocation(/* member= */ 1, /* amount= */ 1000, /* allowance= */ 1000);
    }

    private void sendAllocation(int member, long amount, long allowance) {
        fixture.deliverMessage(
                EngineFixture.LAYOUT.getShardGroup(member),
                fixture.beginMessage(new AllocationEncoder())
                        .resource(ResourceIds.getFunds(member))
                        .amount(amount)
                        .allowance(allowance)
                        .epoch(0)
                        .trimTarget(0)
                        .requestNumber(0)
                        .requestAgeNs(0)
                        .requiresReturn(Flag.FALSE));
    }
}
