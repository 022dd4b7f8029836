package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.EventListener;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.LimitKind;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member gets its warnings on real processes, through the Java client, FIX, the desk, the API and the console. */
class WarningsTest {
    private static final String WARNINGS = "9407=Y";
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("ACME", "1000")
            .addMember("OTHER", "100000")
            .addAccount("A1", "ACME", 0, "")
            .addAccount("A2", "ACME", 1, "")
            .addAccount("O1", "OTHER", 0, "")
            .build());

    private static final class Recorder implements EventListener {
        final List<String> warnings = new CopyOnWriteArrayList<>();

        @Override
        public void onEvent(OrderEvent event) {}

        @Override
        public void onWarning(LimitUse warning) {
            warnings.add(warning.formatName() + " " + warning.level());
        }

        void expectWarning(String expected) throws Exception {
            TestCluster.waitUntil("the warning " + expected + " has arrived", () -> warnings.contains(expected));
        }
    }

    @TempDir
    Path directory;

    private long lastOrderId;

    @Test
    void memberLearnsItsStateOnEveryInterfaceAndAfterAFailover() throws Exception {
        var acmeRecorder = new Recorder();
        var aliceRecorder = new Recorder();
        var otherRecorder = new Recorder();
        try (var cluster = TestCluster.start(directory, EXCHANGE, "--shards=1", "--nodes=3");
                var acme = MemberClient.connect(cluster.createMemberConfig("ACME"), acmeRecorder);
                var other = MemberClient.connect(cluster.createMemberConfig("OTHER"), otherRecorder)) {
            String aliceToken = addUser(cluster, "alice", "--role=trader", "--accounts=A1");
            try (var alice = MemberClient.connect(
                    ClientConfig.create(
                            cluster.awaitLeader("ledger-0").address().toString(), aliceToken),
                    aliceRecorder)) {
                placeOrder(other, "O1", Side.SELL, 7);
                placeOrder(acme, "A2", Side.BUY, 7);
                acmeRecorder.expectWarning("member ACME funds 70");
                checkRejections(cluster, acme, alice);
                checkQueries(cluster, aliceToken);
                cluster.runCommand("desk", "account-limit", "A2", "--max-long=10")
                        .assertSuccess();
                acmeRecorder.expectWarning("account A2 long_position X 70");
                cluster.runCommand("desk", "account-limit", "A1", "--credit=100")
                        .assertSuccess();
                placeOrder(alice, "A1", Side.BUY, 1);
                aliceRecorder.expectWarning("account A1 credit 90");
                acmeRecorder.expectWarning("account A1 credit 90");

                cluster.runCommand("desk", "mark", "X1", "90").assertSuccess();
                acmeRecorder.expectWarning("member ACME margin_call 100");
                acmeRecorder.expectWarning("member ACME funds 90");
                checkConsole(cluster);
                checkFailover(cluster, acmeRecorder);
            }
            assertThat(aliceRecorder.warnings).allMatch(warning -> warning.startsWith("account A1 "));
            assertThat(acmeRecorder.warnings).doesNotHaveDuplicates();
            assertThat(otherRecorder.warnings).isEmpty();
        }
    }

    private void checkRejections(TestCluster cluster, MemberClient acme, MemberClient alice) throws Exception {
        assertThat(placeOrder(acme, "A1", Side.BUY, 4).findExcess())
                .contains(new LimitExcess(new BigDecimal("700.00"), new BigDecimal("400.00")));
        assertThat(placeOrder(alice, "A1", Side.BUY, 4).findExcess())
                .contains(new LimitExcess(null, new BigDecimal("400.00")));
        try (var fix = FixClient.logOn(cluster, 0, "ACME", "WARNED", WARNINGS);
                var plainFix = FixClient.logOn(cluster, 0, "ACME", "PLAIN")) {
            fix.expectMessage("148=warnings");
            fix.expectMessage("148=funds");
            fix.sendMessage("D", "11=1|1=A1|55=X1|54=1|40=2|38=5|44=100");
            assertThat(fix.expectMessage("150=8").getString(58))
                    .isEqualTo("insufficient_funds used=700.00 needed=500.00");
            plainFix.sendMessage("D", "11=1|1=A1|55=X1|54=1|40=2|38=5|44=100");
            plainFix.expectMessage("58=insufficient_funds");
        }
    }

    private void checkQueries(TestCluster cluster, String aliceToken) throws Exception {
        assertThat(cluster.runCommand("desk", "warnings").assertSuccess())
                .containsPattern("member +ACME +funds +700.00 +1,000.00 +70%");
        assertThat(cluster.runCommand("desk", "usage", "ACME").assertSuccess())
                .containsPattern("member +ACME +long_position +X +7 +500")
                .containsPattern("account +A2 +credit +700.00");
        assertThat(cluster.runCommand("desk", "preview-order", "ACME", "A1", "buy", "3", "X1", "100")
                        .assertSuccess())
                .contains("The order fits")
                .containsPattern("open +300.00");
        assertThat(cluster.runCommand("desk", "preview-order", "ACME", "A1", "buy", "4", "X1", "100")
                        .assertSuccess())
                .contains("rejected: insufficient_funds");
        assertThat(cluster.runCommand("desk", "preview-order", "ACME", "A1", "bid", "4", "X1")
                        .errorOutput())
                .contains("'bid' is not buy or sell");

        // B1054: the member's funds do not cover this order, and alice may not read them.
        assertThat(CommandResult.runCommand(
                                "desk",
                                "preview-order",
                                "ACME",
                                "A1",
                                "buy",
                                "4",
                                "X1",
                                "100",
                                "--url",
                                "http://" + cluster.awaitLeader("ledger-0").httpAddress(),
                                "--token-file",
                                directory.resolve("alice.token"))
                        .assertSuccess())
                .contains("the member's funds and limits were not checked");

        var api = new ApiTestClient(cluster.awaitLeader("ledger-0"), aliceToken, Map.of());
        assertThat(api.readJson("/members/ACME/warnings?history=true").get("rows"))
                .isEmpty();
        assertThat(api.readJson("/members/ACME/usage").findValuesAsString("id")).containsExactly("A1");
        String preview = "/members/ACME/order-preview?contract=X1&side=buy&quantity=1&account=";
        assertThat(api.readJson(preview + "A1").get("limits").findValuesAsString("scope"))
                .doesNotContain("member");
        api.expectStatus(404, "GET", preview + "A2", "");
        api.expectStatus(404, "GET", "/members/ACME/usage?account=A2", "");
    }

    private void checkConsole(TestCluster cluster) throws Exception {
        String token = addUser(cluster, "rita", "--role=risk");
        try (var browser = new Browser(directory.resolve("profile"))) {
            browser.openPage("http://" + cluster.awaitLeader("ledger-0").httpAddress() + "/");
            browser.typeText("#token", token + "\n");
            browser.waitForText("#warnings", "MARGIN CALL");
            browser.waitForText("#usage", "X long");
            browser.saveScreenshot(Path.of("target", "warnings-console.png"));
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    private static void checkFailover(TestCluster cluster, Recorder recorder) throws Exception {
        cluster.killNode(cluster.awaitLeader("gateway-0"));
        var lateRecorder = new Recorder();
        try (var late = MemberClient.connect(cluster.createMemberConfig("ACME"), lateRecorder)) {
            lateRecorder.expectWarning("member ACME margin_call 100");
            lateRecorder.expectWarning("account A2 long_position X 70");
            cluster.runCommand("desk", "deposit", "ACME", "330").assertSuccess();
            recorder.expectWarning("member ACME margin_call 0");
            assertThat(late.getQueries().listWarnings("ACME"))
                    .extracting(LimitUse::kind)
                    .contains(LimitKind.FUNDS)
                    .doesNotContain(LimitKind.MARGIN_CALL);
        }
    }

    private String addUser(TestCluster cluster, String name, String... options) throws IOException {
        Path tokenFile = directory.resolve(name + ".token");
        cluster.runCommand(Stream.concat(
                                Stream.of("desk", "add-user", name, "--member=ACME", "--token-output", tokenFile),
                                Stream.of(options))
                        .toArray())
                .assertSuccess();
        return Files.readString(tokenFile).strip();
    }

    private OrderEvent placeOrder(MemberClient client, String account, Side side, long quantity) throws Exception {
        return client.placeOrder(Order.createLimit(account, ++lastOrderId, "X1", side, quantity, new BigDecimal("100")))
                .get();
    }
}
