package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.gateway.cancel.MassCancels;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.ClientConnectedEncoder;
import io.tidemark.protocol.wire.ClientDisconnectedEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchEncoder;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReduceFrozenEncoder;
import io.tidemark.protocol.wire.RemovalProbeDecoder;
import io.tidemark.protocol.wire.RemoveOrdersDecoder;
import io.tidemark.protocol.wire.Side;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Operations on more orders than one step. Each test starts with the orders 1 to 40 of a member, which freeze 10.00 each. */
class StepTest extends GatewayFixture {
    private static final int STEP_SIZE = 4;
    private static final int ORDER_COUNT = 40;
    private static final long OTHER_ORDER_ID = 1_000;

    StepTest() {
        super(new AllocationPolicy(AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS, STEP_SIZE));
    }

    @BeforeEach
    void placeOrders() {
        for (long orderId = 1; orderId <= ORDER_COUNT; orderId++) {
            placeOrder(orderId % 2 == 0 ? ACCOUNT : GROUP_ACCOUNT, orderId, 1, 100);
        }
        clientId = 2 * CLIENT_ID;
        placeOrder(OTHER_ACCOUNT, OTHER_ORDER_ID, 1, 100);
    }

    @Test
    void largeMassCancelSendsItsSelectionToTheEngine() {
        sendMassCancel(MEMBER, -1, -1, Side.NULL_VAL);

        assertThat(engine.listUnreadTemplateIds())
                .containsExactly(RemoveOrdersDecoder.TEMPLATE_ID, RemovalProbeDecoder.TEMPLATE_ID);
        runEngine();
        expectCancels(Reason.CANCEL_REQUESTED, 1, ORDER_COUNT);
    }

    @Test
    void smallMassCancelNeedsNoStepBesideManyOrdersOfAnotherMember() {
        sendMassCancel(OTHER_MEMBER, -1, -1, Side.NULL_VAL);
        runEngine();

        expectEvents("cancelled 1000 x1 10.00 cancel_requested");
    }

    @Test
    void floodOfMassCancelsIsNeverRefusedAndSendsABoundedNumberOfSelections() {
        int burstCount = (int) (MassCancels.BURST_NS / MassCancels.CHARGE_PER_SELECTION_NS) + 1;
        sendRequests(Collections.nCopies(
                3 * burstCount,
                Messages.encode(
                        new MassCancelEncoder(),
                        request ->
                                request.member(MEMBER).account(-1).contract(-1).side(Side.SELL))));
        long lastRequestId = sendMassCancel(MEMBER, -1, -1, Side.BUY);

        assertThat(results).doesNotContainKey(lastRequestId);
        assertThat(Collections.frequency(engine.listUnreadTemplateIds(), RemoveOrdersDecoder.TEMPLATE_ID))
                .isEqualTo(burstCount);
        runEngine();
        runSteps();
        expectCancels(Reason.CANCEL_REQUESTED, 1, ORDER_COUNT);
        assertThat(results.values()).hasSize(3 * burstCount + 1).containsOnly(Reason.NONE);
    }

    @Test
    void massCancelInStepsIsConfirmedBehindItsLastRemoval() {
        replicas.unresponsiveGroups.set(ENGINE_GROUP);
        long requestId = sendMassCancel(MEMBER, -1, -1, Side.NULL_VAL);
        advanceTime(Duration.ofSeconds(1));

        while (engine.listOrders().size() > 1) {
            assertThat(results).isEmpty();
            engine.readMessage();
            deliverEngineReports();
        }

        runEngine();
        assertThat(results).containsEntry(requestId, Reason.NONE);
    }

    @Test
    void killSwitchCancelsInStepsWhileTheEngineIsUnresponsive() {
        replicas.unresponsiveGroups.set(ENGINE_GROUP);

        sendFromShard(
                new KillSwitchEncoder(),
                message -> message.partyType(PartyType.MEMBER).party(MEMBER).engaged(Flag.TRUE));

        assertThat(engine.listUnreadTemplateIds()).hasSize(STEP_SIZE).doesNotContain(RemoveOrdersDecoder.TEMPLATE_ID);
        runSteps();
        expectCancels(Reason.KILL_SWITCH, 1, ORDER_COUNT);
    }

    @Test
    void disconnectCancelsInStepsAndSparesLaterOrders() {
        applyCommand(Messages.encode(new ClientConnectedEncoder(), command -> command.clientId(CLIENT_ID)));
        applyCommand(Messages.encode(new ClientDisconnectedEncoder(), command -> command.clientId(CLIENT_ID)));
        clientId = CLIENT_ID;
        placeOrder(ACCOUNT, ORDER_COUNT + 1, 1, 100);

        runSteps();

        expectCancels(Reason.DISCONNECTED, 1, ORDER_COUNT);
    }

    @Test
    void shortfallCancelsExactlyTheNewestOrdersInStepsAlthoughItIsRepeated() {
        for (int step = 0; step < ORDER_COUNT; step++) {
            sendFromShard(
                    new ReduceFrozenEncoder(), target -> target.member(MEMBER).maxFrozen(135_00));
            runStep();
        }

        expectCancels(Reason.SHORTFALL, 14, ORDER_COUNT);
    }

    @Test
    void shortfallCancelsClosesInSteps() {
        sendMassCancel(MEMBER, -1, -1, Side.NULL_VAL);
        runEngine();
        placeOrder(HOLDING_ACCOUNT, 100, Side.SELL, 10, 100);
        fillOrder(100, 10, 100);
        for (long orderId = 101; orderId <= 110; orderId++) {
            sendSell(orderId, 1, Effect.CLOSE);
            runLedger();
        }
        runEngine();

        sendFromShard(new ReduceFrozenEncoder(), target -> target.member(MEMBER).maxFrozen(25_00));
        runSteps();

        expectCancels(Reason.SHORTFALL, 103, 110);
    }

    private void runSteps() {
        for (int step = 0; step < 2 * ORDER_COUNT / STEP_SIZE; step++) {
            runStep();
        }
    }

    private void runStep() {
        assertThat(engine.listUnreadTemplateIds()).as("cancels and a probe").hasSizeLessThanOrEqualTo(STEP_SIZE + 1);
        runEngine();
        advanceTime(Duration.ofNanos(BatchScheduler.MIN_INTERVAL_NS));
    }

    private void expectCancels(Reason reason, long firstOrderId, long lastOrderId) {
        List<Long> expected =
                LongStream.rangeClosed(firstOrderId, lastOrderId).boxed().toList();
        assertThat(events.stream().filter(event -> event.reason() == reason).map(Event::orderId))
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(engine.listOrders())
                .hasSize(view.getLiveOrderCount())
                .anyMatch(order -> order.account == OTHER_ACCOUNT);
    }
}
