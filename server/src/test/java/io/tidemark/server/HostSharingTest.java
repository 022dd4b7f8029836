package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostSharingTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("ES", "0.05", "0", 100, 100)
            .addContract("ESH7", "ES", 0, "1", "1", "100", "50", "150", "1", 1)
            .addMember("ALPHA", "1000")
            .addAccount("A1", "ALPHA", 0, "")
            .build());

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "auto, 1, 10000, 10, true",
        "auto, 1, 10000, 9, false",
        "auto, 1, 9999, 64, false",
        "auto, 3, 1, 4, true",
        "auto, 3, 1, 3, false",
        "on, 1, 1, 1, true",
        "off, 3, 10000, 64, false",
    })
    void onlyGatewaysWithSpareCoresBusyWaitByDefault(
            String mode, int hostCount, int accountCount, int coreCount, boolean isExpectedAtGateway)
            throws IOException {
        List<String> hosts = IntStream.rangeClosed(1, hostCount)
                .mapToObj(index -> "127.0.0." + index)
                .toList();
        var plan = new ClusterPlan(
                new GroupLayout(1, 1, 1),
                hosts,
                ClusterPlan.DEFAULT_BASE_PORT,
                /* usesTls= */ false,
                Tuning.parse(Map.of("busy_wait", mode)));
        Topology topology = ClusterFiles.generate(directory, plan, EXCHANGE);

        for (NodeConfig node : topology.nodes()) {
            assertThat(new HostSharing(topology, node).usesBusyWait(accountCount, coreCount))
                    .as(node.name())
                    .isEqualTo(isExpectedAtGateway && node.getGroup() == 0);
        }
    }
}
