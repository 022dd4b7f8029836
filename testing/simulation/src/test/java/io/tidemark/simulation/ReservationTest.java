package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.log.GroupChecker;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReservationRequestEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.simulated.SimulatedNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The counterparty's gateways 0 and 2 and the two engines each start with 12 of its 50 lots. */
class ReservationTest extends ScriptedTest {
    private static final int GATEWAY = 2;
    private static final long UNUSED_REQUEST_ID = 7;

    /** Adds a second audit, which restarts a group from a snapshot after each of its entries while a reservation is open. */
    ReservationTest() {
        var checker = new ClusterChecker(
                exchange.getOpeningBooks(),
                exchange.getLayout(),
                exchange.getConfig().policy());
        List<ReplicatedState<GroupChecker>> states = new ArrayList<>();
        for (int group = 0; group < exchange.getLayout().getGroupCount(); group++) {
            states.add(createState(checker, group));
        }
        exchange.addCommitListener((group, buffer, offset, length) -> {
            states.get(group).applyEntry(buffer, offset, length);
            if ((group == GATEWAY || group == getEngineGroup(0))
                    && !exchange.getEngine(0).listReservations().isEmpty()) {
                states.set(group, copyState(states.get(group), createState(checker, group)));
            }
        });
    }

    @Test
    void missIsAcceptedAfterTwoCommits() {
        assertSucceeds(createBuy(COUNTERPARTY, 12, "100"));
        long syncNs = Duration.ofMillis(20).toNanos();
        for (int group : List.of(GATEWAY, getEngineGroup(0))) {
            listNodes(group).forEach(node -> node.getDisk().setLatency(syncNs, syncNs));
        }

        Call call = exchange.sendRequest(createBuy(COUNTERPARTY, 10, "100"));
        exchange.waitUntil("the order is decided", call::isAnswered);

        assertThat(call.getReason()).isEqualTo(Reason.NONE);
        assertThat(call.getLatencyNs()).isBetween(2 * syncNs, 5 * syncNs / 2);
    }

    @Test
    void orderWhoseFirstCommitIsLostTakesItsLotsOnce() {
        assertSucceeds(createBuy(COUNTERPARTY, 12, "100"));
        SimulatedNode<?> leader = exchange.getCluster().findLeader(GATEWAY).orElseThrow();
        listNodes(GATEWAY).forEach(node -> blockLink(leader, node));
        SimulatedRequest.NewOrder order = createBuy(COUNTERPARTY, 5, "100");

        Call call = exchange.sendRequest(order);
        runForMs(10);

        assertThat(exchange.getEngine(0).listReservations()).hasSize(1);
        assertThat(call.isAnswered()).isFalse();
        exchange.waitUntil("the next leader responds", call::isAnswered);
        healFaults();
        assertThat(describeEvents(order)).containsExactly("accepted 5");
        assertRemainingLots(33);
    }

    @Test
    void reservationWithoutAnOrderIsReleased() {
        reserveLots(12);
        exchange.waitUntilQuiescent();

        assertRemainingLots(50);
    }

    @Test
    void orderWithoutFundsIsNotAcceptedByItsReservation() {
        assertSucceeds(createBuy(0, 8, "50"));

        assertResponse(createBuy(0, 9, "100"), Reason.INSUFFICIENT_FUNDS);

        exchange.waitUntilQuiescent();
        assertThat(exchange.getEngine(0).listReservations()).isEmpty();
        assertFunds("800", "0");
    }

    @ParameterizedTest(name = "on engine {0}")
    @ValueSource(ints = {0, 1})
    void unusedReservationCausesNoReject(int contract) {
        long delayNs = Duration.ofMillis(50).toNanos();
        for (SimulatedNode<?> source : listNodes(GATEWAY)) {
            listNodes(getEngineGroup(0))
                    .forEach(node ->
                            exchange.getCluster().getNetwork().setLinkDelay(source.getId(), node.getId(), delayNs));
        }
        reserveLots(12);

        assertResponse(createOrder(COUNTERPARTY_ON_GATEWAY_0, contract, Side.BUY, Effect.OPEN, 50, "100"), Reason.NONE);
    }

