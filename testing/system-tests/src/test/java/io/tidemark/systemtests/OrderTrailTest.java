package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.cli.Tidemark;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The recorder as a process of its own, and the search of its files. The event ring is small, so a restarted recorder resumes from the log. */
class OrderTrailTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("ACME", "100000")
            .addMember("OTHER", "100000")
            .addAccount("A1", "ACME", 0, "")
            .addAccount("A2", "ACME", 1, "")
            .addAccount("O1", "OTHER", 0, "")
            .build());

    /** Rejected orders, which take one round trip and leave no state. */
    private static final BigDecimal PRICE_BEYOND_LIMIT = new BigDecimal(200);

    private static final int ORDERS_PER_ROUND = 200;

    private final Queue<OrderEvent> receivedEvents = new ConcurrentLinkedQueue<>();
    private final List<Process> recorders = new ArrayList<>();

    @TempDir
    Path directory;

    private TestCluster cluster;
    private long lastOrderId = 10;

    @AfterEach
    void stopProcesses() {
        recorders.forEach(recorder -> recorder.destroyForcibly().onExit().join());
        cluster.close();
    }

    @Test
    void trailHasEachEventOnceAcrossACrashAFailoverAndAStop() throws Exception {
        cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3", "--set=event_ring_capacity=128");
        Path tokenFile = directory.resolve("alice.token");
        cluster.runCommand(
                        "desk",
                        "add-user",
                        "alice",
                        "--member=ACME",
                        "--role=trader",
                        "--accounts=A1",
                        "--token-output",
                        tokenFile)
                .assertSuccess();
        String aliceToken = Files.readString(tokenFile).strip();
        createApiClient(aliceToken).expectStatus(503, "GET", "/members/ACME/order-history?account=A1&order_id=1", "");
        Process recorder = startRecorder();
        try (var client = MemberClient.connect(cluster.createMemberConfig("ACME"), receivedEvents::add)) {
            tradeAsAlice(client, aliceToken);
            awaitRecording();
            checkHistory(aliceToken);
            assertThat(cluster.runCommand("record").errorOutput()).contains("in use by another recorder");

            sendRejectedOrders(client);
            recorder.destroyForcibly().waitFor();
            sendRejectedOrders(client);
            recorder = startRecorder();
            awaitRecording();

            cluster.killNode(cluster.awaitLeader("gateway-0"));
            cluster.runCommand("desk", "add-account", "A3", "--member=ACME", "--gateway=1")
                    .assertSuccess();
            client.placeOrder(Order.createLimit("A3", 1, "X1", Side.BUY, 1, PRICE_BEYOND_LIMIT))
                    .get();
            sendRejectedOrders(client);
            recorder.destroy();
            recorder.waitFor();
            sendRejectedOrders(client);
            cluster.startMissingNodes();
            recorder = startRecorder();
            awaitRecording();

            cluster.runCommand("cluster", "stop").assertSuccess();
            cluster.startMissingNodes();
            sendRejectedOrders(client);
        }
        assertThat(awaitRecording().get("gaps")).isEmpty();
        recorder.destroy();
        recorder.waitFor();

        assertThat(readTrail()).hasSize(5 * 2 * ORDERS_PER_ROUND + 8).isEqualTo(listReceivedEvents());
    }

    @Test
    void eventsThatAreNoLongerRetainedAreReportedAsAGap() throws Exception {
        cluster = TestCluster.start(
                directory,
                EXCHANGE,
                "--shards=1",
                "--nodes=3",
                "--set=event_ring_capacity=128",
                "--set=log_retention_kib=64");
        try (var client = MemberClient.connect(cluster.createMemberConfig("ACME"), receivedEvents::add)) {
            sendRejectedOrders(client);
            List<Path> segments = listFiles("nodes", ".*/gateway-0-./segment-[0-9]+");
            assertThat(segments).isNotEmpty();
            TestCluster.waitUntil("gateway 0 has deleted the log of the first orders", () -> {
                sendRejectedOrders(client);
                return segments.stream().noneMatch(Files::exists);
            });
        }

        Process recorder = startRecorder();

        JsonNode gaps = awaitRecording().get("gaps");
        recorder.destroy();
        recorder.waitFor();
        long lostCount = gaps.valueStream()
                .mapToLong(gap -> gap.get("event_count").asLong())
                .sum();
        assertThat(lostCount).isPositive();
        assertThat(readTrail()).hasSize(receivedEvents.size() - (int) lostCount).isSubsetOf(listReceivedEvents());
        assertThat(cluster.runCommand("desk", "order-history", "ACME", "A1", 11).errorOutput())
                .contains("Warning: the trail lacks events of gateway 0");
        assertThat(Files.readString(directory.resolve("recorder.log"))).contains("the trail lacks events of gateway 0");
    }

    /** Alice's order is replaced, partly filled, and cancelled by her member. */
    private void tradeAsAlice(MemberClient member, String token) throws Exception {
        try (var alice = MemberClient.connect(cluster.createOperatorConfig().withTokens(List.of(token)), event -> {})) {
            Instant startTime = Instant.now().minusSeconds(1);
            OrderEvent accepted = alice.placeOrder(Order.createLimit("A1", 1, "X1", Side.BUY, 3, new BigDecimal(99)))
                    .get();
            assertThat(accepted.user()).isEqualTo("alice");
            assertThat(accepted.time()).isBetween(startTime, Instant.now().plusSeconds(1));
            alice.replaceOrder("A1", 1, 3, PRICE_BEYOND_LIMIT).get();
            alice.replaceOrder("A1", 1, 2, new BigDecimal(100)).get();
        }
        member.placeOrder(Order.createLimit("A2", 1, "X1", Side.SELL, 1, new BigDecimal(100)))
                .get();
        TestCluster.waitUntil("both sides are filled", () -> receivedEvents.size() == 6);
        assertThat(member.cancelOrder("A1", 1).get().user()).isEqualTo("ACME");
    }

    private void checkHistory(String aliceToken) throws Exception {
        ApiTestClient alice = createApiClient(aliceToken);
        assertThat(alice.readJson("/members/ACME/order-history?account=A1&order_id=1")
                        .get("rows"))
                .map(row -> row.get("type").asString() + " " + row.get("user").asString() + " "
                        + row.get("price").asString())
                .containsExactly(
                        "accepted alice 99.0",
                        "replace_rejected alice 200.0",
                        "replaced alice 100.0",
                        "filled alice 100.0",
                        "cancelled ACME 100.0");
        for (String account : List.of("A2", "O1", "NONE")) {
            assertThat(alice.expectStatus(404, "GET", "/members/ACME/order-history?order_id=1&account=" + account, "")
                            .toString())
                    .contains("has no account '" + account);
        }
        String memberToken = cluster.createMemberConfig("OTHER").tokens().get(0);
        createApiClient(memberToken).expectStatus(404, "GET", "/members/OTHER/order-history?account=A1&order_id=1", "");
        for (String parameters : List.of(
                "", "&order_id=x", "&order_id=1&from=2027-02-30", "&order_id=1&from=2027-01-01&to=2027-03-01")) {
            alice.expectStatus(400, "GET", "/members/ACME/order-history?account=A1" + parameters, "");
        }
        CommandResult history = cluster.runCommand("desk", "order-history", "ACME", "A1", 1);
        history.assertSuccess();
        assertThat(history.output()).hasLineCount(6).containsPattern("replace_rejected +alice .* price_limit");
        cluster.runCommand("desk", "order-history", "ACME", "A1", -1).assertSuccess();
    }

    private void sendRejectedOrders(MemberClient client) {
        List<CompletableFuture<OrderEvent>> responses = new ArrayList<>();
        for (int count = 0; count < ORDERS_PER_ROUND; count++) {
            lastOrderId++;
            for (String account : List.of("A1", "A2")) {
                responses.add(client.placeOrder(
                        Order.createLimit(account, lastOrderId, "X1", Side.BUY, 1, PRICE_BEYOND_LIMIT)));
            }
            if (count % 10 == 0) {
                responses.forEach(CompletableFuture::join);
            }
        }
        responses.forEach(CompletableFuture::join);
    }

    /** Unlike {@link Files#walk}, this tolerates the deletion of a file. */
    private List<Path> listFiles(String subdirectory, String pattern) {
        return Stream.of(cluster.getDirectory()
                        .path()
                        .resolve(subdirectory)
                        .toFile()
                        .listFiles(File::isDirectory))
                .flatMap(parent -> Stream.of(parent.listFiles()))
                .map(File::toPath)
                .filter(file -> file.toString().matches(pattern))
                .toList();
    }

    private Process startRecorder() throws IOException {
        recorders.add(new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Tidemark.class.getName(),
                        "record",
                        "--data=" + cluster.getDirectory().path())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("recorder.log").toFile()))
                .start());
        return recorders.get(recorders.size() - 1);
    }

    /** Waits until the trail claims to be complete up to now, and returns that response. */
    private JsonNode awaitRecording() throws Exception {
        long nowUs = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + 1);
        TestCluster.waitUntil(
                "the recorder has started",
                () -> Files.exists(cluster.getDirectory().path().resolve("trail/checkpoint.json")));
        ApiTestClient operator =
                createApiClient(cluster.createOperatorConfig().tokens().get(0));
        String path = "/members/ACME/order-history?account=A1&order_id=1";
        TestCluster.waitUntil(
                "the trail is complete",
                () -> operator.readJson(path).get("complete_until_us").asLong() > nowUs);
        return operator.readJson(path);
    }

    private ApiTestClient createApiClient(String token) throws Exception {
        return new ApiTestClient(cluster.awaitLeader("ledger-0"), token, Map.of());
    }

    private List<String> listReceivedEvents() {
        return receivedEvents.stream()
                .map(event -> ChronoUnit.MICROS.between(Instant.EPOCH, event.time()) + "," + event.account() + ","
                        + event.orderId() + "," + event.sequence() + "," + event.user() + ","
                        + Codes.getCode(event.type()))
                .sorted()
                .toList();
    }

    private List<String> readTrail() throws IOException {
        List<String> rows = new ArrayList<>();
        for (Path file : listFiles("trail", ".*[.]csv[.]zst")) {
            try (var input = new ZstdInputStream(Files.newInputStream(file))) {
                new String(input.readAllBytes(), UTF_8)
                        .lines()
                        .skip(1)
                        .map(line -> List.of(line.split(",")))
                        .forEach(fields -> rows.add(fields.get(0) + "," + String.join(",", fields.subList(3, 8))));
            }
        }
        return rows.stream().sorted().toList();
    }
}
