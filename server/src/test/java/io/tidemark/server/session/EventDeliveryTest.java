package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.BETA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.TestFrames.encodeOpenSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.ResumeGapDecoder;
import io.tidemark.server.session.TestClient.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventDeliveryTest {
    @TempDir
    Path directory;

    @Test
    void slowClientDelaysNobodyAndMissesNothing() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "256"));
        TestClient slow = servers.openSession(GATEWAY, "ALPHA");
        TestClient trader = servers.openSession(GATEWAY, "ALPHA", "BETA");
        trader.sendOrders(ALPHA_ACCOUNT, 7);
        slow.awaitEvents(7);
        slow.isReading = false;
        for (int round = 1; round <= 30; round++) {
            trader.sendOrders(round % 3 == 0 ? BETA_ACCOUNT : ALPHA_ACCOUNT, 100);
            trader.awaitEvents(7 + 100 * round);
        }

        slow.isReading = true;
        trader.sendOrders(ALPHA_ACCOUNT, 1);
        assertThat(slow.awaitEvents(2_008))
                .isEqualTo(trader.awaitEvents(3_008).stream()
                        .filter(event -> event.account() == ALPHA_ACCOUNT)
                        .toList());
    }

    /** A replay of the log would take a minute. */
    @Test
    void burstBeyondTheRingDelaysNoClientThatReads() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "16"));
        TestClient busy = servers.openSession(GATEWAY, "ALPHA");
        TestClient quiet = servers.openSession(GATEWAY, "BETA");
        servers.setBackgroundTaskDuration(Duration.ofMinutes(1));

        quiet.sendOrders(BETA_ACCOUNT, 1);
        busy.sendOrders(ALPHA_ACCOUNT, 600);
        servers.runFor(Duration.ofMillis(300));
        quiet.sendOrders(BETA_ACCOUNT, 1);
        servers.runFor(Duration.ofMillis(300));

        assertThat(quiet.events).extracting(TestClient.Event::orderId).containsExactly(1L, 2L);
        assertThat(busy.events)
                .extracting(TestClient.Event::sequence)
                .isEqualTo(LongStream.rangeClosed(1, 600).boxed().toList());
    }

    @Test
    void requestsOfALaggingClientWaitUntilItHasItsEvents() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "256"));
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        TestClient lagging = servers.openSession(GATEWAY, "ALPHA", "BETA");
        RoleService gateway = servers.getServer(servers.awaitLeader(GATEWAY)).service();
        lagging.isReading = false;
        for (int round = 1; round <= 10; round++) {
            trader.sendOrders(ALPHA_ACCOUNT, 100);
            trader.awaitEvents(100 * round);
        }

        lagging.isReading = true;
        lagging.sendOrders(BETA_ACCOUNT, 1);
        servers.runUntil(() -> !lagging.hasUnreadRequests());

        assertThat(lagging.events).hasSize(1_000);
        assertThat(gateway.getEventPosition()).isEqualTo(1_000);
        assertThat(lagging.awaitEvents(1_001).get(1_000).account()).isEqualTo(BETA_ACCOUNT);
    }

    @Test
    void positionBetweenTheLatestSnapshotAndTheRingResumesWithoutAGap() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "128", "log_retention_kib", "512"));
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        int orderCount = 4_000;
        for (int sentCount = 100; sentCount <= orderCount; sentCount += 100) {
            trader.sendOrders(ALPHA_ACCOUNT, 100);
            trader.awaitEvents(sentCount);
        }
        servers.runFor(Duration.ofSeconds(1));

        TestClient late = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA")
                .openSession(session -> session.resumePosition(3_750));

        assertThat(late.awaitEvents(250)).isEqualTo(trader.events.subList(3_750, orderCount));
    }

    @Test
    void manyClientsBehindTheRingEachGetEveryEvent() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "1024"));
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        for (int round = 1; round <= 8; round++) {
            trader.sendOrders(ALPHA_ACCOUNT, 500);
            trader.awaitEvents(500 * round);
        }

        // The later readers get the smallest chunks, so they need several.
        List<TestClient> readers = Stream.generate(() -> servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA"))
                .limit(22)
                .toList();
        readers.forEach(reader -> reader.send(encodeOpenSession(reader.clientId, session -> {})));
        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.awaitEvents(4_000)).isEqualTo(trader.events));
    }

    @Test
    void resumeBeyondTheRetainedLogGetsANoticeAndTheState() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "128", "log_retention_kib", "64"));
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        int orderCount = 3_000;
        for (int sentCount = 50; sentCount <= orderCount; sentCount += 50) {
            trader.sendOrders(ALPHA_ACCOUNT, 50);
            servers.runFor(Duration.ofMillis(30));
        }
        servers.runFor(Duration.ofSeconds(1));

        TestClient late =
                servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA").openSession(session -> session.resumePosition(3));
        ResumeGapDecoder gap = late.awaitFrame(new ResumeGapDecoder());
        AccountSnapshotDecoder snapshot = late.awaitFrame(new AccountSnapshotDecoder());
        int gapEnd = (int) gap.nextPosition();
        assertThat(gap.firstMissedPosition()).isEqualTo(3);
        assertThat(gap.accountCount()).isEqualTo(1);
        assertThat(snapshot.account()).isEqualTo(ALPHA_ACCOUNT);
        assertThat(snapshot.lastSequence()).isEqualTo(gapEnd);
        assertThat(snapshot.orders().count()).isEqualTo(gapEnd);
        trader.sendOrders(ALPHA_ACCOUNT, 1);
        assertThat(late.awaitEvents(orderCount + 1 - gapEnd))
                .isEqualTo(trader.awaitEvents(orderCount + 1).subList(gapEnd, orderCount + 1));
    }

    @Test
    void nodeWithoutHeapForAReplayerSendsTheCurrentStateAsAGap() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "128"), /* replayerCount= */ 0);
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        trader.sendOrders(ALPHA_ACCOUNT, 200);
        trader.awaitEvents(200);

        TestClient late = servers.openSession(GATEWAY, "ALPHA");

        assertThat(late.awaitFrame(new ResumeGapDecoder()).nextPosition()).isEqualTo(200);
        assertThat(late.awaitFrame(new AccountSnapshotDecoder()).orders().count())
                .isEqualTo(200);
        trader.sendOrders(ALPHA_ACCOUNT, 1);
        assertThat(late.awaitEvents(1)).extracting(Event::sequence).containsExactly(201L);
    }

    @Test
    void heapThatHasFilledSinceTheStartGivesAGapInsteadOfACopy() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("event_ring_capacity", "128"));
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        trader.sendOrders(ALPHA_ACCOUNT, 200);
        trader.awaitEvents(200);
        assertThat(servers.openSession(GATEWAY, "ALPHA").awaitEvents(200)).isEqualTo(trader.events);
        servers.runFor(Duration.ofMillis(100));

        servers.fillHeaps();
        TestClient late = servers.openSession(GATEWAY, "ALPHA");

        assertThat(late.awaitFrame(new ResumeGapDecoder()).nextPosition()).isEqualTo(200);
    }

    @Test
    void quietMemberLearnsThePositionAndANewSessionMaySkipThePast() throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        TestClient quiet = servers.openSession(GATEWAY, "BETA");
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        trader.sendOrders(ALPHA_ACCOUNT, 10);
        servers.runFor(Duration.ofMillis(150));
        TestClient latest = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA")
                .openSession(session -> session.resumePosition(SessionProtocol.LATEST_POSITION));
        trader.sendOrders(ALPHA_ACCOUNT, 1);

        assertThat(quiet.nextPosition).isEqualTo(10);
        assertThat(latest.awaitEvents(1)).extracting(Event::sequence).containsExactly(11L);
    }

    @Test
    void positionThatTheGatewayNeverReachedIsRefused() throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        TestClient client = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA");
        client.send(encodeOpenSession(client.clientId, session -> session.resumePosition(1)));

        client.assertClosedWith(ErrorCode.MALFORMED_FRAME, "resumePosition 1 is beyond");
    }
}
