package io.tidemark.engine;

import static io.tidemark.engine.EngineFixture.FUNDED_ACCOUNT;
import static io.tidemark.engine.EngineFixture.UNFUNDED_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The requests that wait off the book while the ledger is silent. */
class RequestOrderTest {
    private static final int MAX_WAITING_COUNT = 4_096;
    private static final int WHOLE_LIMIT = 1_000_000;

    private final EngineFixture fixture = new EngineFixture();

    @Test
    void memberWithTooManyWaitingRequestsIsOverloadedAndOthersAreNot() throws IOException {
        fixture.lacksGatewayLots = true;
        for (int key = 1; key <= MAX_WAITING_COUNT; key++) {
            fixture.placeOrder(key, FUNDED_ACCOUNT, Side.BUY, WHOLE_LIMIT, 100, TimeInForce.DAY);
        }
        fixture.restartFromSnapshot();

        fixture.placeOrder(5_000, FUNDED_ACCOUNT, Side.BUY, WHOLE_LIMIT, 100, TimeInForce.DAY);
        fixture.placeOrder(5_001, UNFUNDED_ACCOUNT, Side.BUY, WHOLE_LIMIT, 100, TimeInForce.DAY);
        fixture.removeOrder(1);
        fixture.placeOrder(5_002, FUNDED_ACCOUNT, Side.BUY, WHOLE_LIMIT, 100, TimeInForce.DAY);

        assertThat(fixture.gatewayOutput).containsExactly("removed 5000 overloaded", "removed 1");
    }

    @Test
    void sweepThatWaitedAndWasHeldStillPrecedesTheAccountsLaterOrder() throws IOException {
        var stepFixture = new EngineFixture(/* stepSize= */ 10, /* hasSecondContract= */ true);
        stepFixture.placeOrder(1, FUNDED_ACCOUNT, Side.BUY, 1, 110, TimeInForce.DAY);
        for (int key = 2; key <= 30; key++) {
            stepFixture.placeOrder(key, FUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        }
        stepFixture.placeOrder(101, UNFUNDED_ACCOUNT, Side.SELL, 30, 100, TimeInForce.IOC);
        stepFixture.contract = 1;
        stepFixture.placeOrder(31, FUNDED_ACCOUNT, Side.BUY, 1, 110, TimeInForce.DAY);
        stepFixture.placeOrder(102, UNFUNDED_ACCOUNT, Side.SELL, 1, 100, TimeInForce.IOC);
        stepFixture.contract = 0;
        stepFixture.placeOrder(103, UNFUNDED_ACCOUNT, Side.SELL, 1, 100, TimeInForce.IOC);

        grantTopUp(stepFixture);
        stepFixture.restartFromSnapshot();
        grantTopUp(stepFixture);
        for (int count = 0; count < 10; count++) {
            stepFixture.acknowledgeProbes();
            stepFixture.advanceTime(BatchScheduler.MIN_INTERVAL_NS);
        }

        assertThat(stepFixture.gatewayOutput)
                .filteredOn(line -> line.startsWith("filled 101 "))
                .hasSize(30);
        assertThat(stepFixture.gatewayOutput).contains("removed 103 ioc_unfilled");
    }

    @Test
    void replaceOfAnOrderThatWaitsForATopUpFollowsTheOrdersSentBeforeIt() {
        fixture.placeOrder(1, FUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        fixture.placeOrder(2, UNFUNDED_ACCOUNT, Side.SELL, 1, 90, TimeInForce.DAY);
        fixture.placeOrder(3, UNFUNDED_ACCOUNT, Side.BUY, 1, 105, TimeInForce.IOC);

        fixture.amendOrder(2, 1, 105);

        assertThat(fixture.gatewayOutput).containsExactly("amended 2", "removed 3 ioc_unfilled");
    }

    /** Grants what one lot lacks that was frozen at 100 and trades at 110. */
    private static void grantTopUp(EngineFixture fixture) {
        fixture.deliverMessage(
                EngineFixture.LAYOUT.getShardGroup(1),
                fixture.beginMessage(new AllocationEncoder())
                        .resource(ResourceIds.getFunds(1))
                        .amount(100)
                        .allowance(100)
                        .epoch(0)
                        .trimTarget(0)
                        .requestNumber(0)
                        .requestAgeNs(0)
                        .requiresReturn(Flag.FALSE));
    }
}
