package io.tidemark.engine;

import static io.tidemark.engine.EngineFixture.FUNDED_ACCOUNT;
import static io.tidemark.engine.EngineFixture.UNFUNDED_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.protocol.wire.ChangeEndEncoder;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.FenceEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchEncoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemoveOrdersEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Operations on more orders than one step. Each test starts with resting bids of one lot, with the keys 1 to 200. */
class EngineStepTest {
    private static final int STEP_SIZE = 10;
    private static final int ORDER_COUNT = 200;
    private static final int SHARD_GROUP = EngineFixture.LAYOUT.getShardGroup(0);

    private final EngineFixture fixture = new EngineFixture(STEP_SIZE, /* hasSecondContract= */ true);

    @BeforeEach
    void restOrders() {
        for (long key = 1; key <= ORDER_COUNT; key++) {
            fixture.placeOrder(key, UNFUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        }
    }

    @Test
    void sweepKeepsPriorityAndHoldsBackOnlyItsContract() throws IOException {
        fixture.placeOrder(201, FUNDED_ACCOUNT, Side.SELL, ORDER_COUNT - 1, 100, TimeInForce.IOC);
        assertThat(fixture.gatewayOutput).hasSizeLessThan(4 * STEP_SIZE);
        fixture.placeOrder(202, FUNDED_ACCOUNT, Side.SELL, 2, 100, TimeInForce.IOC);
        fixture.contract = 1;
        fixture.placeOrder(203, UNFUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        fixture.placeOrder(204, FUNDED_ACCOUNT, Side.SELL, 1, 100, TimeInForce.IOC);
        assertThat(listFilledKeys()).endsWith(203L, 204L).doesNotContain(202L);

        runSteps();

        assertThat(listFilledKeys().stream().filter(key -> key <= ORDER_COUNT))
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, ORDER_COUNT).boxed().toList());
        assertThat(listFilledKeys()).endsWith(199L, 201L, 200L, 202L);
        assertThat(fixture.gatewayOutput).endsWith("removed 202 ioc_unfilled");
    }

    @Test
    void heldOrderCanBeCancelledAndLosesItsPriorityByAReplace() throws IOException {
        fixture.placeOrder(201, FUNDED_ACCOUNT, Side.SELL, ORDER_COUNT - 1, 100, TimeInForce.IOC);
        for (long key = 202; key <= 204; key++) {
            fixture.placeOrder(key, FUNDED_ACCOUNT, Side.SELL, 1, 100, TimeInForce.DAY);
        }

        fixture.removeOrder(202);
        fixture.amendOrder(203, 2, 100);
        runSteps();

        assertThat(fixture.gatewayOutput).contains("removed 202");
        assertThat(listFilledKeys()).endsWith(200L, 204L).doesNotContain(202L, 203L);
    }

