package io.tidemark.systemtests;

import static io.tidemark.server.api.ChangeRoutes.DECISION_ORDER_HEADER;
import static io.tidemark.server.api.ChangeRoutes.LEDGER_TIME_HEADER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.api.ApiRouter;
import io.tidemark.server.api.StaticFiles;
import io.tidemark.server.api.call.ApiContext;
import io.tidemark.server.api.call.UserSessions;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.address.CurrentAddresses;
import io.tidemark.server.http.Router;
import io.tidemark.server.loop.InputBudget;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The API and the commands on top of it. Each test changes its own members, so that they share one cluster. */
class RiskDeskApiTest {
    private static final int GROUP_COUNT = 2_500;

    private static TestCluster cluster;
    private static List<NodeReport> nodes;
    private static ApiTestClient operator;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("X", "0.1", "0", 10_000, 10)
                .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1);
        for (String member : List.of("FIRST", "FUNDED", "LARGE", "-A1")) {
            builder.addMember(member, "100000").addAccount(member + "1", member, 0, "");
        }
        IntStream.range(0, GROUP_COUNT).forEach(index -> builder.addAccount("A" + index, "LARGE", 0, "G" + index));
        cluster = TestCluster.start(directory, new Exchange(builder.build()), "--shards", "1");
        nodes = cluster.listNodes();
        operator = ApiTestClient.create(cluster, nodes.get(0), UserRole.OPERATOR);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void openApiFileListsExactlyTheRoutesAndTheirRoles() throws Exception {
        List<String> documentedRoutes = new ArrayList<>();
        for (var path : ApiTestClient.OPEN_API.get("paths").properties()) {
            for (var operation : path.getValue().properties()) {
                String method = operation.getKey().toUpperCase(Locale.ROOT);
                documentedRoutes.add(method + " " + ApiRouter.PREFIX + path.getKey());
                checkRoles(
                        method,
                        path.getKey(),
                        operation.getValue().at("/tags/0").asString());
            }
        }
        var router = new Router(token -> Optional.empty());
        Topology topology = cluster.getDirectory().topology();
        ApiRouter.addRoutes(
                router,
                new ApiContext(
                        new UserSessions(topology, new CurrentAddresses(topology), "", null, new InputBudget(1, 1))),
                topology.nodes().get(0).address(),
                user -> UserInfo.create(user, 0, account -> ""));
        StaticFiles.addRoutes(router);
        assertThat(router.listRoutes())
                .filteredOn(route -> route.contains("/api/"))
                .containsExactlyInAnyOrderElementsOf(documentedRoutes);
        assertThat(operator.sendRequest("GET", "/api/v1/openapi.yaml", "").body())
                .startsWith("openapi: 3.1");
    }

    @ParameterizedTest(name = "{1} {2} {3}")
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            400 | POST | /members/FIRST/deposits    | {'transfer_id':1}                    | amount
            400 | POST | /members/FIRST/deposits    | {'transfer_id':1,'amount':'1.001'}   | amount
            400 | POST | /members/FIRST/deposits    | {'transfer_id':1,'amount':'-1'}      | amount
            400 | POST | /members/FIRST/deposits    | {'transfer_id':0,'amount':'1'}       | transfer_id
            400 | POST | /members/NONE/deposits     | {'transfer_id':1,'amount':'1'}       | unknown member
            422 | POST | /members/FIRST/withdrawals | {'transfer_id':9,'amount':'9999999'} | insufficient_funds
            400 | PUT  | /contracts/X1/mark         | {'price':'1','prize':'1'}            | prize
            400 | PUT  | /contracts/X1/mark         | {                                    | body
            400 | PUT  | /contracts/X1/mark         | ""                                   | body
            422 | PUT  | /contracts/X1/mark         | {'price':'100.5'}                    | tick_size
            422 | PUT  | /contracts/X1/mark         | {'price':'10'}                       | allow_outside_limits
            422 | POST | /leads                     | {'contract':'X'}                     | unknown contract
            422 | PUT  | /products/X/mark-volume    | {'lots':2001}                        | mark_volume
            422 | POST | /mark-confirmations        | {'product':'X1'}                     | unknown product
            422 | POST | /settlements/dry-run       | {'trading_day':7}                    | trading_day
            422 | PUT  | /products/X/margin-rate    | {'margin_rate':'7'}                  | margin_rate
            400 | PUT  | /kill-switches/desk/FIRST  | {'engaged':true}                     | scope
            400 | PUT  | /kill-switches/group/G1    | {}                                   | engaged
            400 | PUT  | /kill-switches/group/G1    | {'engaged':null}                     | engaged
            422 | PUT  | /kill-switches/group/NONE  | {'engaged':true}                     | unknown group
            422 | POST | /settlements               | {'trading_day':7}                    | trading_day
            400 | POST | /members/FIRST/cancel-all  | {'account':'NONE'}                   | has no account
            400 | POST | /members/FIRST/cancel-all  | {'acount':'NONE'}                    | acount
            404 | GET  | /members/NONE              | ""                                   | unknown member
            404 | GET  | /statements/7              | ""                                   | trading_day
            400 | GET  | /changes?limit=1001        | ""                                   | limit
            400 | GET  | /limits?member=FIRST       | ""                                   | unknown query parameter
            400 | GET  | /members/FIRST/orders?cursor=x | ""                               | cursor
            """)
    void errorNamesItsCause(int status, String method, String path, String body, String cause) throws Exception {
        assertThat(operator.expectStatus(status, method, path, body)
                        .get("error")
                        .asString())
                .contains(cause);
    }

    @Test
    void repetitionAtAnotherNodeChangesNothing() throws Exception {
        Set<JsonNode> changes = new HashSet<>();
        for (int node : List.of(0, 4, 8)) {
            var client = ApiTestClient.create(cluster, nodes.get(node), UserRole.OPERATOR)
                    .withKey("size-1");
            client.expectStatus(200, "POST", "/members/FUNDED/deposits", "{'transfer_id':1,'amount':'10.50'}");
            client.expectStatus(200, "POST", "/members/FUNDED/withdrawals", "{'transfer_id':2,'amount':'0.25'}");
            var change =
                    (ObjectNode) client.expectStatus(200, "PUT", "/products/X/max-order-quantity", "{'quantity':500}");
            assertThat(change.remove("repetition") != null).isEqualTo(node != 0);
            changes.add(change);
        }
        operator.expectStatus(422, "POST", "/members/FUNDED/deposits", "{'transfer_id':1,'amount':'11'}");
        operator.withKey("size-1").expectStatus(400, "PUT", "/products/X/max-order-quantity", "{'quantity':1}");

        assertThat(changes).containsExactly(operator.readJson("/changes/size-1"));
        assertThat(operator.readJson("/members").at("/rows/1/cash").asString()).isEqualTo("100010.25");
        assertThat(operator.readJson("/exchange")
                        .at("/products/0/max_order_quantity")
                        .asInt())
                .isEqualTo(500);
        assertThat(readPages("/changes?limit=2&", "key")).containsSubsequence("size-1", "2", "1");
    }

    /** B634: by the node's own time, a delayed request would count as the later decision. */
    @Test
    void decisionOrderRequiresTheLedgerTimeAndOutranksTheArrival() throws Exception {
        String path = "/kill-switches/group/G8";
        String time = operator.readJson("/ledger-time").get("ledger_time").asString();
        operator.withHeaders(Map.of(DECISION_ORDER_HEADER, "program:2", LEDGER_TIME_HEADER, time))
                .expectStatus(200, "PUT", path, "{'engaged':true}");

        operator.withHeaders(Map.of(DECISION_ORDER_HEADER, "program:1", LEDGER_TIME_HEADER, time))
                .expectStatus(422, "PUT", path, "{'engaged':false}");
        JsonNode response = operator.withHeaders(Map.of(DECISION_ORDER_HEADER, "program:1"))
                .expectStatus(400, "PUT", path, "{'engaged':false}");

        assertThat(response.get("error").asString()).contains(DECISION_ORDER_HEADER, LEDGER_TIME_HEADER);
        operator.expectStatus(200, "PUT", path, "{'engaged':false}");
    }

    @Test
    void repeatedCommandSaysWhenTheFirstAppliedAndFailsOnceThatIsReversed() throws Exception {
        Object[] block = {"desk", "kill-switch", "group", "G7", "--key", "block-7"};
        assertThat(cluster.runCommand(block).assertSuccess()).doesNotContain("repetition");
        long timeUs = operator.readJson("/changes/block-7").get("time_us").asLong();
        String time = Instant.ofEpochSecond(timeUs / 1_000_000).toString();
        assertThat(cluster.runCommand(block).assertSuccess()).contains("repetition", time);

        cluster.runCommand("desk", "kill-switch", "group", "G7", "--release").assertSuccess();
        CommandResult result = cluster.runCommand(block);

        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).contains("repetition", time);
        assertThat(result.errorOutput()).contains("no longer in force");
    }

    @ParameterizedTest
    @CsvSource({
        "deposit, deposits, 71, 5, 200",
        "withdraw, withdrawals, 72, 5, 200",
        "withdraw, withdrawals, 73, 9999999, 422"
    })
    void repeatedTransferSaysWhenTheFirstWasDecided(String command, String resource, long id, String amount, int status)
            throws Exception {
        String path = "/members/FIRST/" + resource;
        String body = "{'transfer_id':" + id + ",'amount':'" + amount + "'}";
        long startUs = 1_000 * System.currentTimeMillis();
        assertThat(operator.expectStatus(status, "POST", path, body).has("repetition"))
                .isFalse();
        long endUs = 1_000 * (System.currentTimeMillis() + 1);

        long timeUs = operator.expectStatus(status, "POST", path, body)
                .at("/repetition/first_time_us")
                .asLong();
        CommandResult result = cluster.runCommand("desk", command, "FIRST", amount, "--id", id);

        assertThat(timeUs).isBetween(startUs, endUs);
        assertThat(result.output() + result.errorOutput())
                .contains(
                        "repetition", Instant.ofEpochSecond(timeUs / 1_000_000).toString());
    }

    @Test
    void stalledChangesDoNotDelayAKillSwitch() throws Exception {
        var client = ApiTestClient.create(cluster, nodes.get(2), UserRole.OPERATOR);
        Endpoint address = Endpoint.parse(client.node().httpAddress());
        String path = "/api/v1/accounts";
        String head = "POST " + path + " HTTP/1.1\r\nAuthorization: Bearer " + client.token()
                + "\r\nContent-Length: 2\r\n\r\n";
        List<Socket> stalledSockets = new ArrayList<>();
        try {
            TestCluster.waitUntil("changes are refused", () -> {
                var socket = new Socket(address.host(), address.port());
                stalledSockets.add(socket);
                socket.getOutputStream().write(head.getBytes(UTF_8));
                return client.sendRequest("POST", path, "{}").statusCode() == 429;
            });
            client.expectStatus(200, "PUT", "/kill-switches/group/G2400", "{'engaged':true}");
            assertThat(client.readJson("/kill-switches").at("/rows/0/id").asString())
                    .isEqualTo("G2400");
        } finally {
            CloseHelper.closeAll(stalledSockets);
        }
    }

    @Test
    void longListsArePagedWithoutGapsOrDuplicates() throws Exception {
        int orderCount = 2_100;
        try (MemberClient client = MemberClient.connect(cluster.createMemberConfig("LARGE"), event -> {})) {
            IntStream.range(0, orderCount)
                    .mapToObj(index -> client.placeOrder(createOrder("A" + index, Side.BUY, 1, 60)))
                    .toList()
                    .forEach(CompletableFuture::join);
            client.placeOrder(createOrder("A2499", Side.BUY, 9, 100)).get();
            client.placeOrder(createOrder("LARGE1", Side.SELL, 9, 100)).get();
        }
        TestCluster.waitUntil(
                "the trade is applied",
                () -> operator.readJson("/members/LARGE/positions").get("rows").size() == 2
                        && operator.readJson("/limits?scope=member")
                                .findValuesAsString("held")
                                .equals(List.of("9", "9"))
                        && operator.readJson("/limits").at("/rows/0/held").asLong() == 9);
        assertThat(operator.readJson("/limits?scope=member").findValuesAsString("working"))
                .containsExactly(Integer.toString(orderCount), "0");

        assertThat(readPages("/members/LARGE/orders?", "account"))
                .hasSize(orderCount)
                .doesNotHaveDuplicates();
        assertThat(readPages("/members/LARGE/accounts?", "account"))
                .hasSize(GROUP_COUNT + 1)
                .doesNotHaveDuplicates();
        assertThat(cluster.runCommand("desk", "orders", "LARGE").assertSuccess())
                .hasLineCount(orderCount + 1);
        assertThat(operator.readJson("/limits?limit=1").at("/rows/0/id").asString())
                .isEqualTo("G2499");
        assertThat(operator.readJson("/members/LARGE").at("/figures/frozen").asString())
                .isEqualTo("21000.00");
        assertThat(operator.readJson("/overview/members").at("/rows/2/frozen").asString())
                .isEqualTo("21000.00");
        awaitAcceptLatency();
        assertThat(operator.readJson("/overview/nodes").get("rows")).hasSize(nodes.size());
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            Total,,,         | accounts.csv:3: member
            Total,,0,        | accounts.csv:3: member
            Total            | accounts.csv:3: member
            Grand Total,,0,  | accounts.csv:3: account
            ,Total,0,        | accounts.csv:3: account
            Total,1,0,       | unknown member '1'
            """)
    void uploadWithATotalRowAddsNoAccount(String totalRow, String expectedError, @TempDir Path directory)
            throws Exception {
        Path accounts = Files.writeString(
                directory.resolve("accounts.csv"),
                "Account,Member,Gateway,Group\r\nUPLOADED,FIRST,0,\r\n" + totalRow + "\r\n");

        assertThat(cluster.runCommand("desk", "add-accounts", accounts).errorOutput())
                .contains(expectedError);
        assertThat(cluster.runCommand("desk", "accounts", "FIRST").assertSuccess())
                .contains("FIRST1")
                .doesNotContain("UPLOADED");
    }

    @Test
    void fiftyThousandAccountsAreAddedTogetherOrNotAtAll(@TempDir Path directory) throws Exception {
        String rows = IntStream.range(0, 50_000)
                .mapToObj(index -> "BULK" + index + ",BULK,0,\n")
                .collect(Collectors.joining("", "account,member,gateway,group\n", ""));
        cluster.runCommand("desk", "add-member", "BULK", "--token-output", directory.resolve("token"))
                .assertSuccess();
        Path file = Files.writeString(directory.resolve("accounts.csv"), rows + "LAST,NONE,0,\n");
        assertThat(cluster.runCommand("desk", "add-accounts", file).errorOutput())
                .contains("unknown member 'NONE'");
        assertThat(operator.readJson("/members/BULK/accounts").get("rows")).isEmpty();

        cluster.runCommand("desk", "add-accounts", Files.writeString(file, rows))
                .assertSuccess();
        assertThat(cluster.runCommand("desk", "accounts", "BULK").assertSuccess())
                .hasLineCount(50_001);
    }

    @Test
    void spreadsheetPricesAreSettledOnceAndNamesStayTextInStatements(@TempDir Path directory) throws Exception {
        String header = "\uFEFFClosing prices\r\nContract;Settlement Price;Lower Limit;Upper Limit\r\n";
        Path prices = Files.writeString(directory.resolve("prices.csv"), header + "X1;n/a;40;160\r\n");
        assertThat(cluster.runCommand("desk", "settle", 1, "--prices", prices).errorOutput())
                .contains("prices.csv:3: settlement_price");

        Files.writeString(prices, header + "X1;100;40;160\r\nTotal;100;40;160\r\n");
        assertThat(cluster.runCommand("desk", "settle", 1, "--prices", prices).errorOutput())
                .contains("unknown contract 'Total'");

        Files.writeString(prices, header + "X1;10;5;15\r\n");
        assertThat(cluster.runCommand("desk", "settle", 1, "--prices", prices).errorOutput())
                .contains("outside today's limits of 50 to 150");
        assertThat(cluster.runCommand("desk", "settle", 1, "--prices", prices, "--dry-run", "--allow-outside-limits")
                        .assertSuccess())
                .containsPattern("-A1 +100,000.00 +0.00 +100,000.00");
        operator.expectStatus(200, "POST", "/settlements/dry-run", "{'trading_day':1}");

        Files.writeString(prices, header + "X1;100,00;40;160\r\n;;;\r\n");
        cluster.runCommand("desk", "settle", 1, "--prices", prices).assertSuccess();
        assertThat(cluster.runCommand("desk", "history").assertSuccess()).contains("Settle trading day 1, at X1 100");

        assertThat(cluster.runCommand("desk", "settle", 1).errorOutput()).contains("the current day is 2");
        assertThat(operator.readJson("/exchange").at("/contracts/0/upper_limit").asString())
                .isEqualTo("160");
        assertThat(operator.readJson("/members/-A1/statements/1")
                        .at("/rows/0/member")
                        .asString())
                .isEqualTo("-A1");
        assertThat(cluster.runCommand("desk", "statements", 1).assertSuccess())
                .contains("\n1,'-A1,funds,", "\n1,FIRST,funds,");
    }

    @Test
    void newMemberUsesItsTokenFileUntilTheTokenIsReplaced(@TempDir Path directory) throws Exception {
        Path tokenFile = directory.resolve("token");
        assertThat(cluster.runCommand("desk", "add-member", "FIRST", "--token-output", tokenFile)
                        .exitCode())
                .isOne();
        assertThat(tokenFile).doesNotExist();
        cluster.runCommand("desk", "add-member", "NEW", "--token-output", tokenFile)
                .assertSuccess();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(tokenFile)))
                .isEqualTo("rw-------");
        Function<String, CommandResult> readCredit = member -> CommandResult.runCommand(
                "desk", "credit", member, "--url", "http://" + nodes.get(0).httpAddress(), "--token-file", tokenFile);

        TestCluster.waitUntil(
                "the node accepts the token",
                () -> readCredit.apply("NEW").output().contains("RECORDED_EQUITY"));
        assertThat(readCredit.apply("FIRST").errorOutput()).contains("limited to its own member");

        assertThat(cluster.runCommand("desk", "replace-token", "NEW", "--token-output", tokenFile)
                        .errorOutput())
                .contains("already exists");
        cluster.runCommand("desk", "replace-token", "NEW", "--token-output", directory.resolve("next"))
                .assertSuccess();
        TestCluster.waitUntil(
                "the node refuses the token",
                () -> readCredit.apply("NEW").errorOutput().contains("not valid"));
    }

    @Test
    void repetitionOfAnEarlierTokenCommandKeepsTheCurrentTokenInTheCredentials(@TempDir Path tokenDirectory)
            throws Exception {
        Object[] addition = {"desk", "add-member", "AGAIN", "--key=add", "--token-output", tokenDirectory.resolve("a")};
        cluster.runCommand(addition).assertSuccess();
        cluster.runCommand("desk", "replace-token", "AGAIN", "--token-output", tokenDirectory.resolve("b"))
                .assertSuccess();

        cluster.runCommand(addition).assertSuccess();

        assertThat(cluster.getDirectory().readCredentials().getTokens(UserRole.MEMBER))
                .containsEntry(
                        "AGAIN", Files.readString(tokenDirectory.resolve("b")).strip());
    }

    @Test
    void alertRulesAndTheirManualUseOnlyExportedMetrics() throws Exception {
        try (MemberClient client = MemberClient.connect(cluster.createMemberConfig("FIRST"), event -> {})) {
            assertThat(client.placeOrder(createOrder("FIRST1", Side.BUY, 1, 1))
                            .get()
                            .isRejection())
                    .isTrue();
        }
        Set<String> exportedNames = new HashSet<>();
        for (NodeReport node : nodes) {
            exportedNames.addAll(findMetricNames(ApiTestClient.create(cluster, node, UserRole.READ_ONLY)
                    .sendRequest("GET", "/metrics", "")
                    .body()));
        }
        for (String file : List.of("alerts.yml", "monitoring.md")) {
            assertThat(findMetricNames(Files.readString(Path.of("../..", "docs", file))))
                    .isNotEmpty()
                    .isSubsetOf(exportedNames);
        }
    }

    /** A node measures only the orders that it has accepted as the leader, so an election requires a new order. */
    private static void awaitAcceptLatency() throws Exception {
        var lastOrderId = new AtomicLong();
        TestCluster.waitUntil("the gateway's leader reports an accept latency", () -> {
            if (!operator.readJson("/overview/gateways")
                    .at("/rows/0/accept_latency")
                    .isEmpty()) {
                return true;
            }
            try (MemberClient client = MemberClient.connect(cluster.createMemberConfig("LARGE"), event -> {})) {
                client.placeOrder(Order.createMarket("A2498", lastOrderId.incrementAndGet(), "X1", Side.BUY, 1))
                        .get();
            }
            return false;
        });
    }

    private static void checkRoles(String method, String template, String leastRole) throws Exception {
        String path = template.replace("{member}", "FIRST").replaceAll("\\{\\w+}", "1");
        new ApiTestClient(nodes.get(0), "", Map.of()).expectStatus(401, method, path, "");
        // A removal needs no body, so it reaches the ledger. Only that of a rate limit names nothing unknown.
        List<Integer> permittedStatuses =
                method.equals("DELETE") ? List.of(path.endsWith("/rate-limit") ? 200 : 422) : List.of(200, 400, 404);
        boolean isAllowed = false;
        for (UserRole role : List.of(UserRole.MEMBER, UserRole.READ_ONLY, UserRole.OPERATOR)) {
            isAllowed |= Codes.getCode(role)
                    .equals(leastRole.replace("risk", "read_only").replace("price_feed", "operator"));
            boolean isReadOnlyChange =
                    role == UserRole.READ_ONLY && (!method.equals("GET") || path.equals("/ledger-time"));
            ApiTestClient client = ApiTestClient.create(cluster, nodes.get(4), role);
            assertThat(client.sendRequest(method, ApiRouter.PREFIX + path, "").statusCode())
                    .as("%s %s as %s", method, path, role)
                    .isIn(isAllowed && !isReadOnlyChange ? permittedStatuses : List.of(403));
            if (role == UserRole.MEMBER && path.contains("FIRST")) {
                client.expectStatus(403, method, path.replace("FIRST", "LARGE"), "");
            }
        }
    }

    /** Returns {@code field} of every row of a list that must have several pages. */
    private static List<String> readPages(String pathPrefix, String field) throws Exception {
        JsonNode page = operator.readJson(pathPrefix);
        List<String> values = new ArrayList<>(page.findValuesAsString(field));
        assertThat(page.hasNonNull("next_cursor")).isTrue();
        while (page.hasNonNull("next_cursor")) {
            page = operator.readJson(
                    pathPrefix + "cursor=" + page.get("next_cursor").asString());
            values.addAll(page.findValuesAsString(field));
        }
        return values;
    }

    private static List<String> findMetricNames(String text) {
        return Pattern.compile("tidemark_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static Order createOrder(String account, Side side, long quantity, long price) {
        return Order.createLimit(account, 1, "X1", side, quantity, BigDecimal.valueOf(price));
    }
}
