package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.SessionRefusedException;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A member's risk officer manages its traders on real processes, through the desk, the API, the Java client, FIX and the console. */
class MemberUserTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("ACME", "100000")
            .addMember("OTHER", "100000")
            .addAccount("A1", "ACME", 0, "")
            .addAccount("A2", "ACME", 0, "")
            .addAccount("A3", "ACME", 0, "")
            .addAccount("O1", "OTHER", 0, "")
            .build());

    private final Queue<OrderEvent> aliceEvents = new ConcurrentLinkedQueue<>();

    @TempDir
    Path directory;

    private TestCluster cluster;
    private NodeReport apiNode;
    private long lastOrderId;

    @Test
    void usersKeepTheirRightsAndLimitsThroughAFailoverAndARestart() throws Exception {
        try (var openCluster = startCluster()) {
            runAsRita("add-user", "alice", "--role=trader", "--accounts", "A1", "--token-output", getTokenFile("alice"))
                    .assertSuccess();
            runAsRita("add-user", "bob", "--role=trader", "--accounts", "A2,A3", "--token-output", getTokenFile("bob"))
                    .assertSuccess();
            checkBadInputChangesNothing();
            try (var alice = MemberClient.connect(createConfig("alice"), aliceEvents::add);
                    var bob = FixClient.logOn(cluster, 0, readToken("bob"), "BOB")) {
                checkTradersSeeOnlyTheirAccounts(alice, bob);
                failOverGatewayAndShard();
                checkChangeBindsAnOpenClient(alice);
                checkKillSwitchLevels(alice);
                runAsRita("remove-user", "alice").assertSuccess();
                assertThatThrownBy(() -> alice.getTermination().get())
                        .cause()
                        .isInstanceOfSatisfying(
                                SessionRefusedException.class,
                                refusal ->
                                        assertThat(refusal.getErrorCode()).isEqualTo(ErrorCode.AUTHENTICATION_FAILED));
            }
            String oldToken = readToken("rita");
            Path newTokenFile = directory.resolve("new.token");
            runAsRita("replace-user-token", "rita", "--token-output", newTokenFile)
                    .assertSuccess();
            Files.move(newTokenFile, getTokenFile("rita"), StandardCopyOption.REPLACE_EXISTING);

            openCluster.runCommand("cluster", "stop").assertSuccess();
            openCluster.startMissingNodes();

            checkStateAfterRestart(oldToken);
        }
    }

    @Test
    void consoleOfARiskUserHasItsMemberAlone() throws Exception {
        try (var browser = new Browser(directory.resolve("profile"));
                var openCluster = startCluster()) {
            openCluster.runCommand("desk", "kill-switch", "member", "OTHER").assertSuccess();
            openCluster.runCommand("desk", "kill-switch", "account", "A1").assertSuccess();
            browser.openPage("http://" + apiNode.httpAddress() + "/#member=OTHER");
            browser.typeText("#token", readToken("rita") + "\n");

            browser.waitForText("#credit-figures", "100,000.00");
            browser.waitForText("#users", "rita");
            browser.waitForText("#positions", "No position");
            browser.waitForText("#kill-switches", "A1");
            browser.waitForText("#connection", "Live");
            assertThat(browser.getText("body")).contains("Credit of ACME").doesNotContain("OTHER", "Replicas");
            assertThat(browser.countElements("#kill-switches table button")).isZero();

            browser.clickElement("#member-kill-switch");
            browser.clickElement("#confirm");
            browser.waitForText("#changes", "ACME/rita");
            browser.waitForText("#member-blocked", "BLOCKED");
            TestCluster.waitUntil("the dialog has closed", () -> !browser.isDisplayed("dialog"));
            browser.saveScreenshot(Path.of("target", "member-console.png"));
            openCluster.runCommand("desk", "kill-switch", "member", "ACME").assertSuccess();
            browser.clickElement("#member-release");
            browser.clickElement("#confirm");
            browser.waitForText("#confirmation-progress", "still blocked by the exchange's kill switch");
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    private TestCluster startCluster() throws Exception {
        cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3");
        apiNode = cluster.awaitLeader("ledger-0");
        cluster.runCommand(
                        "desk",
                        "add-user",
                        "rita",
                        "--member=ACME",
                        "--role=risk",
                        "--token-output",
                        getTokenFile("rita"))
                .assertSuccess();
        return cluster;
    }

    private void checkBadInputChangesNothing() {
        String users = runAsRita("users").assertSuccess();
        Map<String, String> errorsByOptions = Map.of(
                "--role=trader --accounts=O1", "member 'ACME' has no account 'O1'",
                "--role=trader --accounts=,", "has no account ''",
                "--role=risk --accounts=A1", "cannot have a list of accounts",
                "--role=operator", "expected trader, risk or viewer",
                "--role=boss", "--role 'boss' must be",
                "--role=trader --member=OTHER", "limited to its own member");
        errorsByOptions.forEach((options, error) -> {
            CommandResult result = runAsRita(Stream.concat(
                            Stream.of("add-user", "eve", "--token-output", getTokenFile("eve")),
                            Stream.of(options.split(" ", 0)))
                    .toArray());
            assertThat(result.errorOutput()).contains(error);
            assertThat(result.exitCode()).isNotZero();
            assertThat(getTokenFile("eve")).doesNotExist();
        });
        assertThat(runAsRita("users").assertSuccess()).isEqualTo(users).containsPattern("bob +trader +valid +A2,A3");
    }

    private void checkTradersSeeOnlyTheirAccounts(MemberClient alice, FixClient bob) throws Exception {
        assertThat(placeOrder(alice, "A1")).isEqualTo(Reason.NONE);
        assertThatThrownBy(() -> placeOrder(alice, "A2")).hasMessageContaining("unknown account 'A2'");
        bob.sendMessage("D", "11=1|1=A2|55=X1|54=2|40=2|38=2|44=100");
        bob.expectMessage("150=0");
        bob.expectMessage("150=F");
        bob.sendMessage("D", "11=2|1=A1|55=X1|54=2|40=2|38=1|44=100");
        bob.expectMessage("103=15");

        var api = new ApiTestClient(apiNode, readToken("alice"), Map.of());
        for (String list : List.of("positions", "fills/1")) {
            TestCluster.waitUntil(
                    "the fill is in " + list,
                    () -> !api.readJson("/members/ACME/" + list).get("rows").isEmpty());
        }
        api.expectStatus(200, "POST", "/members/ACME/cancel-all", "{}");
        alice.cancelAtEngines("ACME", null).get();
        assertThat(runAsRita("orders", "ACME").assertSuccess()).contains("A2");
        assertThat(api.readJson("/members/ACME/orders").get("rows")).isEmpty();
        cluster.runCommand("desk", "settle", "1", "--allow-missing-prices").assertSuccess();
        for (String list : List.of("accounts", "positions", "fills/1", "account-profits/1", "settled-positions/1")) {
            assertThat(api.readJson("/members/ACME/" + list).findValuesAsString("account"))
                    .as(list)
                    .containsExactly("A1");
            api.expectStatus(list.equals("accounts") ? 400 : 404, "GET", "/members/ACME/" + list + "?account=A2", "");
        }
        api.expectStatus(403, "GET", "/members/ACME/statements/1", "");
        assertThat(api.readJson("/user").get("accounts"))
                .map(JsonNode::asString)
                .containsExactly("A1");
        assertThat(aliceEvents).extracting(OrderEvent::account).containsOnly("A1");
    }

    private void failOverGatewayAndShard() throws Exception {
        for (String group : List.of("gateway-0", "ledger-0")) {
            cluster.killNode(cluster.awaitLeader(group));
            cluster.awaitLeader(group);
            cluster.startMissingNodes();
        }
    }

    private void checkChangeBindsAnOpenClient(MemberClient alice) throws Exception {
        runAsRita("change-user", "alice", "--accounts=A3").assertSuccess();

        assertThatThrownBy(() -> placeOrder(alice, "A1")).hasMessageContaining("unknown_account");
        TestCluster.waitUntil("the gateway has its lease again", () -> placeOrder(alice, "A3") == Reason.NONE);
    }

    private void checkKillSwitchLevels(MemberClient alice) throws Exception {
        runAsRita("kill-switch", "account", "A3").assertSuccess();
        cluster.runCommand("desk", "kill-switch", "account", "A3").assertSuccess();
        assertThat(runAsRita("kill-switch", "account", "A3", "--release").assertSuccess())
                .contains("still blocked by the exchange's");
        assertThat(placeOrder(alice, "A3")).isEqualTo(Reason.KILL_SWITCH);

        var api = new ApiTestClient(apiNode, readToken("rita"), Map.of());
        api.expectStatus(403, "PUT", "/kill-switches/member/OTHER", "{'engaged':true}");
        api.expectStatus(403, "PUT", "/kill-switches/group/G", "{'engaged':false}");
        api.expectStatus(403, "PUT", "/kill-switches/account/O1", "{'engaged':true,'owner':'OTHER'}");
        api.expectStatus(422, "PUT", "/kill-switches/account/O1", "{'engaged':true}");
        api.expectStatus(200, "PUT", "/kill-switches/account/A2", "{'engaged':true}");
    }

    private void checkStateAfterRestart(String oldToken) throws Exception {
        for (String token : List.of(oldToken, readToken("alice"))) {
            new ApiTestClient(apiNode, token, Map.of()).expectStatus(401, "GET", "/user", "");
        }
        try (var bob = MemberClient.connect(createConfig("bob"), event -> {});
                var rita = OperatorClient.connect(createConfig("rita"))) {
            assertThat(bob.getDirectory().listAccounts())
                    .extracting(Directory.Account::name)
                    .containsExactly("A2", "A3");
            assertThat(placeOrder(bob, "A2")).isEqualTo(Reason.KILL_SWITCH);
            assertThat(new RiskDesk(rita).listUsers("ACME"))
                    .extracting(UserInfo::name)
                    .containsExactly("ACME", "rita", "bob");
        }
        assertThat(new ApiTestClient(apiNode, readToken("rita"), Map.of())
                        .readJson("/members/ACME/users")
                        .get("rows"))
                .hasSize(3);
        assertThat(runAsRita("kill-switches").assertSuccess())
                .containsPattern("A3 +\\(exchange\\)")
                .containsPattern("A2 +ACME");
        assertThat(runAsRita("history").assertSuccess())
                .containsPattern("ACME/rita +completed +Remove user ACME/alice")
                .containsPattern("admin +completed +Engage the kill switch of account A3")
                .doesNotContain("Settle");
        cluster.runCommand("desk", "kill-switch", "account", "A2", "--release", "--owner=ACME")
                .assertSuccess();
        assertThat(cluster.runCommand("desk", "kill-switches").assertSuccess()).doesNotContain("A2");
        cluster.runCommand("audit").assertSuccess();
    }

    private Reason placeOrder(MemberClient client, String account) throws Exception {
        return client.placeOrder(Order.createLimit(account, ++lastOrderId, "X1", Side.BUY, 1, BigDecimal.valueOf(100)))
                .get()
                .reason();
    }

    private CommandResult runAsRita(Object... arguments) {
        return CommandResult.runCommand(Stream.of(
                        Stream.of("desk"),
                        Stream.of(arguments),
                        Stream.of("--url", "http://" + apiNode.httpAddress(), "--token-file", getTokenFile("rita")))
                .flatMap(Function.identity())
                .toArray());
    }

    private ClientConfig createConfig(String user) throws IOException {
        return cluster.createOperatorConfig().withTokens(List.of(readToken(user)));
    }

    private String readToken(String user) throws IOException {
        return Files.readString(getTokenFile(user)).strip();
    }

    private Path getTokenFile(String user) {
        return directory.resolve(user + ".token");
    }
}
