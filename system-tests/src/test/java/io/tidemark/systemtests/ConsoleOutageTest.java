package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.margin.Exchange;
import io.tidemark.protocol.wire.UserRole;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The console of a healthy node, while queries of the ledger get no response. */
class ConsoleOutageTest {
    private static final int NODE_POLL_COUNT = 8;

    @Test
    void pausedLedgerIsNamedInsteadOfTheConsolesOwnNode(@TempDir Path directory) throws Exception {
        var exchange = new Exchange(ClientLibraryTest.buildReferenceData().build());
        try (var browser = new Browser(directory.resolve("profile"));
                var cluster = TestCluster.start(directory, exchange, "--shards=1", "--set=warm_up_cpu_seconds=0")) {
            List<NodeReport> nodes = cluster.listNodes();
            browser.openPage("http://" + nodes.get(0).httpAddress());
            browser.typeText(
                    "#token", cluster.getDirectory().readCredentials().getFirstToken(UserRole.OPERATOR) + "\n");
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
}
