package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An outside price feed on real processes, through the desk, the API, the Java client and the console. */
class PriceFeedTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addProduct("Y", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addContract("Y1", "Y", 1, "10", "1", "100", "50", "150", "0", 1)
            .addMember("ACME", "100000")
            .addAccount("A1", "ACME", 0, "")
            .build());

    @TempDir
    Path directory;

    private long lastOrderId;

    @Test
    void feedSetsMarksThroughAFailoverAndItsEndStopsTheProduct() throws Exception {
        try (var cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3");
                var member = MemberClient.connect(cluster.createMemberConfig("ACME"), event -> {})) {
            Path tokenFile = directory.resolve("feed.token");
            cluster.runCommand("desk", "add-user", "feed", "--role=price_feed", "--token-output", tokenFile)
                    .assertSuccess();
            String token = Files.readString(tokenFile).strip();
            assertThat(cluster.runCommand("desk", "mark-source", "X", "index").errorOutput())
                    .contains("source");
            cluster.runCommand("desk", "mark-source", "X", "feed").assertSuccess();
            assertThat(cluster.runCommand("desk", "history").assertSuccess())
                    .contains("Set the mark source of X to feed");

            TestCluster.waitUntil("the feed is stale", () -> placeOrder(member, "X1") == Reason.ENGINE_UNAVAILABLE);
            checkConsole(cluster);
            checkApi(new ApiTestClient(cluster.awaitLeader("ledger-0"), token, Map.of()));
            TestCluster.waitUntil(
                    "the desk's batch is applied",
                    () -> cluster.runCommand("desk", "feed-marks", "X1=102.2").exitCode() == 0);

            try (var client = OperatorClient.connect(ClientConfig.create(
                    cluster.awaitLeader("ledger-0").address().toString(), token))) {
                var feed = new RiskDesk(client);
                assertThat(client.getDirectory().listMembers()).isEmpty();
                assertThatThrownBy(() -> feed.listAccounts("ACME")).hasMessageContaining("may not send");
                cluster.killNode(cluster.awaitLeader("engine-0"));
                TestCluster.waitUntil("the product trades", () -> {
                    feed.sendFeedMarks(
                            new FeedMarks(getTimeUs(), List.of(new FeedMarks.Mark("X1", Prices.parse("103.4")))));
                    return placeOrder(member, "X1") == Reason.NONE
                            && feed.getExchange().contracts().get(0).mark() == Prices.parse("103");
                });
            }
            cluster.runCommand("audit").assertSuccess();
        }
    }

    private void checkConsole(TestCluster cluster) throws Exception {
        try (var browser = new Browser(directory.resolve("profile"))) {
            browser.openPage("http://" + cluster.awaitLeader("ledger-0").httpAddress() + "/");
            browser.typeText("#token", cluster.createOperatorConfig().tokens().get(0) + "\n");
            browser.waitForText("#stale-feeds", "Feed stale: X");
        }
        assertThat(cluster.runCommand("desk", "leads").assertSuccess()).containsPattern("X .* feed +true");
    }

    private static void checkApi(ApiTestClient api) throws Exception {
        TestCluster.waitUntil(
                "a row without a feed is reported",
                () -> sendBatch(api, "Y1").get("ignored").toString().contains("is not the feed"));
        assertThat(api.expectStatus(400, "POST", "/feed-marks", "{\"time_us\": 0, \"marks\": []}")
                        .toString())
                .contains("time_us");
        api.expectStatus(403, "GET", "/members/ACME/positions", "");
        api.expectStatus(403, "PUT", "/contracts/X1/mark", "{\"price\": \"100\"}");
    }

    private static JsonNode sendBatch(ApiTestClient api, String contract) throws Exception {
        return api.expectStatus(
                200,
                "POST",
                "/feed-marks",
                "{\"time_us\": %d, \"marks\": [{\"contract\": \"%s\", \"price\": \"101\"}]}"
                        .formatted(getTimeUs(), contract));
    }

    private static long getTimeUs() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }

    private Reason placeOrder(MemberClient client, String contract) throws Exception {
        long orderId = ++lastOrderId;
        Reason reason = client.placeOrder(
                        Order.createLimit("A1", orderId, contract, Side.BUY, 1, new BigDecimal("100")))
                .get()
                .reason();
        client.cancelOrder("A1", orderId).get();
        return reason;
    }
}
