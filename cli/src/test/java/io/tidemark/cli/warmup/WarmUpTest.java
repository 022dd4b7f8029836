package io.tidemark.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.Node;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Tuning;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
    @TempDir
    Path directory;

    @Test
    void scratchClusterLeavesNoFileAndNoNodeThread() throws IOException, InterruptedException {
        WarmUp.tradeOverBinaryProtocol(
                directory.resolve("scratch"), Duration.ofSeconds(1), /* usesTls= */ false, /* isShared= */ true);

        assertThat(directory).isEmptyDirectory();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("warm-up-")) {
                thread.join(5_000);
                assertThat(thread.isAlive()).as(thread.getName()).isFalse();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"90000, 32, 20", "90000, 9, 10", "90000, 4, 0", "600, 32, 3", "100, 32, 0"})
    void budgetFollowsExchangeSizeAndCoresPerNode(int accountCount, int coreCount, int expectedSeconds)
            throws IOException {
        Topology topology = generateTopology();

        assertThat(WarmUp.computeCpuBudget(topology, topology.nodes().get(0), accountCount, coreCount))
                .hasSeconds(expectedSeconds);
    }

    @Test
    void startAfterCrashIsUrgent() throws IOException {
        Topology topology = generateTopology();
        ReplicaDefinition replica = topology.nodes().get(0);
        assertThat(Node.hasUnreleasedLog(replica)).isFalse();

        Files.createFile(Files.createDirectories(replica.dataDirectory()).resolve("write-ahead-log-owner"));

        assertThat(WarmUp.isStartUrgent(topology, replica)).isTrue();
    }

    private Topology generateTopology() throws IOException {
        Exchange exchange = WorkloadGenerator.generate(
                        WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY).build())
                .exchange();
        var plan = ClusterPlan.createLocal(new GroupLayout(3, 2, 1), ClusterPlan.DEFAULT_BASE_PORT, Tuning.DEFAULTS);
        return ClusterFiles.generate(directory, plan, exchange);
    }
}
