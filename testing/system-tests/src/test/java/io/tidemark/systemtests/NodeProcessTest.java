package io.tidemark.systemtests;

import static io.tidemark.systemtests.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.OpenSessionEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchEncoder;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.UserCredentials;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The listeners of real nodes, all with TLS: authentication, bad input, slow clients and planned stops. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NodeProcessTest {
    private static final int ORDERS_PER_ROUND = 10_000;

    @TempDir
    static Path workDirectory;

    private static TestCluster cluster;
    private static SSLContext tlsContext;
    private static UserCredentials credentials;

    @BeforeAll
    static void startCluster() throws IOException {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("ES", "0.05", "0", 1_000_000, 1_000_000)
                .addContract("ESH7", "ES", 0, "1", "1", "100", "50", "150", "1", 1);
        for (String member : List.of("ALPHA", "BETA", "GAMMA", "DELTA")) {
            builder.addMember(member, "10000000").addAccount(member + "-1", member, 0, "");
        }
        cluster = TestCluster.start(
                workDirectory,
                new Exchange(builder.build()),
                "--tls",
                "--set=event_ring_capacity=16384",
                "--set=client_idle_timeout_ms=120000",
                "--set=metrics_access=token",
                "--set=election_timeout_ms=5000");
        tlsContext = cluster.getDirectory().topology().createClientTlsContext();
        credentials = cluster.getDirectory().readCredentials();
    }

    @AfterAll
    static void stopCluster() {
        CloseHelper.close(cluster);
    }

    @Test
    void badFramesAndTokensEndOnlyTheirConnection() throws Exception {
        NodeReport leader = cluster.awaitLeader("gateway-0");
        try (var oversized = new RawClient(tlsContext, leader.address());
                var unknownToken = new RawClient(tlsContext, leader.address());
                var unknownMessage = new RawClient(tlsContext, leader.address())) {
            oversized.sendLength(Integer.MAX_VALUE);
            unknownToken.sendLogon("not-a-token");
            unknownMessage.sendLogon(getMemberToken("ALPHA"));
            unknownMessage.sendFrame(new byte[64]);

            oversized.assertClosedWith(ErrorCode.MALFORMED_FRAME);
            unknownToken.assertClosedWith(ErrorCode.AUTHENTICATION_FAILED);
            unknownMessage.assertClosedWith(ErrorCode.UNEXPECTED_MESSAGE);
        }
        assertThat(cluster.listNodes()).contains(leader);
    }

    @Test
    void clientWithoutTlsIsRefused() {
        ClientConfig config =
                cluster.createMemberConfig("ALPHA").withTls(null).withRequestTimeout(Duration.ofSeconds(1));

        assertThatThrownBy(() -> MemberClient.connect(config, event -> {})).isInstanceOf(IOException.class);
    }

    @Test
    void memberCannotUseAnotherMembersAccount() throws Exception {
        try (var beta = MemberClient.connect(cluster.createMemberConfig("BETA"), event -> {});
                var alpha = openSession("ALPHA", 1_000, Flag.FALSE)) {
            assertThat(placeOrder(beta, "BETA", 1).get().sequence()).isEqualTo(1);
            var frame = new ByteArrayOutputStream();
            frame.writeBytes(Messages.encode(
                    new RequestBatchEncoder(), batch -> batch.clientId(1_000).firstRequestId(1_000)));
            frame.writeBytes(Messages.encode(
                    new CancelOrderEncoder(), cancel -> cancel.account(1).orderId(1)));
            alpha.sendFrame(frame.toByteArray());

            assertThat(alpha.readFrame(new RequestResultDecoder()).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
            OrderEvent ownCancel = beta.cancelOrder("BETA-1", 1).get();
            assertThat(ownCancel.type()).isEqualTo(EventType.CANCELLED);
            assertThat(ownCancel.sequence()).isEqualTo(2);
        }
    }

    /** The events exceed the socket buffers and the ring together, so the slow client is served from the log. */
    @Test
    void clientThatStopsReadingBlocksNobodyAndLaterGetsEveryEvent() throws Exception {
        int orderCount = 12 * ORDERS_PER_ROUND;
        try (var slowClient = openSession("GAMMA", 2_000, Flag.TRUE);
                var trader = MemberClient.connect(cluster.createMemberConfig("GAMMA"), event -> {})) {
            for (int firstOrderId = 1; firstOrderId <= orderCount; firstOrderId += ORDERS_PER_ROUND) {
                var responses = LongStream.range(firstOrderId, (long) firstOrderId + ORDERS_PER_ROUND)
                        .mapToObj(orderId -> placeOrder(trader, "GAMMA", orderId))
                        .toList();
                assertThat(responses).allMatch(response -> response.join().type() == EventType.ACCEPTED);
            }
            assertSequencesFromOne(slowClient, orderCount);
        }
        try (var resumedClient = openSession("GAMMA", 2_000, Flag.TRUE)) {
            assertSequencesFromOne(resumedClient, orderCount);
        }
    }

    /** Runs last, because the leadership returns 10 s later and a {@link RawClient} does not follow it. */
    @Test
    @org.junit.jupiter.api.Order(Integer.MAX_VALUE)
    void terminatedLeaderHandsOverAndItsClientContinues() throws Exception {
        try (var delta = MemberClient.connect(cluster.createMemberConfig("DELTA"), event -> {})) {
            assertThat(placeOrder(delta, "DELTA", 1).get().sequence()).isEqualTo(1);
            NodeReport leader = cluster.awaitLeader("gateway-0");
            ProcessHandle process = ProcessHandle.of(leader.pid()).orElseThrow();
            process.destroy();
            waitUntil("the leader has exited", () -> !process.isAlive());

            assertThat(placeOrder(delta, "DELTA", 2).get().sequence()).isEqualTo(2);
            assertThat(readLog(leader.node()))
                    .contains("Handing over", "has stopped")
                    .doesNotContain(getMemberToken("DELTA"));
        } finally {
            cluster.startMissingNodes();
        }
    }

    @Test
    void httpNeedsATokenWhichCanBeAddedWithoutARestart() throws Exception {
        assertThat(sendGet("/ready", "").statusCode()).isEqualTo(200);
        assertThat(sendGet("/metrics", "").statusCode()).isEqualTo(401);
        assertThat(sendGet("/metrics", "added-token").statusCode()).isEqualTo(401);
        assertThat(sendGet("/metrics", getMemberToken("ALPHA")).statusCode()).isEqualTo(403);

        try (var operator = OperatorClient.connect(cluster.createOperatorConfig())) {
            new RiskDesk(operator)
                    .executeCommand(
                            "added",
                            new Command.AddUser(
                                    null, "added", AccessRole.READ_ONLY, null, Tokens.hashToken("added-token")));
        }
        waitUntil("the token is valid", () -> sendGet("/metrics", "added-token").statusCode() == 200);
        assertThat(sendGet("/metrics", "added-token").body())
                .contains(
                        "tidemark_leader 1.0",
                        "tidemark_accept_latency_seconds_bucket{le=\"0.001\"}",
                        "tidemark_orders_total");
    }

    @Test
    void metricsGiveTheExpiryOfTheCertificate() throws Exception {
        String prefix = "tidemark_certificate_expiry_timestamp_seconds ";
        String sample = sendGet("/metrics", credentials.getFirstToken(UserRole.READ_ONLY))
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow();

        Instant expiry = Instant.ofEpochSecond((long) Double.parseDouble(sample.substring(prefix.length())));
        assertThat(Duration.between(Instant.now(), expiry).toDays()).isEqualTo(823);
    }

    @Test
    void secondProcessOnADataDirectoryIsRefused() {
        CommandResult result = CommandResult.runCommand(
                "node", "--config", cluster.getDirectory().getTopologyFile(), "--id", "engine-0-a");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errorOutput()).contains("engine-0-a is in use by another process");
    }

    private static String getMemberToken(String member) {
        return credentials.getTokens(UserRole.MEMBER).get(member);
    }

    private static RawClient openSession(String member, long clientId, Flag dropCopy) throws Exception {
        var client = new RawClient(tlsContext, cluster.awaitLeader("gateway-0").address());
        client.sendLogon(getMemberToken(member));
        client.sendFrame(Messages.encode(
                new OpenSessionEncoder(),
                session -> session.clientId(clientId)
                        .resumePosition(0)
                        .dropCopy(dropCopy)
                        .cancelOnDisconnect(Flag.FALSE)));
        client.readFrame(new SessionOpenedDecoder());
        return client;
    }

    private static CompletableFuture<OrderEvent> placeOrder(MemberClient client, String member, long orderId) {
        return client.placeOrder(
                Order.createLimit(member + "-1", orderId, "ESH7", Side.BUY, 1, BigDecimal.valueOf(100)));
    }

    private static void assertSequencesFromOne(RawClient client, int eventCount) throws IOException {
        var event = new AccountEventDecoder();
        long expectedSequence = 1;
        while (expectedSequence <= eventCount) {
            DirectBuffer frame = client.readFrame(new EventBatchDecoder()).buffer();
            for (int next = Messages.getFixedLength(frame, 0); next < frame.capacity(); next = event.limit()) {
                assertThat(Messages.wrapDecoder(event, frame, next).sequence()).isEqualTo(expectedSequence++);
            }
        }
    }

    private static String readLog(String node) throws IOException {
        ClusterDirectory directory = cluster.getDirectory();
        return Files.readString(new NodeProcess(directory, directory.topology().getNode(node)).getLogFile());
    }

    private static HttpResponse<String> sendGet(String path, String token) throws Exception {
        var request = HttpRequest.newBuilder(
                URI.create("https://" + cluster.awaitLeader("gateway-0").httpAddress() + path));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return HttpClient.newBuilder()
                .sslContext(tlsContext)
                .build()
                .send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
