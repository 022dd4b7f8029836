package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.TestFrames.encodeMassCancel;
import static io.tidemark.server.session.TestFrames.encodeOpenSession;
import static io.tidemark.server.session.TestFrames.encodeOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LogonAcceptedDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import io.tidemark.replication.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UncommittedEntryTest {
    private static final int UNKNOWN_ACCOUNT = 99;
    private static final long UNCOMMITTED_ORDER_ID = 1_000_000;

    @TempDir
    private Path directory;

    private SimulatedServers servers;
    private int leader;
    private Replica<?> replica;
    private TestClient client;

    @Test
    void answersWaitForTheCommit() throws IOException {
        startServers(Map.of());
        sendUncommittedRequests();

        assertNothingAnswered(0);

        servers.resumeNodes();

        assertThat(client.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
        assertThat(client.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
        assertThat(client.awaitEvents(1)).extracting(TestClient.Event::orderId).containsExactly(UNCOMMITTED_ORDER_ID);
    }

    @Test
    void uncommittedRequestsThatANewSessionRepeatsApplyOnce() throws IOException {
        startServers(Map.of());
        TestClient successor = servers.logOn(leader, "ALPHA");
        successor.awaitFrame(new LogonAcceptedDecoder());
        sendUncommittedRequests();
        successor.send(encodeOpenSession(client.clientId, session -> {}));
        long firstRequestId = successor.awaitFrame(new SessionOpenedDecoder()).nextRequestId();
        assertThat(firstRequestId).isEqualTo(client.clientId);
        successor.send(TestFrames.encodeBatch(
                client.clientId,
                firstRequestId,
                encodeMassCancel(0, -1),
                encodeOrder(UNKNOWN_ACCOUNT, 1),
                encodeOrder(ALPHA_ACCOUNT, UNCOMMITTED_ORDER_ID)));

        servers.resumeNodes();
        servers.runFor(Duration.ofSeconds(1));

        assertThat(successor.events).extracting(TestClient.Event::reason).containsExactly(Reason.NONE);
        assertThat(successor.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
        assertThat(successor.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
    }

    @Test
    void disconnectWhileASessionReopensCancelsItsOrders() throws IOException {
        startServers(Map.of());
        TestClient trader =
                servers.logOn(leader, "ALPHA").openSession(session -> session.cancelOnDisconnect(Flag.TRUE));
        servers.runFor(Duration.ofMillis(20));
        servers.pauseFollowers(GATEWAY);
        trader.sendOrders(ALPHA_ACCOUNT, 1);
        servers.runFor(Duration.ofMillis(1));
        trader.send(encodeOpenSession(trader.clientId, session -> session.cancelOnDisconnect(Flag.TRUE)));
        servers.runFor(Duration.ofMillis(20));

        trader.connection.onDisconnected();
        servers.resumeNodes();
        servers.runFor(Duration.ofSeconds(1));

        assertThat(client.events)
                .extracting(TestClient.Event::reason)
                .containsExactly(Reason.NONE, Reason.DISCONNECTED);
    }

    /** The larger count of earlier orders causes a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 500})
    void deposedLeaderDiscardsItsUncommittedEntry(int earlierOrderCount) throws IOException {
        startServers(Map.of("log_retention_kib", "32"));
        client.sendOrders(ALPHA_ACCOUNT, earlierOrderCount);
        servers.runFor(Duration.ofSeconds(1));
        deposeLeaderWithUncommittedEntry();

        servers.getCluster().getNetwork().healPartitions();
        RoleService service = servers.getServer(leader).service();
        servers.runUntil(() -> replica.getLeaderReplica() != leader && service.isReady());

        assertNothingAnswered(earlierOrderCount);
        assertThat(service.findResult(client.clientId, client.clientId + earlierOrderCount))
                .isNull();

        restoreLeadership();
        TestClient resumed = servers.openSession(GATEWAY, "ALPHA");
        resumed.sendRequests(encodeOrder(ALPHA_ACCOUNT, earlierOrderCount + 1));
        servers.runFor(Duration.ofSeconds(1));
        assertThat(resumed.events).isNotEmpty().allMatch(event -> event.orderId() == event.sequence());
        assertThat(resumed.nextPosition).isEqualTo(earlierOrderCount + 1);
        assertThat(service.findResult(client.clientId, client.clientId + earlierOrderCount))
                .isNull();
    }

    private void startServers(Map<String, String> settings) throws IOException {
        servers = new SimulatedServers(directory, settings);
        leader = servers.awaitLeader(GATEWAY);
        replica = servers.getServer(leader).service().getReplica();
        client = servers.openSession(GATEWAY, "ALPHA");
        servers.runFor(Duration.ofMillis(20));
    }

    private void deposeLeaderWithUncommittedEntry() {
        servers.getCluster().getNetwork().isolateNode(leader);
        sendUncommittedRequests();

        for (int node = 0; node < servers.getCluster().getNodes().size(); node++) {
            if (node != leader) {
                servers.getCluster().getNetwork().breakConnection(leader, node);
            }
        }
        servers.resumeNodes();
        servers.runFor(Duration.ofSeconds(2));
    }

    private void restoreLeadership() {
        for (int attempt = 0; attempt < 10 && !replica.isLeader(); attempt++) {
            servers.getServer(servers.awaitLeader(GATEWAY))
                    .service()
                    .getReplica()
                    .startHandover();
            servers.runFor(Duration.ofMillis(500));
        }
        assertThat(replica.isLeader()).isTrue();
    }

    /** Sends a request with a result from the gateway, one that the session refuses, and one with an event. */
    private void sendUncommittedRequests() {
        servers.pauseFollowers(GATEWAY);
        var disk = servers.getCluster().getNodes().get(leader).getDisk();
        long syncCount = disk.getSyncCount();
        client.sendRequests(
                encodeMassCancel(0, -1),
                encodeOrder(UNKNOWN_ACCOUNT, 1),
                encodeOrder(ALPHA_ACCOUNT, UNCOMMITTED_ORDER_ID));
        servers.runFor(Duration.ofMillis(20));
        assertThat(disk.getSyncCount()).as("syncs of the leader's log").isGreaterThan(syncCount);
    }

    private void assertNothingAnswered(int earlierEventCount) {
        assertThat(client.events).hasSize(earlierEventCount);
        assertThat(servers.getServer(leader).service().getEventPosition()).isEqualTo(earlierEventCount);
        assertThat(client.receivedFrames)
                .extracting(frame -> Messages.getTemplateId(frame, 0))
                .doesNotContain(RequestResultDecoder.TEMPLATE_ID);
    }
}
