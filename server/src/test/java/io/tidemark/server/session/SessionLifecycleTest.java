package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.BETA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.ENGINE;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static io.tidemark.server.session.TestFrames.HANDOVER_REQUEST;
import static io.tidemark.server.session.TestFrames.encodeBatch;
import static io.tidemark.server.session.TestFrames.encodeDeposit;
import static io.tidemark.server.session.TestFrames.encodeMark;
import static io.tidemark.server.session.TestFrames.encodeMassCancel;
import static io.tidemark.server.session.TestFrames.encodeOpenSession;
import static io.tidemark.server.session.TestFrames.encodeOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.request.RecentResults;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.NodeStatusDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.replication.simulated.SimulatedCluster;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.server.loop.LatencyHistogram;
import io.tidemark.server.session.TestClient.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionLifecycleTest {
    private SimulatedServers servers;
    private int leader;

    @BeforeEach
    void startServers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("client_idle_timeout_ms", "2000"));
        leader = servers.awaitLeader(GATEWAY);
    }

    @Test
    void followerRedirectsWithoutClosing() {
        TestClient client = servers.logOn((leader + 1) % 3, "ALPHA");
        client.awaitFrame(new NodeStatusDecoder());
        client.send(encodeOpenSession(client.clientId, session -> {}));
        client.sendOrders(ALPHA_ACCOUNT, 1);

        NodeStatusDecoder redirect = client.awaitFrame(new NodeStatusDecoder());
        assertThat(redirect.isLeader()).isEqualTo(Flag.FALSE);
        assertThat(redirect.leaderReplica()).isEqualTo(leader);
        assertThat(client.connection.isClosing()).isFalse();
    }

    @Test
    void restartedFollowerIsReadyOnlyOnceItHasAppliedItsLog() {
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        for (int batchCount = 1; batchCount <= 40; batchCount++) {
            trader.sendOrders(ALPHA_ACCOUNT, 500);
            trader.awaitEvents(batchCount * 500);
        }
        servers.runFor(Duration.ofMillis(200));
        SimulatedCluster<?> cluster = servers.getCluster();

        SimulatedNode<?> follower = cluster.getNodes().get((leader + 1) % 3);
        follower.crashProcess();
        follower.startProcess();
        RoleService restarted = servers.getServer(follower.getId()).service();

        // A simulated replay takes no time, so the follower gets only about one iteration in 10 ms.
        for (int iteration = 0; iteration < 1_000 && !restarted.isReady(); iteration++) {
            follower.pauseProcess();
            cluster.getScheduler().runFor(TimeUnit.MILLISECONDS.toNanos(10));
            follower.resumeProcess();
            cluster.getScheduler().runFor(TimeUnit.MICROSECONDS.toNanos(3));
        }

        assertThat(restarted.isReady()).isTrue();
        assertThat(restarted.getEventPosition()).isEqualTo(trader.events.size());
    }

    @Test
    void leaderRecordsTheLatencyOfItsFirstAcceptedOrder() {
        LatencyHistogram histogram = ((GatewayService) servers.getServer(leader).service()).getAcceptLatency();
        TestClient client = servers.openSession(GATEWAY, "ALPHA");
        assertThat(histogram.listBuckets()).isEmpty();

        client.sendOrders(ALPHA_ACCOUNT, 1);
        client.awaitEvents(1);

        assertThat(histogram.listBuckets()).hasSize(1);
    }

    @Test
    void idleSessionGetsHeartbeatsUntilItsTimeout() {
        TestClient client = servers.openSession(GATEWAY, "ALPHA");
        servers.runFor(Duration.ofMillis(1_050));

        assertThat(client.receivedFrames)
                .hasSize(10)
                .allMatch(frame -> Messages.getTemplateId(frame, 0) == NodeStatusDecoder.TEMPLATE_ID);
        client.assertClosedWith(ErrorCode.IDLE_TIMEOUT, "2000 ms");
    }

    @Test
    void requestsSentAgainAfterAFailoverAreAppliedOnce() {
        TestClient before = servers.openSession(GATEWAY, "ALPHA");
        byte[][] requests = {encodeOrder(ALPHA_ACCOUNT, 1), encodeOrder(BETA_ACCOUNT, 1), encodeOrder(ALPHA_ACCOUNT, 2)
        };
        before.sendRequests(requests[0]);
        before.awaitEvents(1);
        servers.getCluster().getNetwork().isolateNode(leader);
        before.sendRequests(requests[1], requests[2]);
        servers.runFor(Duration.ofSeconds(1));

        TestClient after = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA")
                .openSession(session -> session.clientId(before.clientId).resumePosition(before.nextPosition));
        after.send(encodeBatch(before.clientId, before.clientId, requests));

        assertThat(after.awaitFrame(new RequestResultDecoder()).requestId()).isEqualTo(before.clientId + 1);
        assertThat(after.awaitEvents(1))
                .containsExactly(new Event(ALPHA_ACCOUNT, 2, 2, EventType.ACCEPTED, Reason.NONE));
        assertThat(before.events).hasSize(1);
        assertThat(before.receivedFrames)
                .as("the isolated leader sends no refusal")
                .allMatch(frame -> Messages.getTemplateId(frame, 0) == NodeStatusDecoder.TEMPLATE_ID);
    }

    @Test
    void handoverIsPushedToTheClientsOfEveryReplica() {
        List<TestClient> clients = IntStream.range(0, 3)
                .mapToObj(node -> servers.logOn(node, "ALPHA"))
                .toList();
        clients.forEach(client -> client.awaitFrame(new NodeStatusDecoder()));
        servers.logOn(leader, "admin").send(HANDOVER_REQUEST);
        servers.runFor(Duration.ofMillis(100));

        int newLeader = servers.awaitLeader(GATEWAY);
        assertThat(newLeader).isNotEqualTo(leader);
        for (int node = 0; node < 3; node++) {
            UnsafeBuffer lastFrame = new ArrayDeque<>(clients.get(node).receivedFrames).getLast();
            NodeStatusDecoder status = Messages.wrapDecoder(new NodeStatusDecoder(), lastFrame, 0);
            assertThat(status.leaderReplica()).isEqualTo(newLeader);
            assertThat(status.isLeader()).isEqualTo(Messages.toFlag(node == newLeader));
        }
    }

    @Test
    void disconnectCancelsOrdersButMovingTheSessionDoesNot() {
        TestClient dropCopy = servers.logOn(leader, "ALPHA").openSession(session -> session.dropCopy(Flag.TRUE));
        TestClient first = servers.logOn(leader, "ALPHA").openSession(session -> session.cancelOnDisconnect(Flag.TRUE));
        first.sendOrders(ALPHA_ACCOUNT, 1);
        first.awaitEvents(1);
        TestClient second = servers.logOn(leader, "ALPHA")
                .openSession(session -> session.clientId(first.clientId).cancelOnDisconnect(Flag.TRUE));
        first.connection.onDisconnected();
        servers.runFor(Duration.ofMillis(200));
        assertThat(dropCopy.events).hasSize(1);

        second.connection.onDisconnected();
        assertThat(dropCopy.awaitEvents(2).get(1))
                .isEqualTo(new Event(ALPHA_ACCOUNT, 2, 1, EventType.CANCELLED, Reason.DISCONNECTED));
    }

    @Test
    void delayedOpenSessionOfAnAbandonedConnectionReplacesNoSession(@TempDir Path otherDirectory) throws IOException {
        servers = new SimulatedServers(otherDirectory, Map.of("client_idle_timeout_ms", "30000"));
        leader = servers.awaitLeader(GATEWAY);
        TestClient abandoned = servers.logOn(leader, "ALPHA");
        servers.runFor(Duration.ofSeconds(3));
        TestClient live = servers.logOn(leader, "ALPHA")
                .openSession(session -> session.clientId(abandoned.clientId).cancelOnDisconnect(Flag.TRUE));

        abandoned.send(TestFrames.HEARTBEAT);
        abandoned.send(encodeOpenSession(abandoned.clientId, session -> session.cancelOnDisconnect(Flag.TRUE)));
        servers.runFor(Duration.ofMillis(100));

        assertThat(live.connection.isClosing()).isFalse();
        abandoned.assertClosedWith(ErrorCode.IDLE_TIMEOUT, "newer connection");
    }

    @Test
    void olderConnectionThatSendsHeartbeatsReplacesASession() {
        TestClient standby = servers.logOn(leader, "ALPHA");
        servers.runFor(Duration.ofMillis(100));
        TestClient primary = servers.logOn(leader, "ALPHA").openSession(session -> session.clientId(standby.clientId));
        for (int second = 0; second < 3; second++) {
            standby.send(TestFrames.HEARTBEAT);
            primary.send(TestFrames.HEARTBEAT);
            servers.runFor(Duration.ofSeconds(1));
        }

        standby.openSession(session -> {});

        primary.assertClosedWith(ErrorCode.SESSION_REPLACED, "another connection");
    }

    @Test
    void resultOfAMassCancelFollowsItsEvents() {
        TestClient trader = servers.openSession(GATEWAY, "ALPHA");
        trader.sendOrders(ALPHA_ACCOUNT, 10);
        trader.awaitEvents(10);

        trader.sendRequests(encodeMassCancel(0, -1));

        assertThat(trader.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
        assertThat(trader.eventCountAtResult).isEqualTo(20);
    }

    @Test
    void sessionWithoutCancelOnDisconnectEndsTheOptionOfItsClientId() {
        TestClient dropCopy = servers.logOn(leader, "ALPHA").openSession(session -> session.dropCopy(Flag.TRUE));
        TestClient first = servers.logOn(leader, "ALPHA").openSession(session -> session.cancelOnDisconnect(Flag.TRUE));
        first.sendOrders(ALPHA_ACCOUNT, 1);
        first.awaitEvents(1);

        servers.logOn(leader, "ALPHA").openSession(session -> session.clientId(first.clientId));
        servers.runFor(Duration.ofMillis(200));

        assertThat(dropCopy.events)
                .last()
                .isEqualTo(new Event(ALPHA_ACCOUNT, 2, 1, EventType.CANCELLED, Reason.DISCONNECTED));
    }

    @Test
    void clientIdStaysWithItsMemberAfterADisconnectAndAFailover() {
        TestClient owner = servers.openSession(GATEWAY, "BETA");
        owner.sendOrders(BETA_ACCOUNT, 1);
        owner.awaitEvents(1);
        owner.connection.onDisconnected();
        servers.getCluster().getNetwork().isolateNode(leader);
        servers.runFor(Duration.ofSeconds(1));

        TestClient other = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA");
        other.send(encodeOpenSession(owner.clientId, session -> session.cancelOnDisconnect(Flag.TRUE)));
        other.assertClosedWith(ErrorCode.NOT_AUTHORIZED, "clientId belongs to another user");

        TestClient resumed = servers.logOn(servers.awaitLeader(GATEWAY), "BETA");
        resumed.send(encodeOpenSession(owner.clientId, session -> {}));
        assertThat(resumed.awaitFrame(new SessionOpenedDecoder()).nextRequestId())
                .isEqualTo(owner.clientId + 1);
    }

    @Test
    void markIsAnsweredToItsSenderOnly() {
        TestClient other = servers.openSession(ENGINE, "admin");
        TestClient sender = servers.openSession(ENGINE, "admin");
        sender.sendRequests(encodeMark(0), encodeMark(9));

        assertThat(sender.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
        assertThat(sender.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_CONTRACT);
        assertThat(other.receivedFrames).isEmpty();
    }

    @Test
    void markEntersTheChangeHistoryOnceWithItsSender() {
        retransmitAfterFailover(ENGINE, "admin", encodeMark(0), encodeMark(9));
        servers.runFor(Duration.ofMillis(200));

        var ledger = (GroupView.LedgerView)
                servers.getServer(servers.awaitLeader(LEDGER)).service().getView();
        assertThat(ledger.listChanges(new LedgerRequest.ListChanges(Long.MAX_VALUE, 10)))
                .extracting(Change::actor, Change::description)
                .containsExactly(
                        tuple("admin", "Set the mark of ESH7 to 100"),
                        tuple("node-credentials.toml", "Import the users of revision 0 of the credentials file"));
    }

    @Test
    void everyRetryOfATransferIsAnswered() {
        TestClient operator = servers.openSession(LEDGER, "admin");
        Stream.of(encodeDeposit(1, 100), encodeDeposit(1, 100), encodeDeposit(1, 200))
                .forEach(operator::send);

        assertThat(Stream.generate(() ->
                                operator.awaitFrame(new TransferResultDecoder()).reason())
                        .limit(3))
                .containsExactly(Reason.NONE, Reason.NONE, Reason.DUPLICATE_TRANSFER_ID);
    }

    @Test
    void isolatedLeaderAnswersNoQuery() {
        TestClient monitor = servers.logOn(leader, "monitor");
        servers.getCluster().getNetwork().isolateNode(leader);
        monitor.send(AdminCodec.encodeCall(1, new AdminRequest.GetCounters()));

        assertThat(monitor.awaitFrame(new AdminReplyDecoder()).status()).isEqualTo(AdminStatus.RETRY);
    }

    @Test
    void resultsOfAppliedMarksAreRepeatedByTheNextLeader() {
        assertThat(retransmitAfterFailover(ENGINE, "admin", encodeMark(0), encodeMark(9)))
                .containsExactly(Reason.NONE, Reason.UNKNOWN_CONTRACT);
    }

    @Test
    void resultsOfAppliedMassCancelsAreRepeatedByTheNextLeader() {
        assertThat(retransmitAfterFailover(
                        GATEWAY, "ALPHA", encodeMassCancel(0, BETA_ACCOUNT), encodeMassCancel(0, -1)))
                .containsExactly(Reason.UNKNOWN_ACCOUNT, Reason.NONE);
    }

    @Test
    void resultsAreRepeatedByALeaderThatStartsFromASnapshot(@TempDir Path otherDirectory) throws IOException {
        servers = new SimulatedServers(otherDirectory, Map.of("log_retention_kib", "32"));
        TestClient before = servers.openSession(GATEWAY, "ALPHA");
        before.sendRequests(encodeMassCancel(0, -1));
        before.awaitFrame(new RequestResultDecoder());
        TestClient other = servers.openSession(GATEWAY, "BETA");
        for (int batch = 1; batch <= 20; batch++) {
            other.sendOrders(BETA_ACCOUNT, 200);
            other.awaitEvents(200 * batch);
        }
        servers.runFor(Duration.ofSeconds(1));
        servers.getCluster().getGroupNodes(GATEWAY).forEach(node -> node.crashProcess());
        servers.getCluster().startStoppedNodes();

        TestClient after = servers.logOn(servers.awaitLeader(GATEWAY), "ALPHA")
                .openSession(
                        session -> session.clientId(before.clientId).resumePosition(SessionProtocol.LATEST_POSITION));
        after.send(encodeBatch(before.clientId, before.clientId, encodeMassCancel(0, -1)));

        assertThat(after.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
    }

    @Test
    void refusalIsRepeatedAfterItsAccountIsAdded() {
        int newAccount = 3;
        TestClient client = servers.openSession(GATEWAY, "ALPHA");
        client.sendOrders(newAccount, 1);
        assertThat(client.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
        servers.executeCommand(new Command.AddAccounts(List.of(new Command.NewAccount("A3", "ALPHA", GATEWAY, null))));

        client.send(encodeBatch(client.clientId, client.clientId, encodeOrder(newAccount, 1)));

        assertThat(client.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
    }

    @Test
    void memberWithOverlappingRequestIdsDoesNotReplaceAnothersResult() {
        TestClient owner = servers.openSession(GATEWAY, "ALPHA");
        owner.sendRequests(encodeOrder(ALPHA_ACCOUNT, 1), encodeMassCancel(0, -1));
        assertThat(owner.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
        long sharedId = owner.clientId + 1;
        TestClient other = servers.logOn(leader, "BETA").openSession(session -> session.clientId(sharedId));
        other.send(encodeBatch(sharedId, sharedId, encodeMassCancel(1, ALPHA_ACCOUNT)));
        assertThat(other.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);

        owner.send(encodeBatch(owner.clientId, sharedId, encodeMassCancel(0, -1)));

        assertThat(owner.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
    }

    @Test
    void floodOfMassCancelsDoesNotEvictAnotherMembersResult() {
        TestClient owner = servers.openSession(GATEWAY, "ALPHA");
        owner.sendRequests(encodeMassCancel(0, -1));
        owner.awaitFrame(new RequestResultDecoder());
        TestClient flooder = servers.openSession(GATEWAY, "BETA");
        byte[][] batch = Collections.nCopies(512, encodeMassCancel(1, -1)).toArray(byte[][]::new);
        for (int sentCount = 0; sentCount <= RecentResults.MAX_RESULT_COUNT; sentCount += batch.length) {
            flooder.sendRequests(batch);
            Stream.of(batch).forEach(request -> flooder.awaitFrame(new RequestResultDecoder()));
        }

        owner.send(encodeBatch(owner.clientId, owner.clientId, encodeMassCancel(0, -1)));

        assertThat(owner.awaitFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.NONE);
    }

    /** Returns the next leader's results of requests that the previous one has applied. */
    private List<Reason> retransmitAfterFailover(int group, String user, byte[]... requests) {
        TestClient before = servers.openSession(group, user);
        before.sendRequests(requests);
        before.awaitFrame(new RequestResultDecoder());
        servers.getCluster().getNetwork().isolateNode(servers.awaitLeader(group));
        servers.runFor(Duration.ofSeconds(1));

        TestClient after = servers.logOn(servers.awaitLeader(group), user)
                .openSession(session -> session.clientId(before.clientId));
        after.send(encodeBatch(before.clientId, before.clientId, requests));
        return Stream.generate(
                        () -> after.awaitFrame(new RequestResultDecoder()).reason())
                .limit(requests.length)
                .toList();
    }
}
