package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The console of a healthy node, while other groups are down. */
class ConsoleOutageTest {
    private static final int NODE_POLL_COUNT = 8;

    @Test
    void pausedLedgerIsNamedInsteadOfTheConsolesOwnNode(@TempDir Path directory) throws Exception {
        var exchange = new Exchange(ClientLibraryTest.buildReferenceData().build());
        try (var browser = new Browser(directory.resolve("profile"));
                var cluster = TestCluster.start(directory, exchange, "--shards=1", "--set=warm_up_cpu_seconds=0")) {
            List<NodeReport> nodes = cluster.listNodes();
            signIn(browser, cluster, "gateway-0");
            browser.waitForText("#connection", "Live");
            browser.waitForText("#credit-member", "M");
            for (NodeReport node : nodes) {
                if (node.group().equals("ledger-0")) {
                    cluster.pauseNode(node);
                }
            }
            // Makes every source poll at once, as when the user returns to the tab.
            browser.evaluateCondition(
                    "performance.clearResourceTimings(); return document.dispatchEvent(new Event('visibilitychange'))");

            TestCluster.waitUntil("the nodes were polled " + NODE_POLL_COUNT + " times", () -> {
                assertThat(browser.getText("#connection")).doesNotContain("does not respond");
                return browser.evaluateCondition(
                        "return performance.getEntriesByType('resource').filter((entry) => entry.name.endsWith('overview/nodes')).length >= "
                                + NODE_POLL_COUNT);
            });
            assertThat(browser.getText("#connection")).contains("Down:", "ledger-0");
        }
    }

    @ParameterizedTest
    @CsvSource({"ledger-0, M0, M1", "ledger-1, M1, M0"})
    void lostShardHidesOnlyItsOwnMembers(
            String lostShard, String lostMember, String otherMember, @TempDir Path directory) throws Exception {
        try (var browser = new Browser(directory.resolve("profile"));
                var cluster = startTwoShards(directory)) {
            signIn(browser, cluster, "gateway-0");
            browser.waitForText("#members", lostMember);
            killGroup(cluster, lostShard);

            browser.waitForText("#members tr[data-key=" + lostMember + "].stale", " s old");
            browser.waitForText("#nodes", "gateway-0");
            browser.waitForText("#connection", "Down: " + lostShard + ".");
            browser.saveScreenshot(Path.of("target", "console-" + lostShard + "-lost.png"));

            browser.reloadPage();
            browser.clickElement("#members tr[data-key=" + otherMember + "] button");
            browser.waitForText("#credit-figures", "Recorded equity");
            for (String panel : List.of("#members", "#limits", "#changes")) {
                browser.waitForText(panel + " .note", "without " + lostShard);
            }
        }
    }

    @Test
    void bothPanelsCountCreditInDoubtAsFrozen(@TempDir Path directory) throws Exception {
        try (var browser = new Browser(directory.resolve("profile"));
                var cluster = startTwoShards(directory)) {
            signIn(browser, cluster, "ledger-0");
            browser.clickElement("#members tr[data-key=M0] button");
            // Without the engine's barrier, the gateway's credit is never reclaimed.
            killGroup(cluster, "engine-0");
            killGroup(cluster, "gateway-0");

            browser.waitForText("#credit-parts", "incl. in doubt");
            TestCluster.waitUntil(
                    "both panels show the same amount",
                    () -> browser.getText("#credit-parts .frozen + dd")
                            .equals(browser.getText("#members tr[data-key=M0] td:nth-child(5)")));
            browser.saveScreenshot(Path.of("target", "console-in-doubt.png"));
        }
    }

    private static TestCluster startTwoShards(Path directory) throws IOException {
        var builder = ReferenceData.builder()
                .addProduct("X", "0.01", "0", 1_000, 1_000)
                .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "10", 1);
        for (String member : List.of("M0", "M1")) {
            builder.addMember(member, "900").addAccount(member, member, 0, "");
        }
        return TestCluster.start(directory, new Exchange(builder.build()), "--shards=2", "--set=warm_up_cpu_seconds=0");
    }

    private static void signIn(Browser browser, TestCluster cluster, String group) throws Exception {
        browser.openPage("http://" + cluster.awaitLeader(group).httpAddress());
        browser.typeText("#token", cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR) + "\n");
    }

    private static void killGroup(TestCluster cluster, String group) throws Exception {
        for (NodeReport node : cluster.listNodes()) {
            if (node.group().equals(group)) {
                cluster.killNode(node);
            }
        }
    }
}
