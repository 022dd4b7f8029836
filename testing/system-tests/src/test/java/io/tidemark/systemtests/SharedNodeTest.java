package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three real processes with one replica of each group. */
class SharedNodeTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("ES", "0.05", "0", 1_000_000, 1_000_000)
            .addContract("ESH7", "ES", 0, "1", "1", "100", "50", "150", "1", 1)
            .addMember("ALPHA", "10000000")
            .addAccount("A1", "ALPHA", 0, "")
            .build());

    @TempDir
    Path directory;

    private long lastOrderId;

    @Test
    void failedReplicaStopsAloneAndNoStopOrMoveLosesAnOrder() throws Exception {
        Path dataDirectory;
        try (var cluster = TestCluster.start(
                directory,
                EXCHANGE,
                "--nodes=3",
                "--cores=1",
                "--set=log_retention_kib=64",
                "--set=warm_up_cpu_seconds=0")) {
            dataDirectory = cluster.getDirectory().path();
            NodeReport leader = cluster.awaitLeader("gateway-0");
            failReplica(cluster, leader);
            checkFailureIsReported(cluster, leader);
            assertThat(cluster.runCommand("cluster", "place", "--nodes=4").errorOutput())
                    .contains("still running");

            cluster.killNode(leader);
            cluster.startMissingNodes();
            assertThat(placeOrder(cluster, ++lastOrderId)).isEqualTo(Reason.NONE);
            cluster.runCommand("cluster", "stop").assertSuccess();
            assertThat(dataDirectory).isDirectoryRecursivelyContaining("glob:**/write-ahead-log");
            assertThat(cluster.listNodes())
                    .allSatisfy(node -> assertThat(Path.of(node.dataDirectory(), "write-ahead-log-owner"))
                            .doesNotExist());
            cluster.runCommand("audit").assertSuccess();

            cluster.startMissingNodes();
            assertThat(placeOrder(cluster, ++lastOrderId)).isEqualTo(Reason.NONE);
            new LocalCluster(cluster.getDirectory()).killNodes();
            cluster.runCommand("audit").assertSuccess();
            cluster.runCommand("cluster", "place", "--nodes=4").assertSuccess();
        }
        try (var cluster = new TestCluster(ClusterDirectory.open(dataDirectory))) {
            assertThat(cluster.runCommand("cluster", "start").assertSuccess()).contains("Started 4 of 4 nodes");
            assertThat(placeOrder(cluster, lastOrderId)).isEqualTo(Reason.DUPLICATE_ORDER_ID);
        }
    }

    @Test
    void failedReplicaRestartsInItsProcessOnceTheCauseIsGone() throws Exception {
        try (var cluster = TestCluster.start(
                directory,
                EXCHANGE,
                "--nodes=3",
                "--cores=1",
                "--set=log_retention_kib=64",
                "--set=warm_up_cpu_seconds=0")) {
            NodeReport replica = cluster.awaitLeader("gateway-0");
            failReplica(cluster, replica);

            Files.move(directory.resolve("removed"), Path.of(replica.dataDirectory()));

            cluster.runCommand("cluster", "status", "--wait=240").assertSuccess();
            assertThat(cluster.listNodes()).allMatch(node -> node.state() == NodeReport.State.READY);
            // Every commit now needs the restarted replica.
            cluster.killNode(cluster.listNodes().stream()
                    .filter(node -> !node.process().equals(replica.process()))
                    .findFirst()
                    .orElseThrow());
            assertThat(placeOrder(cluster, lastOrderId)).isEqualTo(Reason.DUPLICATE_ORDER_ID);
            assertThat(placeOrder(cluster, ++lastOrderId)).isEqualTo(Reason.NONE);
            new LocalCluster(cluster.getDirectory()).killNodes();
            cluster.runCommand("audit").assertSuccess();
        }
    }

    /** It would use their names again, and the write-ahead log would later copy the old frames into the new files. */
    @Test
    void replicaThatHasLostItsSegmentsRestartsOnlyWithItsProcess() throws Exception {
        try (var cluster = TestCluster.start(
                directory,
                EXCHANGE,
                "--nodes=3",
                "--cores=1",
                "--set=log_retention_kib=64",
                "--set=warm_up_cpu_seconds=0")) {
            NodeReport replica = cluster.awaitLeader("gateway-0");
            Path logFile = new NodeProcess(
                            cluster.getDirectory(),
                            cluster.getDirectory().topology().getNode(replica.node()))
                    .getLogFile();
            failReplica(cluster, replica);
            try (var segments = Files.newDirectoryStream(directory.resolve("removed"), "segment-*")) {
                for (Path segment : segments) {
                    Files.delete(segment);
                }
            }

            Files.move(directory.resolve("removed"), Path.of(replica.dataDirectory()));

            TestCluster.waitUntil(
                    "the restart is decided",
                    () -> Files.readString(logFile).contains("lacks its latest segment")
                            || cluster.listNodes().stream().allMatch(node -> node.state() == NodeReport.State.READY));
            assertThat(logFile).content().contains("lacks its latest segment");
            cluster.killNode(replica);
            cluster.startMissingNodes();
            assertThat(placeOrder(cluster, lastOrderId)).isEqualTo(Reason.DUPLICATE_ORDER_ID);
        }
    }

    /** Without its directory, the replica cannot create its next segment. Orders are accepted throughout. */
    private void failReplica(TestCluster cluster, NodeReport replica) throws Exception {
        Files.move(Path.of(replica.dataDirectory()), directory.resolve("removed"));
        Path logFile = cluster.getDirectory().path().resolve("logs").resolve(replica.process() + ".log");
        try (var client = MemberClient.connect(cluster.createMemberConfig("ALPHA"), event -> {})) {
            TestCluster.waitUntil(replica.node() + " has stopped", () -> {
                assertThat(placeOrder(client, ++lastOrderId)).isEqualTo(Reason.NONE);
                return Files.readString(logFile).contains(replica.node() + " stops until");
            });
            assertThat(placeOrder(client, ++lastOrderId)).isEqualTo(Reason.NONE);
        }
    }

    private static void checkFailureIsReported(TestCluster cluster, NodeReport replica) throws Exception {
        TestCluster.waitUntil("only " + replica.node() + " has failed", () -> {
            List<NodeReport> nodes = cluster.listNodes();
            return nodes.stream()
                    .allMatch(node -> node.state()
                            == (node.node().equals(replica.node()) ? NodeReport.State.FAILED : NodeReport.State.READY));
        });
        assertThatIOException()
                .isThrownBy(() -> URI.create("http://" + replica.httpAddress() + "/health")
                        .toURL()
                        .openStream());
        CommandResult start = cluster.runCommand("cluster", "start");
        assertThat(start.exitCode()).isEqualTo(1);
        assertThat(start.errorOutput())
                .contains(replica.node() + " has failed in the running process " + replica.process());
    }

    private static Reason placeOrder(TestCluster cluster, long orderId) throws Exception {
        try (var client = MemberClient.connect(cluster.createMemberConfig("ALPHA"), event -> {})) {
            return placeOrder(client, orderId);
        }
    }

    private static Reason placeOrder(MemberClient client, long orderId) {
        return client.placeOrder(Order.createMarket("A1", orderId, "ESH7", Side.BUY, 1))
                .join()
                .reason();
    }
}