    @Test
    void killedOrdersNeverTradeAlthoughTheSwitchIsReleasedBeforeTheirCancel() throws IOException {
        setKillSwitch(Flag.TRUE);
        fixture.deliverMessage(SHARD_GROUP, fixture.beginMessage(new ChangeEndEncoder()));
        setKillSwitch(Flag.FALSE);
        fixture.amendOrder(ORDER_COUNT, 1, 101);
        fixture.placeOrder(201, UNFUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        fixture.placeOrder(202, FUNDED_ACCOUNT, Side.SELL, 1, 100, TimeInForce.IOC);

        runSteps();

        assertThat(listFilledKeys()).containsExactly(201L, 202L);
        assertThat(countRemovals("kill_switch")).isEqualTo(ORDER_COUNT);
        assertThat(fixture.shardOutput).containsOnlyOnce("change acknowledged");
    }

    @Test
    void changeIsAcknowledgedOnlyAfterItsLastCancel() throws IOException {
        setKillSwitch(Flag.TRUE);
        fixture.deliverMessage(SHARD_GROUP, fixture.beginMessage(new ChangeEndEncoder()));

        expectCompletion("kill_switch", "change acknowledged");
    }

    @Test
    void barrierFollowsTheLastCancelOfAFence() throws IOException {
        fixture.deliverMessage(
                SHARD_GROUP, fixture.beginMessage(new FenceEncoder()).gateway(0).epoch(0));

        expectCompletion("gateway_fenced", "barrier to ledger-0", "barrier to ledger-1");
    }

    @Test
    void fencedOrdersDoNotTradeWithThoseOfTheNextEpoch() throws IOException {
        fixture.deliverMessage(
                SHARD_GROUP, fixture.beginMessage(new FenceEncoder()).gateway(0).epoch(0));
        fixture.epoch = 1;
        fixture.placeOrder(201, FUNDED_ACCOUNT, Side.SELL, 1, 100, TimeInForce.DAY);

        runSteps();

        assertThat(listFilledKeys()).isEmpty();
        assertThat(fixture.engine.getLiveOrderCount()).isOne();
    }

    @Test
    void settlementStopsASweepAndClosesTheDayAfterTheLastCancel() throws IOException {
        fixture.placeOrder(201, FUNDED_ACCOUNT, Side.SELL, ORDER_COUNT, 100, TimeInForce.DAY);
        List<Long> filledKeys = listFilledKeys();

        fixture.deliverMessage(
                SHARD_GROUP, fixture.beginMessage(new CloseDayEncoder()).tradingDay(1));
        fixture.shardOutput.clear();
        while (fixture.engine.getLiveOrderCount() > 0) {
            assertThat(fixture.shardOutput).isEmpty();
            runStep();
        }

        assertThat(listFilledKeys()).isEqualTo(filledKeys);
        assertThat(fixture.shardOutput).containsExactly("day closed to ledger-0", "day closed to ledger-1");
    }

    @Test
    void selectionsThatArriveDuringAPassCoverAllEarlierOrdersAndNoLaterOnes() throws IOException {
        fixture.placeOrder(201, FUNDED_ACCOUNT, Side.SELL, 1, 120, TimeInForce.DAY);
        removeOrders(UNFUNDED_ACCOUNT, 0, Side.BUY);
        fixture.contract = 1;
        // These orders take slots that the pass has visited.
        fixture.placeOrder(202, FUNDED_ACCOUNT, Side.SELL, 1, 120, TimeInForce.DAY);
        fixture.placeOrder(203, FUNDED_ACCOUNT, Side.BUY, 1, 90, TimeInForce.DAY);
        removeOrders(FUNDED_ACCOUNT, 1, Side.SELL);
        fixture.placeOrder(204, FUNDED_ACCOUNT, Side.SELL, 1, 120, TimeInForce.DAY);

        runSteps();

        assertThat(countRemovals("cancel_requested")).isEqualTo(ORDER_COUNT + 1);
        assertThat(fixture.gatewayOutput).contains("removed 202 cancel_requested");
    }

    @Test
    void stepsWaitForAGatewayThatIsBehindUnlessItIsUnresponsive() {
        setKillSwitch(Flag.TRUE);
        for (int entry = 0; entry < 10; entry++) {
            fixture.advanceTime(BatchScheduler.MIN_INTERVAL_NS);
        }
        assertThat(fixture.gatewayOutput).hasSize(2 * STEP_SIZE);

        fixture.advanceTime(BatchScheduler.ACK_TIMEOUT_NS);
        assertThat(fixture.gatewayOutput).hasSize(3 * STEP_SIZE);

        fixture.isGatewayResponsive = false;
        fixture.advanceTime(BatchScheduler.MIN_INTERVAL_NS);
        assertThat(fixture.gatewayOutput).hasSize(4 * STEP_SIZE);
    }

    private void expectCompletion(String reason, String... shardOutput) throws IOException {
        while (countRemovals(reason) < ORDER_COUNT) {
            assertThat(fixture.shardOutput).isEmpty();
            runStep();
        }
        runStep();
        assertThat(fixture.shardOutput).containsExactly(shardOutput);
    }

    /** Allows twice the steps that the fills of all orders need. */
    private void runSteps() throws IOException {
        for (int step = 0; step < 4 * ORDER_COUNT / STEP_SIZE; step++) {
            runStep();
        }
    }

    private void runStep() throws IOException {
        assertThat(fixture.nowNs).as("log time").isLessThan(ORDER_COUNT * BatchScheduler.MIN_INTERVAL_NS);
        int reportCount = fixture.gatewayOutput.size();
        fixture.restartFromSnapshot();
        fixture.acknowledgeProbes();
        fixture.advanceTime(BatchScheduler.MIN_INTERVAL_NS);
        assertThat(fixture.gatewayOutput.size() - reportCount).isLessThanOrEqualTo(3 * STEP_SIZE);
    }

    private void setKillSwitch(Flag engaged) {
        fixture.deliverMessage(
                SHARD_GROUP,
                fixture.beginMessage(new KillSwitchEncoder())
                        .partyType(PartyType.GROUP)
                        .party(0)
                        .engaged(engaged));
    }

    private void removeOrders(int account, int contract, Side side) {
        fixture.deliverMessage(
                0,
                fixture.beginMessage(new RemoveOrdersEncoder())
                        .partyType(PartyType.ACCOUNT)
                        .party(account)
                        .contract(contract)
                        .side(side)
                        .reason(Reason.CANCEL_REQUESTED));
    }

    private long countRemovals(String reason) {
        return fixture.gatewayOutput.stream()
                .filter(line -> line.endsWith(reason))
                .count();
    }

    private List<Long> listFilledKeys() {
        return fixture.gatewayOutput.stream()
                .filter(line -> line.startsWith("filled"))
                .map(line -> Long.parseLong(line.split(" ", -1)[1]))
                .toList();
    }
}