    @Test
    void reservationOfALostGatewayEndsOnlyWithItsFence() {
        listNodes(GATEWAY).forEach(SimulatedNode::pauseProcess);
        reserveLots(12);

        runForMs(8_000);
        assertThat(exchange.getEngine(0).listReservations()).hasSize(1);

        runForMs(7_000);
        assertRemainingLots(50);
        healFaults();
        assertResponse(createBuy(COUNTERPARTY, 1, "100"), Reason.MEMBER_POSITION_LIMIT);
    }

    @Test
    void reservationOfAGatewayThatIsCutOffCountsLikeALiveOrder() {
        blockLinks(getEngineGroup(0), GATEWAY);
        reserveLots(12);

        assertResponse(createBuy(COUNTERPARTY_ON_GATEWAY_0, 39, "100"), Reason.MEMBER_POSITION_LIMIT);
        assertResponse(createBuy(COUNTERPARTY_ON_GATEWAY_0, 38, "100"), Reason.NONE);
    }

    @Test
    void orderAfterALowerLimitCannotUseAnEarlierReservation() {
        assertSucceeds(createBuy(COUNTERPARTY_ON_GATEWAY_0, 12, "100"));
        blockLinks(getEngineGroup(0), GATEWAY);
        reserveLots(12);
        Call command = exchange.sendRequest(createCommand(new Command.SetPositionLimit(Scope.MEMBER, "M1", "P", 12)));
        runForMs(100);

        Call call = exchange.sendRequest(createBuy(COUNTERPARTY, 12, "100"));
        runForMs(300);
        assertThat(command.isAnswered())
                .as("the reservation may belong to an order in transit")
                .isFalse();
        healFaults();

        assertThat(call.getReason()).isEqualTo(Reason.MEMBER_POSITION_LIMIT);
        assertThat(command.getReason()).isEqualTo(Reason.NONE);
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(1);
    }

    /** Submits the request of a gateway's leader that then failed to commit the order. */
    private void reserveLots(int quantity) {
        byte[] request = Messages.encode(
                new ReservationRequestEncoder(),
                encoder -> encoder.requestId(UNUSED_REQUEST_ID)
                        .epoch(0)
                        .account(COUNTERPARTY)
                        .contract(0)
                        .quantity(quantity)
                        .side(Side.BUY)
                        .gateway(GATEWAY));
        SimulatedNode<?> leader =
                exchange.getCluster().findLeader(getEngineGroup(0)).orElseThrow();
        assertThat(leader.getReplica().submit(new UnsafeBuffer(request), 0, request.length))
                .isTrue();
        leader.wakeUp();
        exchange.waitUntil(
                "the engine reserves the lots",
                () -> !exchange.getEngine(0).listReservations().isEmpty());
    }

    private ReplicatedState<GroupChecker> createState(ClusterChecker checker, int group) {
        return new ReplicatedState<>(
                exchange.getLayout().getGroupCount(), outbox -> checker.createStateMachine(group, outbox));
    }

    private static ReplicatedState<GroupChecker> copyState(
            ReplicatedState<GroupChecker> source, ReplicatedState<GroupChecker> target) {
        try {
            var snapshot = new ByteArrayOutputStream();
            source.writeSnapshot(new DataOutputStream(snapshot));
            target.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
            return target;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void assertRemainingLots(int lots) {
        assertThat(exchange.getEngine(0).listReservations()).isEmpty();
        assertResponse(createBuy(COUNTERPARTY_ON_GATEWAY_0, lots, "100"), Reason.NONE);
        assertResponse(createBuy(COUNTERPARTY_ON_GATEWAY_0, 1, "100"), Reason.MEMBER_POSITION_LIMIT);
    }

    private void blockLinks(int sourceGroup, int destinationGroup) {
        listNodes(sourceGroup).forEach(source -> listNodes(destinationGroup).forEach(node -> blockLink(source, node)));
    }

    private void blockLink(SimulatedNode<?> source, SimulatedNode<?> destination) {
        exchange.getCluster().getNetwork().blockLink(source.getId(), destination.getId());
    }

    private List<? extends SimulatedNode<?>> listNodes(int group) {
        return exchange.getCluster().getGroupNodes(group);
    }
}
