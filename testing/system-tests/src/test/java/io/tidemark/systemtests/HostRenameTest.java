package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three nodes gets another host name in the topology file, and the others are not restarted. */
class HostRenameTest {
    private static final String NEW_HOST = "127.0.0.9";
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
            .addMember("M", "10000")
            .addAccount("A", "M", 0, "")
            .build());

    @Test
    void runningClientFollowsTheLeadershipToTheNewHost(@TempDir Path directory) throws Exception {
        try (var cluster = TestCluster.start(
                        directory, EXCHANGE, "--nodes=3", "--cores=1", "--set=warm_up_cpu_seconds=0");
                var client = MemberClient.connect(cluster.createMemberConfig("M"), event -> {})) {
            assertThat(placeOrder(client, 1)).isEqualTo(Reason.NONE);
            NodeReport leader = cluster.awaitLeader("gateway-0");
            cluster.killNode(leader);
            renameHost(cluster.getDirectory().getTopologyFile(), leader.process());

            ClusterDirectory edited =
                    ClusterDirectory.open(cluster.getDirectory().path());
            var process = new NodeProcess(edited, edited.topology().getProcess(leader.process()));
            process.start(List.of(), List.of());
            try (var renamed = new TestCluster(edited)) {
                moveLeadership(renamed, leader.process());

                assertThat(placeOrder(client, 2)).isEqualTo(Reason.NONE);
                assertThatThrownBy(() -> process.start(List.of(), List.of()))
                        .as("a second start, which would overwrite the pid file")
                        .hasMessageContaining("is already running");
            }
        }
    }

    @Test
    void newClientReachesALeaderThatHasNotRestartedSinceTheEdit(@TempDir Path directory) throws Exception {
        try (var cluster =
                TestCluster.start(directory, EXCHANGE, "--nodes=3", "--cores=1", "--set=warm_up_cpu_seconds=0")) {
            renameHost(
                    cluster.getDirectory().getTopologyFile(),
                    cluster.awaitLeader("gateway-0").process());
            // Several refresh intervals, since the absence of a change has no event to wait for.
            Thread.sleep(2_000);

            try (var client = MemberClient.connect(cluster.createMemberConfig("M"), event -> {})) {
                assertThat(placeOrder(client, 1)).isEqualTo(Reason.NONE);
            }
        }
    }

    /** Kills one of the other two nodes, so that a handover has one candidate even if that is slow or not preferred. */
    private static void moveLeadership(TestCluster cluster, String process) throws Exception {
        new LocalCluster(cluster.getDirectory()).awaitAllNodes(TestCluster.TIMEOUT);
        List<NodeReport> peers = cluster.listNodes().stream()
                .filter(node ->
                        node.group().equals("gateway-0") && !node.process().equals(process))
                .toList();
        cluster.killNode(peers.get(0));
        int survivor =
                cluster.getDirectory().topology().getNode(peers.get(1).node()).id();
        try (NodeProbe probe = cluster.getDirectory().openProbe()) {
            TestCluster.waitUntil("the new host leads", () -> {
                probe.requestHandover(survivor, Duration.ofSeconds(1));
                return cluster.awaitLeader("gateway-0").process().equals(process);
            });
        }
    }

    private static void renameHost(Path topologyFile, String process) throws Exception {
        Files.writeString(
                topologyFile,
                Stream.of(Files.readString(topologyFile).split("(?=\\[\\[nodes]])"))
                        .map(table -> table.contains("process = \"" + process + "\"")
                                ? table.replace(ClusterPlan.LOOPBACK_HOST, NEW_HOST)
                                : table)
                        .collect(Collectors.joining()));
    }

    private static Reason placeOrder(MemberClient client, long orderId) {
        return client.placeOrder(Order.createMarket("A", orderId, "X1", Side.BUY, 1))
                .join()
                .reason();
    }
}
