package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.SelfMatchAction;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.field.MsgType;
import quickfix.field.Text;

/** Account limits and order protections on real processes, through every interface. Each test has its own accounts. */
class LimitsTest {
    private static final int BULK_ACCOUNT_COUNT = AccountLimit.MAX_UPDATE_COUNT + 1;

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static NodeReport apiNode;
    private static Path tokenFile;
    private long lastOrderId;

    @BeforeAll
    static void startCluster() throws Exception {
        ReferenceDataBuilder builder =
                ReferenceData.builder().addMember("ACME", "100000").addMember("OTHER", "100000");
        for (String product : List.of("X", "Y", "Z")) {
            builder.addProduct(product, "0.1", "0", 500, 500)
                    .addContract(product + "1", product, 0, "10", "1", "100", "50", "150", "0", 1);
        }
        builder.addAccount("A1", "ACME", 0, "")
                .addAccount("A2", "ACME", 1, "")
                .addAccount("A3", "ACME", 0, "")
                .addAccount("O1", "OTHER", 0, "")
                .addAccount("O2", "OTHER", 0, "")
                .addAccount("O3", "OTHER", 1, "");
        IntStream.range(0, BULK_ACCOUNT_COUNT).forEach(index -> builder.addAccount("B" + index, "ACME", index % 2, ""));
        cluster = TestCluster.start(directory, new Exchange(builder.build()), "--shards=1", "--nodes=3");
        apiNode = cluster.awaitLeader("ledger-0");
        tokenFile = directory.resolve("rita.token");
        runAsOperator("add-user", "rita", "--member=ACME", "--role=risk", "--token-output", tokenFile)
                .assertSuccess();
    }

    @AfterAll
    static void auditAndStopCluster() {
        try (TestCluster running = cluster) {
            running.runCommand("cluster", "stop").assertSuccess();
            running.runCommand("audit").assertSuccess();
        }
    }

    @Test
    void riskUserTightensLimitsButCannotLoosenTheExchanges() throws Exception {
        try (FixClient trader = FixClient.logOn(cluster, 0, "ACME", "TRADER");
                MemberClient client = MemberClient.connect(cluster.createMemberConfig("ACME"), event -> {})) {
            trader.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=A1|55=X1|54=1|40=2|38=8|44=90");
            trader.expectMessage("150=0");
            runAsOperator("account-limit", "A1", "--credit", "500").assertSuccess();
            trader.expectMessage("11=a|150=4|58=account_credit_limit");

            Path file = Files.writeString(
                    directory.resolve("limits.csv"),
                    "account,product,credit,max_long,products\nA1,,9000,,X\nA2,Y,,3,\n");
            assertThat(runAsRita("import-account-limits", file).assertSuccess())
                    .contains("the exchange's limits apply too");

            trader.sendMessage(MsgType.ORDER_SINGLE, "11=b|1=A1|55=X1|54=1|40=2|38=6|44=90");
            assertThat(trader.expectMessage("11=b|150=8|103=3").getString(Text.FIELD))
                    .startsWith("account_credit_limit");
            assertThat(placeBid(client, "A1", "Y1", 1)).isEqualTo(Reason.PRODUCT_NOT_ALLOWED);
            assertThat(placeBid(client, "A2", "Y1", 4)).isEqualTo(Reason.ACCOUNT_POSITION_LIMIT);
            runAsRita("account-limit", "A2", "--product=Y", "--max-long=none").assertSuccess();
            assertThat(placeBid(client, "A2", "Y1", 4)).isEqualTo(Reason.NONE);
            runAsRita("account-limit", "--close-only", "A2").assertSuccess();
            assertThat(client.getQueries().listOrders("ACME", "A2")).isEmpty();
            runAsRita("account-limit", "A2", "--close-only=false").assertSuccess();
            assertThat(placeBid(client, "A2", "Y1", 1)).isEqualTo(Reason.NONE);
        }
        assertThat(runAsRita("account-limits").assertSuccess())
                .containsPattern("A1 +exchange +500.00")
                .containsPattern("A1 +ACME +9000.00 +\\[X]");
        assertThat(runAsRita("history", "--json").assertSuccess())
                .contains("A1 credit 500.00", "A2 max_long none in Y");
    }

    @Test
    void riskUserNeitherSetsNorSeesAnotherMembersLimits() throws Exception {
        ApiTestClient api = ApiTestClient.create(cluster, apiNode, UserRole.OPERATOR);
        api.expectStatus(
                200,
                "POST",
                "/account-limits",
                "{'updates':[{'account':'O1','set':{'max_short':400},'remove':['credit']}]}");

        assertThat(runAsRita("account-limit", "O1", "--credit=1").errorOutput())
                .contains("member 'ACME' has no account 'O1'");
        assertThat(runAsRita("account-limit", "O1", "--credit=1", "--owner=OTHER")
                        .errorOutput())
                .contains("limited to its own member");
        assertThat(runAsRita("account-limits", "--account=O1").errorOutput()).contains("has no account 'O1'");
        assertThat(runAsRita("history", "--json").assertSuccess()).doesNotContain("max_short 400");
        assertThat(api.readJson("/members/OTHER/account-limits")
                        .at("/rows/0/limits/max_short")
                        .asInt())
                .isEqualTo(400);
        try (var client = OperatorClient.connect(cluster.createOperatorConfig()
                .withTokens(List.of(Files.readString(tokenFile).strip())))) {
            var desk = new RiskDesk(client);
            var removal = new Command.SetAccountLimits(
                    null, List.of(new AccountLimit.Update("A1", null, null, List.of(AccountLimit.Kind.CREDIT))));
            assertThatThrownBy(() -> desk.executeCommand("removal", removal))
                    .hasMessageContaining("may not send this SetAccountLimits");
            assertThat(desk.listAccountLimits("ACME", null))
                    .noneMatch(row -> row.account().equals("O1"));
        }
    }

