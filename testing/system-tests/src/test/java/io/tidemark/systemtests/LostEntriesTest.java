package io.tidemark.systemtests;

import static io.tidemark.cli.cluster.NodeReport.State.RESTORE_REQUIRED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.Role;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B504: one group's loss of committed entries stops every group, until the cluster is restored. */
class LostEntriesTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("ES", "0.05", "0", 1_000_000, 1_000_000)
            .addContract("ESH7", "ES", 0, "1", "1", "100", "50", "150", "1", 1)
            .addMember("ALPHA", "10000000")
            .addAccount("A1", "ALPHA", 0, "")
            .build());

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {3, 9})
    void gatewayWithoutItsDisksStopsEveryGroupUntilTheRestore(int nodeCount) throws Exception {
        Path backup = directory.resolve("backup");
        try (var cluster = TestCluster.start(
                directory,
                EXCHANGE,
                "--nodes=" + nodeCount,
                "--shards=1",
                "--cores=1",
                "--set=warm_up_cpu_seconds=0")) {
            cluster.runCommand("desk", "deposit", "ALPHA", "1").assertSuccess();
            cluster.runCommand("cluster", "stop").assertSuccess();
            copyDirectory(cluster.getDirectory().path(), backup);
            cluster.startMissingNodes();
            List<NodeReport> gateways = cluster.listNodes().stream()
                    .filter(node -> node.group().equals("gateway-0"))
                    .toList();

            for (NodeReport gateway : gateways) {
                cluster.killNode(gateway);
                IoUtil.delete(Path.of(gateway.dataDirectory()).toFile(), /* ignoreFailures= */ false);
            }
            startProcesses(cluster, gateways);

            TestCluster.waitUntil(
                    "all other groups have stopped",
                    () -> cluster.listNodes().stream()
                            .allMatch(node -> node.state() == RESTORE_REQUIRED
                                    || node.group().equals("gateway-0")));
            TestCluster.waitUntil(
                    "no group has a leader", () -> cluster.listNodes().stream().noneMatch(NodeReport::leader));
            NodeReport shard = cluster.listNodes().stream()
                    .filter(node -> node.role() == Role.LEDGER)
                    .findFirst()
                    .orElseThrow();
            assertThat(getProcess(cluster, shard).getLogFile())
                    .content()
                    .contains("gateway-0 has lost committed entries", "restore the whole cluster")
                    .doesNotContain("replace the disk");
            assertThat(cluster.runCommand("cluster", "status").errorOutput()).contains("restore the whole cluster");
            assertThat(cluster.runCommand("cluster", "start").errorOutput()).contains("restore the whole cluster");

            // A process that runs alone has only its own record.
            cluster.runCommand("cluster", "stop").assertSuccess();
            startProcesses(cluster, List.of(shard));
            TestCluster.waitUntil(
                    "the shard remembers the loss",
                    () -> cluster.listNodes().stream()
                            .anyMatch(node -> node.node().equals(shard.node()) && node.state() == RESTORE_REQUIRED));
        }
        try (var restored = new TestCluster(ClusterDirectory.open(backup))) {
            restored.startMissingNodes();
            restored.runCommand("desk", "deposit", "ALPHA", "1").assertSuccess();
        }
    }

    private static void startProcesses(TestCluster cluster, List<NodeReport> replicas) throws IOException {
        for (NodeReport replica : replicas) {
            getProcess(cluster, replica).start(List.of(), List.of());
        }
    }

    private static NodeProcess getProcess(TestCluster cluster, NodeReport replica) {
        return new NodeProcess(
                cluster.getDirectory(), cluster.getDirectory().topology().getNode(replica.node()));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(source.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}
