package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.RequestDeduplicator;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Short sessions of one member fill its gateway's table of clients. */
class ClientEvictionTest {
    private static final int CONNECTION_COUNT = 50;

    private SimulatedServers servers;
    private TestClient idleClient;

    @BeforeEach
    void placeFirstOrder(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of());
        idleClient = servers.openSession(GATEWAY, "ALPHA");
        idleClient.sendOrders(ALPHA_ACCOUNT, 1);
        idleClient.awaitEvents(1);
    }

    @Test
    void clientWithASessionIsNotEvicted() {
        fillClientTable();

        assertThat(reopenIdleSession().nextRequestId()).isEqualTo(idleClient.clientId + 1);
    }

    @Test
    void clientThatReturnsAfterAFailoverIsNotEvicted() {
        servers.getCluster().findLeader(GATEWAY).orElseThrow().crashProcess();
        reopenIdleSession();

        fillClientTable();

        assertThat(reopenIdleSession().nextRequestId()).isEqualTo(idleClient.clientId + 1);
    }

    @Test
    void clientWithoutASessionIsEvictedAndLearnsOfAnEviction() {
        idleClient.connection.onDisconnected();

        fillClientTable();

        SessionOpenedDecoder opened = reopenIdleSession();
        assertThat(opened.nextRequestId()).isEqualTo(idleClient.clientId);
        assertThat(opened.evictionCount()).isOne();
    }

    private void fillClientTable() {
        List<TestClient> connections = Stream.generate(() -> servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA"))
                .limit(CONNECTION_COUNT)
                .toList();
        for (long clientId = 1; clientId <= RequestDeduplicator.MAX_CLIENT_COUNT; clientId++) {
            TestClient connection = connections.get((int) (clientId % CONNECTION_COUNT));
            connection.send(TestFrames.encodeOpenSession(
                    clientId, session -> session.resumePosition(SessionProtocol.LATEST_POSITION)));
            connection.send(TestFrames.encodeBatch(clientId, clientId, TestFrames.encodeOrder(/* account= */ -1, 1)));
        }
        servers.runUntil(() -> connections.stream().noneMatch(TestClient::hasUnreadRequests));
        servers.runFor(Duration.ofMillis(100));
    }

    private SessionOpenedDecoder reopenIdleSession() {
        TestClient connection = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA");
        connection.send(TestFrames.encodeOpenSession(idleClient.clientId, session -> {}));
        return connection.awaitFrame(new SessionOpenedDecoder());
    }
}
