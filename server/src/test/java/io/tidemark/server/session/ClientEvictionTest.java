package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.request.RequestDeduplicator;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.MessageHeaderEncoder;
import io.tidemark.protocol.wire.OpenSessionDecoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short sessions of one member fill its gateway's table of clients. */
class ClientEvictionTest {
    private static final int CONNECTION_COUNT = 50;
    private static final long NEW_CLIENT_ID = 1L << 50;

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

    @Test
    void evictionOfAnotherMemberIsNotReported() {
        fillClientTable("BETA");

        assertThat(reopenIdleSession().evictionCount()).isZero();
    }

    @Test
    void evictionThatPrecedesTheResumePositionIsNotReported() {
        fillClientTable();
        idleClient.sendOrders(ALPHA_ACCOUNT, 1);
        idleClient.awaitEvents(2);

        TestClient connection = openSession(NEW_CLIENT_ID, idleClient.nextPosition, OpenSessionDecoder.SCHEMA_VERSION);

        assertThat(connection.awaitFrame(new SessionOpenedDecoder()).evictionCount())
                .isZero();
    }

    /** Such a client has missed its first response, and does not know {@code evictionCount}. */
    @Test
    void evictedClientOfAnEarlierReleaseCannotRepeatItsFirstRequest() {
        idleClient.connection.onDisconnected();
        fillClientTable();

        TestClient connection = openSession(idleClient.clientId, /* resumePosition= */ 0, /* schemaVersion= */ 3);
        connection.send(TestFrames.encodeBatch(
                idleClient.clientId, idleClient.clientId, TestFrames.encodeOrder(ALPHA_ACCOUNT, 1)));

        connection.assertClosedWith(ErrorCode.UNEXPECTED_MESSAGE, "may have evicted");
    }

    @ParameterizedTest
    @ValueSource(longs = {SessionProtocol.LATEST_POSITION, 1})
    void newClientOfAnEarlierReleaseTradesAfterAnEviction(long resumePosition) {
        fillClientTable();

        TestClient connection = openSession(NEW_CLIENT_ID, resumePosition, /* schemaVersion= */ 3);
        connection.nextPosition = 1;
        connection.send(TestFrames.encodeBatch(NEW_CLIENT_ID, NEW_CLIENT_ID, TestFrames.encodeOrder(ALPHA_ACCOUNT, 2)));

        assertThat(connection.awaitEvents(1).get(0).type()).isEqualTo(EventType.ACCEPTED);
    }

    private TestClient openSession(long clientId, long resumePosition, int schemaVersion) {
        byte[] frame = TestFrames.encodeOpenSession(clientId, session -> session.resumePosition(resumePosition));
        int blockLength = schemaVersion < OpenSessionDecoder.usesWindowSinceVersion()
                ? OpenSessionDecoder.usesWindowEncodingOffset()
                : OpenSessionDecoder.BLOCK_LENGTH;
        new MessageHeaderEncoder()
                .wrap(new UnsafeBuffer(frame), 0)
                .version(schemaVersion)
                .blockLength(blockLength);
        TestClient connection = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA");
        connection.send(Arrays.copyOf(frame, Messages.HEADER_LENGTH + blockLength));
        return connection;
    }

    private void fillClientTable() {
        fillClientTable("ALPHA");
    }

    private void fillClientTable(String member) {
        List<TestClient> connections = Stream.generate(() -> servers.logOn(servers.awaitLeader(GATEWAY), member))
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
