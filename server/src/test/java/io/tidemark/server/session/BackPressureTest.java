package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.BETA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.server.session.TestClient.Event;
import io.tidemark.server.session.client.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackPressureTest {
    @TempDir
    Path directory;

    @Test
    void queriesOfOneMemberRunOneAtATimeWithinItsLoopTime() throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        TestClient first = servers.openSession(GATEWAY, "ALPHA");
        TestClient second = servers.openSession(GATEWAY, "ALPHA");
        TestClient otherMember = servers.openSession(GATEWAY, "BETA");
        var alpha = new Identity(List.of(User.createForMember(0, "ALPHA", "")), /* isApiSession= */ false);
        long startNs = servers.getTimeNs();
        // The simulated clock stands still during a query, so the test charges one of 10 ms.
        servers.getServer(servers.awaitLeader(GATEWAY))
                .registry()
                .getQueryBudget(alpha)
                .chargeLoopTime(startNs - 10_000_000, startNs);
        first.send(AdminCodec.encodeCall(1, new AdminRequest.GetHeldFunds("ALPHA")));
        second.send(AdminCodec.encodeCall(1, new AdminRequest.GetHeldFunds("ALPHA")));
        otherMember.send(AdminCodec.encodeCall(1, new AdminRequest.GetHeldFunds("BETA")));

        otherMember.awaitFrame(new AdminReplyDecoder());
        assertThat(first.hasUnreadRequests()).isTrue();
        servers.runUntil(() -> !first.hasUnreadRequests());
        assertThat(Duration.ofNanos(servers.getTimeNs() - startNs)).isEqualTo(Duration.ofMillis(400));
        assertThat(second.hasUnreadRequests()).isTrue();
        assertThat(second.awaitFrame(new AdminReplyDecoder()).status()).isEqualTo(AdminStatus.OK);
    }

    @Test
    void pauseDuringAQueryDelaysTheNextOneByABoundedTime() throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        TestClient client = servers.openSession(GATEWAY, "ALPHA");
        var alpha = new Identity(List.of(User.createForMember(0, "ALPHA", "")), /* isApiSession= */ false);
        long startNs = servers.getTimeNs();
        servers.getServer(servers.awaitLeader(GATEWAY))
                .registry()
                .getQueryBudget(alpha)
                .chargeLoopTime(startNs - 300_000_000, startNs);

        client.send(AdminCodec.encodeCall(1, new AdminRequest.GetHeldFunds("ALPHA")));
        servers.runUntil(() -> !client.hasUnreadRequests());

        assertThat(Duration.ofNanos(servers.getTimeNs() - startNs)).isEqualTo(Duration.ofMillis(400));
    }

    @Test
    void floodOverManyConnectionsPutsOneWindowAheadOfAnotherMember() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("max_requests_in_flight", "200"));
        TestClient monitor = servers.openSession(GATEWAY, "monitor");
        TestClient beta = servers.openSession(GATEWAY, "BETA");
        beta.sendOrders(BETA_ACCOUNT, 1);
        List<TestClient> flooders = Stream.generate(() -> servers.openSession(GATEWAY, "ALPHA"))
                .limit(8)
                .toList();
        for (int batch = 0; batch < 20; batch++) {
            flooders.forEach(flooder -> flooder.sendOrders(ALPHA_ACCOUNT, 100));
        }
        int eventCountAtSend = monitor.awaitEvents(1_000).size();

        beta.sendOrders(BETA_ACCOUNT, 1);
        Event response = beta.awaitEvents(2).get(1);

        assertThat(monitor.events).hasSizeLessThan(2_000);
        assertThat(monitor.awaitEvents(16_002).indexOf(response) - eventCountAtSend)
                .isBetween(0, 200);
    }

    @Test
    void rateLimitDelaysRequestsWithoutDroppingThemOrTheConnection() throws IOException {
        var servers = new SimulatedServers(
                directory, Map.of("max_requests_per_second", "100", "client_idle_timeout_ms", "2000"));
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        long startNs = servers.getTimeNs();
        alpha.sendOrders(ALPHA_ACCOUNT, 250);
        alpha.sendOrders(ALPHA_ACCOUNT, 1);

        assertThat(alpha.awaitEvents(251)).allMatch(event -> event.type() == EventType.ACCEPTED);
        assertThat(Duration.ofNanos(servers.getTimeNs() - startNs))
                .isBetween(Duration.ofMillis(2_400), Duration.ofMillis(2_500));
    }

    @Test
    void clientThatStopsReadingCannotSendAndTimesOut() throws IOException {
        var servers = new SimulatedServers(directory, Map.of("client_idle_timeout_ms", "2000"));
        TestClient alpha = servers.openSession(GATEWAY, "ALPHA");
        alpha.isReading = false;
        alpha.sendOrders(ALPHA_ACCOUNT, 1);
        servers.runFor(Duration.ofMillis(2_100));
        alpha.isReading = true;

        alpha.assertClosedWith(ErrorCode.IDLE_TIMEOUT, "inactive");
        assertThat(servers.getServer(servers.awaitLeader(GATEWAY)).service().getEventPosition())
                .isZero();
    }
}