    @Test
    void longFileAppliesInPartsUnlessAnyRowIsInvalid() throws Exception {
        String rows = IntStream.range(0, BULK_ACCOUNT_COUNT)
                .mapToObj(index -> "B" + index + ",1000\n")
                .collect(Collectors.joining("", "account,credit\n", ""));
        Path file = Files.writeString(directory.resolve("long.csv"), rows + "O1,1000\n");

        assertThat(runAsRita("import-account-limits", file).errorOutput()).contains("has no account 'O1'");
        assertThat(runAsRita("account-limits").assertSuccess()).doesNotContain("B0");

        Files.writeString(file, rows);
        assertThat(runAsRita("import-account-limits", file, "--key=long").assertSuccess())
                .startsWith("Set the limits of 2001 accounts in 2 parts: completed");
        assertThat(runAsRita("import-account-limits", file, "--key=long").assertSuccess())
                .containsIgnoringCase("repetition");
        assertThat(runAsRita("account-limits").assertSuccess().lines().filter(line -> line.startsWith("B")))
                .hasSize(BULK_ACCOUNT_COUNT);
    }

    @Test
    void riskUserSetsALimitInTheConsole() throws Exception {
        try (var browser = new Browser(directory.resolve("profile"))) {
            browser.openPage("http://" + apiNode.httpAddress());
            browser.typeText("#token", Files.readString(tokenFile).strip() + "\n");
            browser.clickElement("#account-limits button");
            browser.typeText("#correction [name=account]", "A3");
            browser.typeText("#correction [name=max_short]", "7");
            browser.typeText("#correction [name=credit]", "12345.50\n");
            browser.waitForText("#correction-status", "Check the values");
            browser.saveScreenshot(Path.of("target", "console-limit-form.png"));
            browser.clickElement("#correction-submit");
            browser.waitForText("#correction-status", "A3 credit 12345.50, max_short 7: completed");
            browser.clickElement("#correction-close");

            browser.waitForText("#account-limits", "Credit: 12,345.50");
            browser.saveScreenshot(Path.of("target", "console-limits.png"));
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    @Test
    void protectionsBindFixAndJavaOrders() throws Exception {
        runAsOperator("price-band", "Z", 5).assertSuccess();
        runAsOperator("max-order-value", "Z", "3000").assertSuccess();
        runAsOperator("rate-limit", "OTHER", 100_000).assertSuccess();
        assertThat(runAsOperator("protections").assertSuccess())
                .containsPattern("Z +5 +3000.00")
                .containsPattern("OTHER +100000");
        assertThat(runAsRita("protections").assertSuccess())
                .containsPattern("Z +5")
                .doesNotContain("OTHER");
        assertThat(runAsRita("price-band", "Z", "none").errorOutput()).contains("requires the role operator");
        try (FixClient trader = FixClient.logOn(cluster, 0, "OTHER", "QUOTER");
                MemberClient client = MemberClient.connect(cluster.createMemberConfig("OTHER"), event -> {})) {
            trader.sendMessage(MsgType.ORDER_SINGLE, "11=a|1=O2|55=Z1|54=2|40=2|38=1|44=94");
            assertThat(trader.expectMessage("11=a|150=8|103=3").getString(Text.FIELD))
                    .startsWith("price_band");
            assertThat(placeBid(client, "O3", "Z1", 4)).isEqualTo(Reason.MAX_ORDER_VALUE);

            trader.sendMessage(MsgType.ORDER_SINGLE, "11=b|1=O2|55=Z1|54=2|40=2|38=1|44=100|7928=42");
            trader.expectMessage("11=b|150=0");
            trader.sendMessage(MsgType.ORDER_SINGLE, "11=c|1=O2|55=Z1|54=1|40=2|38=1|44=100|7928=42|8000=N");
            trader.expectMessage("11=c|150=0");
            trader.expectMessage("11=c|150=4|58=self_match");
            Order bid = Order.createLimit("O3", ++lastOrderId, "Z1", Side.BUY, 1, BigDecimal.valueOf(100));
            client.placeOrder(bid.withSelfMatchPrevention(42, SelfMatchAction.CANCEL_RESTING))
                    .get();
            trader.expectMessage("11=b|150=4|58=self_match");

            runAsOperator("max-order-value", "Z", "none").assertSuccess();
            assertThat(placeBid(client, "O3", "Z1", 4)).isEqualTo(Reason.NONE);
        }
        ApiTestClient api = ApiTestClient.create(cluster, apiNode, UserRole.OPERATOR);
        assertThat(api.readJson("/members/OTHER/protections")
                        .at("/rows/1/requests_per_second")
                        .asInt())
                .isEqualTo(100_000);
    }

    private Reason placeBid(MemberClient client, String account, String contract, long quantity) throws Exception {
        return client.placeOrder(
                        Order.createLimit(account, ++lastOrderId, contract, Side.BUY, quantity, BigDecimal.valueOf(90)))
                .get()
                .reason();
    }

    private static CommandResult runAsOperator(Object... arguments) {
        return cluster.runCommand(
                Stream.concat(Stream.of("desk"), Stream.of(arguments)).toArray());
    }

    private static CommandResult runAsRita(Object... arguments) {
        Stream<Object> access = Stream.of("--url", "http://" + apiNode.httpAddress(), "--token-file", tokenFile);
        return CommandResult.runCommand(Stream.concat(Stream.concat(Stream.of("desk"), Stream.of(arguments)), access)
                .toArray());
    }
}
