package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.server.Node;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.Topology;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the metrics of each role, and the example alerts, with Prometheus's {@code promtool}. */
class MetricsTest {
    private static final Path ALERTS_FILE = Path.of("../..", "docs", "alerts.yml");
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    @Test
    void newClusterServesValidMetricsWithEverySeriesThatTheAlertsUse(@TempDir Path directory) throws Exception {
        runPromtool("", "check", "rules", ALERTS_FILE.toString());
        var allMetrics = new StringBuilder();
        try (TestCluster cluster = TestCluster.start(directory, EXCHANGE, "--shards", "1")) {
            for (String group : List.of("gateway-0", "engine-0", "ledger-0")) {
                NodeReport node = cluster.awaitLeader(group);
                String metrics = ApiTestClient.create(cluster, node, UserRole.READ_ONLY)
                        .sendRequest("GET", "/metrics", "")
                        .body();
                runPromtool(metrics, "check", "metrics");
                allMetrics.append(metrics);
            }
            checkRecoveringReplicaOmitsGroupCounters(cluster);
        }

        List<String> alertMetrics = Pattern.compile("tidemark_\\w+")
                .matcher(Files.readString(ALERTS_FILE))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(allMetrics.toString().lines().map(line -> line.replaceFirst("[ {].*", "")))
                .containsAll(alertMetrics);
        assertThat(allMetrics).contains("tidemark_rejects_total{reason=\"credit_unavailable\"} 0.0");
    }

    /** Prometheus would count the replayed orders as new ones. */
    private static void checkRecoveringReplicaOmitsGroupCounters(TestCluster cluster) throws Exception {
        NodeReport gateway = cluster.awaitLeader("gateway-0");
        cluster.runCommand("cluster", "stop").assertSuccess();
        Topology topology = cluster.getDirectory().topology();
        ProcessConfig process =
                topology.getProcessOf(topology.getNode(gateway.node()).id());
        try (var node = new Node(topology, process, group -> LogConfig.NO_REPLICA)) {
            var eventLoops = new FutureTask<>(() -> {
                node.run();
                return node;
            });
            new Thread(eventLoops).start();
            try {
                assertThat(ApiTestClient.create(cluster, gateway, UserRole.READ_ONLY)
                                .sendRequest("GET", "/metrics", "")
                                .body())
                        .contains("tidemark_recovering 1.0")
                        .doesNotContain("tidemark_orders_total", "tidemark_rejects_total");
            } finally {
                node.requestStop();
                eventLoops.get();
            }
        }
    }

    static void runPromtool(String input, String... arguments) throws Exception {
        String promtool = Executables.findExecutable("prometheus", "promtool").getPath();
        Process process = new ProcessBuilder(
                        Stream.concat(Stream.of(promtool), Stream.of(arguments)).toList())
                .redirectErrorStream(true)
                .start();
        try (OutputStream standardInput = process.getOutputStream()) {
            standardInput.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
