package io.tidemark.engine;

import static io.tidemark.engine.EngineFixture.FUNDED_ACCOUNT;
import static io.tidemark.engine.EngineFixture.LAYOUT;
import static io.tidemark.engine.EngineFixture.UNFUNDED_ACCOUNT;
import static io.tidemark.protocol.wire.Side.BUY;
import static io.tidemark.protocol.wire.Side.SELL;
import static io.tidemark.protocol.wire.TimeInForce.DAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.BeginRecoveryEncoder;
import io.tidemark.protocol.wire.DenialEncoder;
import io.tidemark.protocol.wire.EnableCancelOnDisconnectEncoder;
import io.tidemark.protocol.wire.FenceEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EngineTest {
    private static final long UNFUNDED_RESOURCE = ResourceIds.getFunds(1);
    private static final int SHARD_GROUP = LAYOUT.getShardGroup(1);

    private final EngineFixture fixture = new EngineFixture();

    @Test
    void lossOfTheGatewayCancelsAnOrderWhoseSessionEnabledTheOptionLater() {
        fixture.placeOrder(1, FUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        fixture.placeOrder(2, FUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        fixture.deliverMessage(
                0, fixture.beginMessage(new EnableCancelOnDisconnectEncoder()).orderKey(1));

        byte[] command = fixture.engine.encodeLossCommand(0);
        fixture.engine.onCommand(new UnsafeBuffer(command), 0, command.length);
        fixture.advanceTime(0);

        assertThat(fixture.gatewayOutput).containsExactly("removed 1 disconnected");
    }

    @Test
    void orderTradesOnlyAfterItsTopUpArrivesAndItsAccountWaitsBehindIt() throws IOException {
        parkSellOrder();
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, SELL, 1, 110, DAY);
        fixture.placeOrder(4, FUNDED_ACCOUNT, SELL, 1, 110, DAY);
        assertThat(fixture.gatewayOutput).containsExactly("filled 1 1@110 1100+0", "filled 4 1@110 1100+0");
        fixture.gatewayOutput.clear();

        fixture.restartFromSnapshot();
        fixture.deliverMessage(SHARD_GROUP, createGrant());
        assertThat(fixture.gatewayOutput)
                .containsExactly(
                        "filled 1 2@110 2200+0",
                        "filled 2 2@110 2000+200",
                        "filled 1 1@110 1100+0",
                        "filled 3 1@110 1100+0");
    }

    /** B911 */
    @Test
    void grantInTheEntryOfARecoveryCausesNoTrade() {
        parkSellOrder();
        byte[] command = Messages.encode(new BeginRecoveryEncoder(), recovery -> recovery.skippedNumberCount(1));

        fixture.engine.onCommand(new UnsafeBuffer(command), 0, command.length);
        fixture.deliverMessage(SHARD_GROUP, createGrant());

        assertThat(fixture.gatewayOutput).containsExactly("removed 2 halted");
    }

    @Test
    void deniedTopUpCancelsTheOrder() {
        parkSellOrder();
        fixture.deliverMessage(
                SHARD_GROUP,
                fixture.beginMessage(new DenialEncoder())
                        .resource(UNFUNDED_RESOURCE)
                        .threshold(1)
                        .requestNumber(1)
                        .returnedTotal(0)
                        .epoch(0));
        assertThat(fixture.gatewayOutput).containsExactly("removed 2 insufficient_funds");
    }

    @Test
    void lateTopUpCancelsTheOrder() {
        parkSellOrder();
        // The park timeout, and then the report of the working lots.
        fixture.advanceToNextDeadline();
        fixture.advanceToNextDeadline();
        assertThat(fixture.gatewayOutput).isEmpty();

        fixture.advanceToNextDeadline();
        assertThat(fixture.gatewayOutput).containsExactly("removed 2 credit_unavailable");
    }

    @Test
    void cancelOfAWaitingOrderUnblocksItsAccount() {
        parkSellOrder();
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, SELL, 1, 110, DAY);
        fixture.removeOrder(2);
        assertThat(fixture.gatewayOutput)
                .containsExactly("removed 2", "filled 1 1@110 1100+0", "filled 3 1@110 1100+0");
    }

    @Test
    void replaceThatRaisesTheFreezeEndsTheWait() {
        parkSellOrder();
        fixture.amendOrder(2, 2, 110);
        assertThat(fixture.gatewayOutput)
                .containsExactly("amended 2", "filled 1 2@110 2200+0", "filled 2 2@110 2200+0");
    }

    @Test
    void fenceCancelsTheEpochsOrdersAndSendsBarriersBehindItsFills() {
        fixture.placeOrder(8, FUNDED_ACCOUNT, BUY, 1, 100, DAY);
        fixture.placeOrder(9, UNFUNDED_ACCOUNT, SELL, 1, 100, DAY);
        parkSellOrder();
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, SELL, 1, 110, DAY);
        fixture.epoch = 1;
        fixture.placeOrder(4, FUNDED_ACCOUNT, BUY, 1, 110, DAY);
        fixture.gatewayOutput.clear();

        for (int repeat = 0; repeat < 2; repeat++) {
            fixture.deliverMessage(
                    SHARD_GROUP,
                    fixture.beginMessage(new FenceEncoder()).gateway(0).epoch(0));
        }
        fixture.epoch = 0;
        fixture.placeOrder(5, FUNDED_ACCOUNT, SELL, 1, 110, DAY);

        assertThat(fixture.gatewayOutput)
                .containsExactly(
                        "fenced",
                        "removed 1 gateway_fenced",
                        "removed 2 gateway_fenced",
                        "removed 3 gateway_fenced",
                        "removed 5 gateway_fenced");
        assertThat(fixture.shardOutput)
                .containsExactly(
                        "fill to ledger-0",
                        "fill to ledger-1",
                        "fill to ledger-0",
                        "barrier to ledger-0",
                        "barrier to ledger-1");
        assertThat(fixture.engine.getLiveOrderCount()).isEqualTo(1);
    }

    @Test
    void unresponsiveGatewayReceivesOnlyTheLatestMarkWhenItReturns() {
        fixture.isGatewayResponsive = false;
        for (int price = 101; price <= 103; price++) {
            fixture.placeOrder(2L * price, FUNDED_ACCOUNT, BUY, 20 * (price - 100), price, DAY);
            fixture.placeOrder(2L * price + 1, UNFUNDED_ACCOUNT, SELL, 20 * (price - 100), price, DAY);
        }
        fixture.advanceToNextDeadline();
        assertThat(fixture.gatewayMarks).isEmpty();

        fixture.isGatewayResponsive = true;
        fixture.removeOrder(1);
        assertThat(fixture.gatewayMarks).containsExactly(103L);
    }

    private void parkSellOrder() {
        fixture.placeOrder(1, FUNDED_ACCOUNT, BUY, 10, 110, DAY);
        fixture.placeOrder(2, UNFUNDED_ACCOUNT, SELL, 2, 100, DAY);
    }

    private AllocationEncoder createGrant() {
        return fixture.beginMessage(new AllocationEncoder())
                .resource(UNFUNDED_RESOURCE)
                .amount(200)
                .allowance(0)
                .epoch(0)
                .trimTarget(0)
                .requestNumber(1)
                .requestAgeNs(0)
                .requiresReturn(Flag.FALSE);
    }
}
