package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.archive.SegmentFile;
import io.tidemark.server.config.ReplicaDefinition;
import java.math.BigDecimal;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A member lists and reconciles its day on real processes whose logs are too small to hold it. */
class ArchiveApiTest {
    private static final int TRADE_COUNT = 2_500;
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 100_000, 100_000)
            .addContract("X1", "X", 0, "10", "1", "100", "93", "107", "0", 1)
            .addMember("FUND", "10000000")
            .addMember("MAKER", "10000000")
            .addAccount("007", "FUND", 0, "")
            .addAccount("M1", "MAKER", 0, "")
            .build());

    @TempDir
    Path directory;

    @Test
    void memberListsItsDayAfterAReplicaIsRebuilt() throws Exception {
        try (TestCluster cluster =
                TestCluster.start(directory, EXCHANGE, "--shards", "1", "--set=log_retention_kib=128")) {
            long startUs = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
            tradeLots(cluster);
            runDesk(cluster, "deposit", "FUND", "12.34", "--id", 7);
            Path prices = Files.writeString(
                    directory.resolve("prices.csv"),
                    "contract,settlement_price,lower_limit,upper_limit\nX1,101,94,108\n");
            runDesk(cluster, "settle", 1, "--prices", prices);
            NodeReport node = rebuildLeader(cluster);

            List<String> fills = runDesk(cluster, "fills", "FUND", 1).lines().toList();
            assertThat(fills.get(0))
                    .isEqualTo(
                            "trading_day,member,time_us,trade_id,account,contract,side,effect,quantity,price,correction");
            assertThat(fills.subList(1, fills.size()))
                    .hasSize(TRADE_COUNT)
                    .doesNotHaveDuplicates()
                    .allMatch(row -> row.matches("1,FUND,[0-9]+,[0-9]+,'007,X1,buy,open,1,100,"))
                    .allMatch(row -> Long.parseLong(row.split(",", -1)[2]) >= startUs);
            assertThat(runDesk(cluster, "fills", "FUND", 1, "--json").lines()).hasSize(TRADE_COUNT);
            assertThat(runDesk(cluster, "transfers", "FUND", 1)).endsWith(",7,deposit,12.34\n");
            assertThat(runDesk(cluster, "account-profits", "FUND", 1)).endsWith("1,FUND,'007,25000.00\n");
            assertThat(runDesk(cluster, "settled-positions", "MAKER", 1)).endsWith("1,MAKER,M1,X1,0,2500,101\n");
            assertThat(runDesk(cluster, "statements", 1, "--member", "FUND")).contains(",12.34,0.00,25000.00,");
            checkApi(cluster, node);
            assertThat(cluster.runCommand("audit").assertSuccess())
                    .contains("Earlier orders were not checked", "trading days 1 to 2")
                    .contains("5,000 fills, 1 transfers, 2 reconciled statements")
                    .doesNotContain("archive segments");
        }
    }

    private static void tradeLots(TestCluster cluster) throws Exception {
        var fillCount = new AtomicInteger();
        try (MemberClient maker = MemberClient.connect(cluster.createMemberConfig("MAKER"), event -> {});
                MemberClient fund = MemberClient.connect(
                        cluster.createMemberConfig("FUND"),
                        event -> fillCount.addAndGet(event.type() == EventType.FILLED ? 1 : 0))) {
            BigDecimal price = BigDecimal.valueOf(100);
            maker.placeOrder(Order.createLimit("M1", 1, "X1", Side.SELL, TRADE_COUNT, price))
                    .get();
            List<CompletableFuture<?>> responses = new ArrayList<>();
            for (int orderId = 1; orderId <= TRADE_COUNT; orderId++) {
                responses.add(fund.placeOrder(Order.createLimit("007", orderId, "X1", Side.BUY, 1, price)));
                if (orderId % 50 == 0) {
                    responses.get(orderId - 1).get();
                }
            }
            TestCluster.waitUntil("every order is filled", () -> fillCount.get() == TRADE_COUNT);
        }
    }

    /** Deletes the directory of the shard's leader, and waits until its archive is complete again. */
    private static NodeReport rebuildLeader(TestCluster cluster) throws Exception {
        NodeReport leader = cluster.awaitLeader("ledger-0");
        cluster.killNode(leader);
        ReplicaDefinition config = cluster.getDirectory().topology().nodes().stream()
                .filter(node -> node.name().equals(leader.node()))
                .findFirst()
                .orElseThrow();
        IoUtil.delete(config.dataDirectory().toFile(), false);
        cluster.startMissingNodes();
        ApiTestClient operator = ApiTestClient.create(cluster, leader, UserRole.OPERATOR);
        TestCluster.waitUntil(
                "the archive is complete",
                () -> operator.sendRequest("GET", "/metrics", "").body().contains("\ntidemark_archive_complete 1"));
        assertThat(config.getArchiveDirectory().resolve(SegmentFile.formatName(0)))
                .exists();
        assertThat(operator.sendRequest("GET", "/metrics", "").body()).contains("tidemark_archive_disk_free_bytes");
        return leader;
    }

    private static void checkApi(TestCluster cluster, NodeReport node) throws Exception {
        String token = cluster.getDirectory()
                .readCredentials()
                .getTokens(UserRole.MEMBER)
                .get("FUND");
        var fund = new ApiTestClient(node, token, Map.of());
        JsonNode page = fund.readJson("/members/FUND/fills/1?account=007");
        assertThat(page.get("rows")).hasSize(1_000);
        assertThat(page.get("is_whole_day").asBoolean()).isTrue();
        for (String list : List.of("transfers", "account-profits", "settled-positions")) {
            assertThat(fund.readJson("/members/FUND/" + list + "/1").get("rows"))
                    .hasSize(1);
        }
        HttpResponse<String> csv = fund.sendRequest("GET", "/api/v1/members/FUND/fills/1?format=csv", "");
        assertThat(csv.body().lines()).hasSize(1_001);
        assertThat(csv.headers().firstValue("Tidemark-Next-Cursor"))
                .contains(page.get("next_cursor").asString());
        assertThat(fund.readJson("/members/FUND/fills/2").get("rows")).isEmpty();
        fund.expectStatus(403, "GET", "/members/MAKER/fills/1", "");
        fund.expectStatus(404, "GET", "/members/FUND/fills/1?account=M1", "");
        fund.expectStatus(404, "GET", "/members/FUND/fills/3", "");
        fund.expectStatus(404, "GET", "/members/FUND/account-profits/2", "");
        fund.expectStatus(400, "GET", "/members/FUND/fills/1?cursor=x", "");
        fund.expectStatus(400, "GET", "/members/FUND/transfers/1?account=007", "");
    }

    private static String runDesk(TestCluster cluster, Object... arguments) {
        return cluster.runCommand(
                        Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray())
                .assertSuccess();
    }
}
