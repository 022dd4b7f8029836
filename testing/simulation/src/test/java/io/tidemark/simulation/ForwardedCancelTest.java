package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.replication.simulated.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel reaches the engine while the gateway commits it. */
class ForwardedCancelTest extends ScriptedTest {
    private static final long OTHER_CLIENT_ID = 1L << 40;

    @Test
    void orderLeavesTheBookBeforeTheGatewayCommitsAndALostCommitIsInvisible() {
        SimulatedRequest.NewOrder order = createBuy(0, 2, "100");
        assertSucceeds(order);
        cutLeaderFromFollowers();

        Call cancel = exchange.sendRequest(createCancel(order));
        runForMs(10);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
        assertThat(cancel.isAnswered()).isFalse();
        exchange.waitUntil("the next leader responds", cancel::isAnswered);
        assertThat(cancel.getReason()).isEqualTo(Reason.NONE);
        healFaults();
        assertThat(describeEvents(order)).containsExactly("accepted 2", "cancelled 2 cancel_requested");
        assertWithdrawable("1000");
    }

    @Test
    void orderEndsEvenIfItsClientNeverRepeatsTheLostCancel() {
        SimulatedRequest.NewOrder order = createBuy(0, 2, "100");
        assertSucceeds(order);
        SimulatedNode<?> leader = cutLeaderFromFollowers();

        submitBatch(leader, createBatch(OTHER_CLIENT_ID, createCancel(order)));
        runForMs(6000);

        assertThat(describeEvents(order)).containsExactly("accepted 2", "cancelled 2 cancel_requested");
        assertWithdrawable("1000");
    }

    /** B591. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCancelDelaysNoExpiryOfAPosition(boolean isRemovalDelayed) {
        assertSucceeds(createSell(COUNTERPARTY, 4, "100"), createBuy(0, 4, "100"));
        SimulatedRequest.NewOrder order = createBuy(0, 2, "90");
        assertSucceeds(order);
        exchange.enableSnapshotChecks();
        if (isRemovalDelayed) {
            exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        }
        submitBatch(cutLeaderFromFollowers(), createBatch(OTHER_CLIENT_ID, createCancel(order)));
        runForMs(1_000);

        var expiry = new Command.Expiry("C0", Prices.parse("100"));
        assertResponse(createCommand(new Command.Settle(null, List.of(), null, null, List.of(expiry))), Reason.NONE);
        exchange.getCluster().healFaults();
        runForMs(1_000);

        assertThat(describeEvents(order)).containsExactly("accepted 2", "cancelled 2 cancel_requested");
        assertThat(exchange.getGateway(0).getView().copyPositions().getEntryCount(0))
                .isZero();
    }

    @Test
    void cancelIsNotConfirmedBeforeTheEngineCommitsIt() {
        SimulatedRequest.NewOrder order = createBuy(0, 2, "100");
        assertSucceeds(order);
        long syncNs = Duration.ofMillis(200).toNanos();
        exchange.getCluster()
                .getGroupNodes(getEngineGroup(0))
                .forEach(node -> node.getDisk().setLatency(syncNs, syncNs));

        Call cancel = exchange.sendRequest(createCancel(order));
        runForMs(190);

        assertThat(cancel.isAnswered()).isFalse();
        exchange.waitUntil("the cancel is confirmed", cancel::isAnswered);
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    @Test
    void repeatedCancelIsNotForwarded() {
        SimulatedRequest.NewOrder order = createBuy(0, 2, "100");
        long clientId = 1L << 32;
        assertResponse(createCancel(order), Reason.UNKNOWN_ORDER);
        assertResponse(order, Reason.NONE);

        assertThat(listForwardTargets(createBatch(clientId, createCancel(order))))
                .isEmpty();
        assertThat(listForwardTargets(createBatch(OTHER_CLIENT_ID, createCancel(order))))
                .containsExactly(getEngineGroup(0));
    }

    private List<Integer> listForwardTargets(UnsafeBuffer batch) {
        List<Integer> groups = new ArrayList<>();
        exchange.getGateway(0)
                .forwardCommand(batch, 0, batch.capacity(), (group, buffer, offset, length) -> groups.add(group));
        return groups;
    }

    private SimulatedNode<?> cutLeaderFromFollowers() {
        SimulatedNode<?> leader = exchange.getCluster().findLeader(0).orElseThrow();
        exchange.getCluster()
                .getGroupNodes(0)
                .forEach(node -> exchange.getCluster().getNetwork().blockLink(leader.getId(), node.getId()));
        return leader;
    }

    private static void submitBatch(SimulatedNode<?> leader, UnsafeBuffer batch) {
        assertThat(leader.getReplica().submit(batch, 0, batch.capacity())).isTrue();
        leader.wakeUp();
    }

    private static UnsafeBuffer createBatch(long clientId, SimulatedRequest request) {
        byte[] header = Messages.encode(
                new RequestBatchEncoder(), batch -> batch.clientId(clientId).firstRequestId(clientId));
        byte[] message = request.encodeMessage();
        var batch = new UnsafeBuffer(new byte[header.length + message.length]);
        batch.putBytes(0, header);
        batch.putBytes(header.length, message);
        return batch;
    }
}
