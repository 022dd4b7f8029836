package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.cluster.NodeProcess;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node starts on another host with an empty disk, while its old process still runs and leads. No other node restarts. */
@Timeout(240)
class HostReplacementTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 500, 500)
            .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000000")
            .addAccount("A", "M", 0, "")
            .build());

    private final List<Long> sequences = new CopyOnWriteArrayList<>();
    private long lastOrderId;

    @Test
    void successorTakesOverAndTheOldProcessIsRefused(@TempDir Path directory, @TempDir Path newMachine)
            throws Exception {
        try (var cluster = TestCluster.start(
                        directory, EXCHANGE, "--nodes=3", "--cores=1", "--set=warm_up_cpu_seconds=0");
                var client = MemberClient.connect(
                        cluster.createMemberConfig("M"), event -> sequences.add(event.sequence()))) {
            placeOrder(client);
            ClusterDirectory original = cluster.getDirectory();
            String name = cluster.awaitLeader("gateway-0").process();
            NodeReport peer = cluster.listNodes().stream()
                    .filter(node -> !node.process().equals(name))
                    .findFirst()
                    .orElseThrow();
            cluster.runCommand("cluster", "move-node", name, "--host", "127.0.0.9")
                    .assertSuccess();
            placeOrder(client);

            for (String file : List.of(
                    ClusterFiles.TOPOLOGY_FILE,
                    ClusterFiles.EXCHANGE_FILE,
                    ClusterFiles.NODE_CREDENTIALS_FILE,
                    ClusterFiles.USER_CREDENTIALS_FILE)) {
                Files.copy(original.path().resolve(file), newMachine.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
            }
            ClusterDirectory edited = ClusterDirectory.open(newMachine);
            new NodeProcess(edited, edited.topology().getProcess(name)).start(List.of(), List.of());
            try (var successor = new TestCluster(edited)) {
                var readiness =
                        CompletableFuture.supplyAsync(() -> cluster.runCommand("cluster", "status", "--wait", 120));
                while (!readiness.isDone()) {
                    placeOrder(client);
                }
                readiness.get().assertSuccess();
                Path oldLog = new NodeProcess(original, original.topology().getProcess(name)).getLogFile();
                TestCluster.waitUntil(
                        "the old process learns of its successor",
                        () -> Files.readString(oldLog).contains("has replaced this process"));

                // Every commit now needs the successor.
                cluster.killNode(peer);
                OrderEvent last = placeOrder(client);

                assertThat(List.copyOf(sequences))
                        .startsWith(LongStream.rangeClosed(1, last.sequence())
                                .boxed()
                                .toArray(Long[]::new));
                assertThat(successor.awaitLeader("gateway-0").process()).isNotEqualTo(peer.process());
            }
        }
    }

    private OrderEvent placeOrder(MemberClient client) {
        OrderEvent response = client.placeOrder(Order.createMarket("A", ++lastOrderId, "X1", Side.BUY, 1))
                .join();
        assertThat(response.reason()).isEqualTo(Reason.NONE);
        return response;
    }
}
