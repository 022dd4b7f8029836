package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.CommandResult;
import io.tidemark.systemtests.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fixture of release 0.1.0 stopped during day 2, after a deposit. */
class ArchiveUpgradeTest {
    @Test
    void dayOfTheUpgradeIsMarkedIncompleteAndTheNextReconciles(@TempDir Path directory) throws Exception {
        Path fixture = Path.of("src/test/fixtures/0.1.0.zip");
        try (var cluster = new TestCluster(Fixtures.restoreCluster(fixture, directory.resolve("data")))) {
            cluster.startMissingNodes();
            cluster.runCommand("desk", "deposit", "BUYER", 5, "--id", 99).assertSuccess();
            cluster.runCommand("desk", "settle", 2, "--allow-missing-prices").assertSuccess();
            cluster.runCommand("desk", "settle", 3, "--allow-missing-prices").assertSuccess();

            CommandResult transfers = cluster.runCommand("desk", "transfers", "BUYER", 2);
            assertThat(transfers.assertSuccess().lines())
                    .hasSize(2)
                    .last()
                    .asString()
                    .endsWith(",99,deposit,5.00");
            assertThat(transfers.errorOutput()).contains("the archive of day 2 is complete only from 20");
            assertThat(cluster.runCommand("desk", "account-profits", "BUYER", 2).errorOutput())
                    .contains("has no profits by account");
            assertThat(cluster.runCommand("desk", "fills", "BUYER", 1).errorOutput())
                    .contains("the archive starts with day 2");
            CommandResult profits = cluster.runCommand("desk", "account-profits", "BUYER", 3);
            assertThat(profits.assertSuccess()).endsWith(",0.00\n");
            assertThat(profits.errorOutput()).isEmpty();
            assertThat(cluster.runCommand("audit").assertSuccess())
                    .contains("trading days 2 to 4", "2 reconciled statements");
        }
    }
}
