package io.tidemark.server.session.admission;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.BETA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.OrderWindowDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.session.GatewayService;
import io.tidemark.server.session.SimulatedServers;
import io.tidemark.server.session.TestClient;
import io.tidemark.server.session.TestClient.Event;
import io.tidemark.server.session.TestFrames;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway whose commits take about 30 ms, so that its window grows to 100 requests, which limits a member to about 3,000 orders/s. */
class AdmissionControlTest {
    private static final int STEP_MS = 10;
    private static final int FLOOD_ORDERS_PER_STEP = 150;
    private static final int PEAK_ORDERS_PER_STEP = 22;

    private SimulatedServers servers;
    private TestClient alpha;
    private TestClient beta;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("max_requests_in_flight", "100"));
        alpha = servers.openSession(GATEWAY, "ALPHA");
        beta = servers.openSession(GATEWAY, "BETA");
        alpha.sendOrders(ALPHA_ACCOUNT, 1);
        beta.sendOrders(BETA_ACCOUNT, 1);
        servers.runFor(Duration.ofSeconds(2));
        servers.getCluster().getGroupNodes(GATEWAY).forEach(node -> node.setMaxCpuWait(MILLISECONDS.toNanos(15)));
    }

    @Test
    void floodIsRejectedWhileItsCancelsAndOtherMembersPass() {
        sendTraffic(FLOOD_ORDERS_PER_STEP, 1_500);
        alpha.sendRequests(TestFrames.encodeCancel(ALPHA_ACCOUNT, 1));
        sendTraffic(FLOOD_ORDERS_PER_STEP, 200);

        assertThat(alpha.events).anyMatch(event -> event.type() == EventType.CANCELLED);
        assertThat(countExcess(alpha)).isGreaterThan(alpha.events.size() / 2);
        assertThat(beta.events).hasSizeGreaterThan(150).allMatch(event -> event.type() == EventType.ACCEPTED);
    }

    @Test
    void requestsThatAwaitSlowCommitsDoNotFillTheWindow() {
        sendTraffic(/* alphaOrdersPerStep= */ 18, 3_000);

        assertThat(alpha.events).hasSizeGreaterThan(5_200).allMatch(event -> event.type() == EventType.ACCEPTED);
    }

    @Test
    void catchUpAfterTwoStallsIsNoOverload(@TempDir Path directory) throws IOException {
        startPeakLoad(directory);

        for (int stall = 0; stall < 2; stall++) {
            servers.getCluster().getGroupNodes(GATEWAY).forEach(SimulatedNode::pauseProcess);
            sendTraffic(PEAK_ORDERS_PER_STEP, 250);
            servers.getCluster().getGroupNodes(GATEWAY).forEach(SimulatedNode::resumeProcess);
            sendTraffic(PEAK_ORDERS_PER_STEP, 300);
        }
        sendTraffic(PEAK_ORDERS_PER_STEP, 3_000);

        assertThat(countExcess(alpha)).isZero();
        assertThat(alpha.events).hasSizeGreaterThan(700 * PEAK_ORDERS_PER_STEP);
    }

    /** The capacity follows random CPU waits, so the cases differ in the start of the slowdown. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110})
    void usualLoadIsRejectedOnceTheCapacityHasFallenBelowIt(int phaseMs, @TempDir Path directory) throws IOException {
        startPeakLoad(directory);
        sendTraffic(PEAK_ORDERS_PER_STEP, phaseMs);
        servers.getCluster().getGroupNodes(GATEWAY).forEach(node -> node.setMaxCpuWait(MILLISECONDS.toNanos(45)));

        sendTraffic(PEAK_ORDERS_PER_STEP, 2_000);

        assertThat(countExcess(alpha)).isPositive();
    }

    @Test
    void finiteBurstWaitsAndIsAccepted() {
        for (int batch = 0; batch < 29; batch++) {
            alpha.sendOrders(ALPHA_ACCOUNT, 100);
        }
        sendTraffic(0, 600);
        assertThat(alpha.events).hasSizeLessThan(2_901);

        assertThat(alpha.awaitEvents(2_901)).allMatch(event -> event.type() == EventType.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6_000})
    void nextLeaderContinuesTheOverloadAndEachRequestGetsOneEvent(int pauseMs) {
        sendTraffic(FLOOD_ORDERS_PER_STEP, 1_500);
        sendTraffic(0, pauseMs);
        servers.getCluster().findLeader(GATEWAY).orElseThrow().crashProcess();
        List<Event> earlierEvents = alpha.events;
        alpha = servers.openSession(GATEWAY, "ALPHA");
        beta = servers.openSession(GATEWAY, "BETA");
        servers.runFor(Duration.ofMillis(100));
        long inheritedCount = countExcess(alpha);

        alpha.skipOrderIds(1_000_000);
        sendTraffic(FLOOD_ORDERS_PER_STEP, 300);

        assertThat(countExcess(alpha) - inheritedCount).isGreaterThan(1_000);
        assertThat(alpha.events).startsWith(earlierEvents.toArray(Event[]::new));
        assertThat(alpha.events.stream().map(Event::sequence).toList())
                .isEqualTo(
                        LongStream.rangeClosed(1, alpha.events.size()).boxed().toList());
    }

    @Test
    void nextLeaderContinuesTheOverloadOnlyForTheMemberThatCausedIt() {
        sendTraffic(FLOOD_ORDERS_PER_STEP, 1_500);
        servers.getCluster().findLeader(GATEWAY).orElseThrow().crashProcess();
        alpha = servers.openSession(GATEWAY, "ALPHA");
        beta = servers.openSession(GATEWAY, "BETA");
        alpha.skipOrderIds(1_000_000);
        beta.skipOrderIds(1_000_000);

        for (int batch = 0; batch < 5; batch++) {
            beta.sendOrders(BETA_ACCOUNT, 60);
        }
        sendTraffic(FLOOD_ORDERS_PER_STEP, 500);

        assertThat(beta.events)
                .anyMatch(event -> event.orderId() == 1_000_300)
                .allMatch(event -> event.type() == EventType.ACCEPTED);
    }

    @Test
    void nothingOfAMalformedFrameAppliesBeyondTheWindow() {
        servers.getCluster().findLeader(GATEWAY).orElseThrow().losePower();
        alpha = servers.openSession(GATEWAY, "ALPHA");
        List<byte[]> requests = new ArrayList<>();
        LongStream.rangeClosed(2, 1_000)
                .forEach(orderId -> requests.add(TestFrames.encodeOrder(ALPHA_ACCOUNT, orderId)));
        requests.add(Arrays.copyOf(TestFrames.encodeOrder(ALPHA_ACCOUNT, 1_001), 12));

        alpha.sendRequests(requests.toArray(byte[][]::new));
        alpha.assertClosedWith(ErrorCode.MALFORMED_FRAME, "truncated");
        servers.runFor(Duration.ofMillis(500));

        assertThat(servers.getServer(servers.awaitLeader(GATEWAY)).service().getEventPosition())
                .isEqualTo(2);
    }

    @Test
    void backlogOfAFailoverEntersTheLogInPartsAndEachRequestGetsOneResponse() {
        servers.getCluster().findLeader(GATEWAY).orElseThrow().losePower();
        alpha = servers.openSession(GATEWAY, "ALPHA");
        List<byte[]> requests = new ArrayList<>();
        requests.add(TestFrames.encodeOrder(BETA_ACCOUNT, 1));
        LongStream.rangeClosed(2, 1_000)
                .forEach(orderId -> requests.add(TestFrames.encodeOrder(ALPHA_ACCOUNT, orderId)));

        alpha.sendRequests(requests.toArray(byte[][]::new));

        assertThat(alpha.awaitEvents(2)).hasSizeLessThan(300);
        assertThat(alpha.awaitEvents(1_000))
                .allMatch(event -> event.type() == EventType.ACCEPTED && event.orderId() == event.sequence());
        assertThat(alpha.receivedFrames)
                .filteredOn(frame -> Messages.getTemplateId(frame, 0) == RequestResultDecoder.TEMPLATE_ID)
                .hasSize(1);
    }

    @Test
    void baseWindowOfAHandoverEntersTheLogAtOnceAndTheRestWithItsResponses(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of());
        int previousLeader = servers.awaitLeader(GATEWAY);
        var replica = servers.getServer(previousLeader).service().getReplica();
        servers.runFor(Duration.ofSeconds(2));
        replica.startHandover();
        servers.runUntil(() -> !replica.isLeader());
        alpha = servers.openSession(GATEWAY, "ALPHA");

        alpha.sendOrders(ALPHA_ACCOUNT, 1_000);

        servers.runUntil(() -> !alpha.hasUnreadRequests());
        var service =
                (GatewayService) servers.getServer(servers.awaitLeader(GATEWAY)).service();
        assertThat(service.getWaitingRequestCount()).isEqualTo(1_000 - 512);
        alpha.awaitEvents(512);
        assertThat(service.getWaitingRequestCount()).isZero();
        assertThat(alpha.awaitEvents(1_000)).allMatch(event -> event.type() == EventType.ACCEPTED);
    }

    /** The flooding connection is always polled first, as the binary listener is before that of FIX. */
    @Test
    void floodDelaysNoOtherConnectionOfItsMember() {
        TestClient quiet = servers.openSession(GATEWAY, "ALPHA");
        sendTraffic(FLOOD_ORDERS_PER_STEP, 300);

        quiet.sendRequests(TestFrames.encodeCancel(ALPHA_ACCOUNT, 1));
        sendTraffic(FLOOD_ORDERS_PER_STEP, 150);

        assertThat(quiet.events).anyMatch(event -> event.type() == EventType.CANCELLED);
    }

    @Test
    void cancelBehindASingleBurstEndsItsWait() {
        for (int batch = 0; batch < 90; batch++) {
            alpha.sendOrders(ALPHA_ACCOUNT, 100);
        }
        alpha.sendRequests(TestFrames.encodeCancel(ALPHA_ACCOUNT, 1));

        sendTraffic(0, 1_000);

        assertThat(alpha.events).anyMatch(event -> event.type() == EventType.CANCELLED);
    }

    @Test
    void onlyASessionThatUsesItsWindowIsToldIt() {
        // The mean commit time then exceeds 5 ms, so the window holds its maximum of 40 ms.
        for (int count = 0; count < 20; count++) {
            beta.sendOrders(BETA_ACCOUNT, 1);
            servers.runFor(Duration.ofMillis(100));
        }
        TestClient client = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA")
                .openSession(session -> session.usesWindow(Flag.TRUE));
        long endRequestId = client.awaitFrame(new OrderWindowDecoder()).endRequestId();
        assertThat(endRequestId).isEqualTo(client.clientId + 32 + 100 / 4);

        client.skipOrderIds(1);
        client.sendOrders(ALPHA_ACCOUNT, 32);

        assertThat(client.awaitFrame(new OrderWindowDecoder()).endRequestId())
                .isEqualTo(endRequestId + 32 + 32 * 40 / 200);
        assertThat(alpha.receivedFrames)
                .noneMatch(frame -> Messages.getTemplateId(frame, 0) == OrderWindowDecoder.TEMPLATE_ID);
    }

    /** Raises the load gradually, because the window grows only with the rate. */
    private void startPeakLoad(Path directory) throws IOException {
        startServers(directory);
        for (int ordersPerStep = 1; ordersPerStep < PEAK_ORDERS_PER_STEP; ordersPerStep++) {
            sendTraffic(ordersPerStep, 100);
        }
        sendTraffic(PEAK_ORDERS_PER_STEP, 2_000);
        assertThat(countExcess(alpha)).isZero();
    }

    private void sendTraffic(int alphaOrdersPerStep, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
            if (alphaOrdersPerStep > 0) {
                alpha.sendOrders(ALPHA_ACCOUNT, alphaOrdersPerStep);
            }
            beta.sendOrders(BETA_ACCOUNT, 1);
            servers.runFor(Duration.ofMillis(STEP_MS));
        }
    }

    private static long countExcess(TestClient client) {
        return client.events.stream()
                .filter(event -> event.reason() == Reason.OVERLOADED)
                .count();
    }
}
