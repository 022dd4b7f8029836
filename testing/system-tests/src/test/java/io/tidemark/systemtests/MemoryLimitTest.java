package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryLimitTest {
    /** Too small for the 917,504 orders that one member may have on a gateway with enough memory. */
    private static final String HEAP_OPTION = "--java-option=-Xmx312m";

    private static final String YOUNG_OPTION = "--java-option=-Xmn32m";

    /** Keeps the JVM's default initial heap, 1/64 of the memory, below the maximum heap, as on a real host. */
    private static final String MEMORY_OPTION = "--java-option=-XX:MaxRAM=1g";

    private static final int BATCH_ORDER_COUNT = 2_000;
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.05", "0", 10_000_000, 10_000_000)
            .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
            .addMember("M", "100000000")
            .addAccount("A", "M", 0, "")
            .build());

    private long lastOrderId;

    @Test
    void ordersAreRejectedBeforeTheHeapIsFullAndTheFullNodesRestart(@TempDir Path directory) throws Exception {
        try (var cluster = TestCluster.start(
                directory, EXCHANGE, "--nodes=3", "--cores=1", HEAP_OPTION, YOUNG_OPTION, MEMORY_OPTION)) {
            verifyHeapStartsAtItsMaximum(cluster);
            try (var client = MemberClient.connect(cluster.createMemberConfig("M"), event -> {})) {
                TestCluster.waitUntil("the gateway is full", () -> {
                    boolean isRejected = placeOrders(client).contains(Reason.OVERLOADED);
                    return isRejected && readOrderUtilization(cluster) >= 7.0 / 8;
                });
            }
            assertThat(readMetric(cluster, "live_orders")).isGreaterThan(50_000);
            new LocalCluster(cluster.getDirectory()).killNodes();

            CommandResult refusal = cluster.runCommand("cluster", "start", "--java-option=-Xmx192m", YOUNG_OPTION);
            assertThat(refusal.errorOutput()).contains("needs a heap of at least");
            cluster.runCommand("cluster", "start", HEAP_OPTION, YOUNG_OPTION, MEMORY_OPTION)
                    .assertSuccess();

            try (var client = MemberClient.connect(cluster.createMemberConfig("M"), event -> {})) {
                assertThat(placeOrders(client)).containsOnly(Reason.OVERLOADED);
                assertThat(awaitReason(client.cancelAllOrders("A"))).isEqualTo(Reason.NONE);
                TestCluster.waitUntil("all orders are cancelled", () -> readMetric(cluster, "live_orders") == 0);
                assertThat(placeOrders(client)).contains(Reason.NONE);
            }
        }
    }

    /** The collector never grows the heap, so a smaller initial heap would end in permanent full collections. */
    private static void verifyHeapStartsAtItsMaximum(TestCluster cluster) throws Exception {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String pid = String.valueOf(cluster.awaitLeader("gateway-0").pid());
        try (InputStream flags = new ProcessBuilder(jcmd, pid, "VM.flags")
                .redirectErrorStream(true)
                .start()
                .getInputStream()) {
            assertThat(new String(flags.readAllBytes(), UTF_8))
                    .containsPattern("InitialHeapSize=(\\d+) .*:MaxHeapSize=\\1 ");
        }
    }

    private List<Reason> placeOrders(MemberClient client) {
        List<CompletableFuture<Reason>> results = Stream.generate(
                        () -> Order.createLimit("A", ++lastOrderId, "X1", Side.BUY, 1, new BigDecimal("99")))
                .limit(BATCH_ORDER_COUNT)
                .map(order -> client.placeOrder(order).thenApply(OrderEvent::reason))
                .toList();
        return results.stream().map(MemoryLimitTest::awaitReason).toList();
    }

    private static Reason awaitReason(CompletableFuture<Reason> result) {
        return result.orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    /** The expression of the alert {@code TidemarkOrderCapacityNearlyUsed}. */
    private static double readOrderUtilization(TestCluster cluster) throws Exception {
        return readMetric(cluster, "live_orders") / readMetric(cluster, "order_capacity");
    }

    private static double readMetric(TestCluster cluster, String name) throws Exception {
        URI uri = URI.create("http://" + cluster.awaitLeader("gateway-0").httpAddress() + "/metrics");
        String prefix = "tidemark_" + name + " ";
        try (InputStream body = uri.toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(prefix))
                    .map(line -> Double.parseDouble(line.substring(prefix.length())))
                    .findFirst()
                    .orElseThrow(() -> new IOException(uri + " has no metric " + name));
        }
    }
}
