package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.UserCredentials;
import java.math.BigDecimal;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The web console in a real browser. It leaves a screenshot in {@code target/console.png}. */
class ConsoleTest {
    private TestCluster cluster;
    private Browser browser;
    private MemberClient trader;
    private long lastOrderId;

    @Test
    void riskOfficerFindsAMarginCallAndBlocksAMember(@TempDir Path directory) throws Exception {
        try (var openBrowser = new Browser(directory.resolve("profile"));
                var openCluster = TestCluster.start(directory, createExchange(), "--shards", "1");
                var openTrader = MemberClient.connect(openCluster.createMemberConfig("M100"), event -> {})) {
            browser = openBrowser;
            cluster = openCluster;
            trader = openTrader;
            createMarginCall();
            browser.openPage(
                    cluster.runCommand("desk", "console").assertSuccess().strip());
            checkSignIn();
            checkMemberPanels();
            checkKillSwitch();
            assertThat(browser.takeErrors()).isEmpty();
            checkCorrections();
            checkMarkupStaysText();
            browser.saveScreenshot(Path.of("target", "console.png"));
            checkFailuresAreShown();
        }
    }

    private void createMarginCall() throws Exception {
        try (var buyer = MemberClient.connect(cluster.createMemberConfig("M219"), event -> {})) {
            buyer.placeOrder(Order.createLimit("A219", 1, "X1", Side.BUY, 90, BigDecimal.valueOf(100)))
                    .get();
            sellLots(90, 100);
            TestCluster.waitUntil(
                    "the orders have traded",
                    () -> !buyer.getQueries().listPositions("M219", null).isEmpty());
        }
        cluster.runCommand("desk", "mark", "X1", 93).assertSuccess();
        cluster.runCommand("desk", "deposit", "M100", "1234567.89").assertSuccess();
    }

    private void checkSignIn() throws Exception {
        UserCredentials credentials = cluster.getDirectory().readCredentials();
        browser.typeText("#token", "wrong\n");
        browser.waitForText("#sign-in-error", "not valid");
        assertThat(browser.takeErrors()).singleElement().asString().contains("401");
        browser.typeText("#token", credentials.getFirstToken(UserRole.READ_ONLY) + "\n");
        browser.waitForText("#ready-count", "9 / 9");
        assertThat(browser.isDisplayed("#member-kill-switch")).isFalse();
        assertThat(browser.isDisplayed("#correction-open")).isFalse();
        browser.clickElement("#sign-out");
        browser.typeText("#token", credentials.getFirstToken(UserRole.OPERATOR) + "\n");
    }

    private void checkMemberPanels() throws Exception {
        browser.waitForText("#members tbody tr:first-child", "M219");
        browser.waitForText("#members tbody tr:nth-child(220)", "0.0%");
        browser.waitForText("#margin-calls", "467.00");
        browser.waitForText("#limits", "X long");
        browser.typeText("#member-filter", "m100");
        browser.clickElement("#members tbody button");
        browser.waitForText("#credit-figures", "1,235,567.89");

        sellLots(1, 140);
        sellLots(1, 151);
        browser.waitForText("#credit table", "14.00");
        browser.waitForText("#rejects", "price_limit");
        TestCluster.waitUntil(
                "a latency is shown",
                () -> sellLots(1, 140) == Reason.NONE
                        && browser.getText("#latency-p99").endsWith("ms"));
    }

    private void checkKillSwitch() throws Exception {
        browser.clickElement("#member-kill-switch");
        browser.waitForText("dialog", "Block member M100?");
        browser.clickElement("#cancel");
        assertThat(sellLots(1, 140)).isEqualTo(Reason.NONE);

        browser.clickElement("#member-kill-switch");
        confirmDialog();
        browser.waitForText("#members", "BLOCKED");
        assertThat(sellLots(1, 140)).isEqualTo(Reason.KILL_SWITCH);

        browser.clickElement("#kill-switches table button");
        confirmDialog();
        assertThat(sellLots(1, 140)).isEqualTo(Reason.NONE);
    }

    private void checkCorrections() throws Exception {
        browser.clickElement("#correction-open");
        browser.clickElement("#correction-kind option:nth-child(4)");
        browser.typeText("#correction [name=trade_id]", "7\n");
        browser.clickElement("#correction-submit");
        browser.waitForText("#correction-status", "trade_id 7 is not in the archive");
        browser.typeText("#correction [name=trade_id]", "1\n");
        browser.waitForText("#correction-status", "Check the values");
        assertThat(trader.getQueries().listPositions("M100", null)).hasSize(1);
        browser.saveScreenshot(Path.of("target", "console-correction.png"));

        browser.clickElement("#correction-submit");

        browser.waitForText("#correction-status", "buys 90 X1 from account A100 (open) at 100: completed");
        assertThat(trader.getQueries().listPositions("M100", null)).isEmpty();
        browser.clickElement("#correction-close");
        browser.waitForText("#changes", "Bust trade 1");
        browser.waitForText("#margin-calls", "None");
    }

    private void checkMarkupStaysText() throws Exception {
        browser.typeText("#kill-switches input", "<b>name\n");
        browser.clickElement("#confirm");
        browser.waitForText("#confirmation-error", "unknown member '<b>name'");
        browser.clickElement("#cancel");
        browser.waitForText("#changes", "<b>name");
    }

    private void checkFailuresAreShown() throws Exception {
        NodeReport leader = cluster.awaitLeader("gateway-0");
        cluster.killNode(leader);
        browser.waitForText("#nodes", leader.node() + " is unreachable");
        cluster.runCommand("cluster", "stop").assertSuccess();
        browser.waitForText("#connection", "All panels are stale");
    }

    private void confirmDialog() throws Exception {
        browser.clickElement("#confirm");
        TestCluster.waitUntil("the dialog has closed", () -> !browser.isDisplayed("dialog"));
    }

    private Reason sellLots(long quantity, long price) throws Exception {
        return trader.placeOrder(
                        Order.createLimit("A100", ++lastOrderId, "X1", Side.SELL, quantity, BigDecimal.valueOf(price)))
                .get()
                .reason();
    }

    private static Exchange createExchange() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("X", "0.1", "0", 10_000, 10_000)
                .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1);
        for (int index = 0; index < 220; index++) {
            builder.addMember("M" + index, "1000").addAccount("A" + index, "M" + index, 0, "");
        }
        return new Exchange(builder.build());
    }
}
