package io.tidemark.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.config.ClusterPlan;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.tuning.Tuning;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StageTimesTest {
    /** Below the ports of every cluster that a test starts. */
    private static final int UNUSED_BASE_PORT = 1_100;

    /** The HTTP port of a gateway behind the partition proxy refuses connections in the same way. */
    @Test
    void replicaThatRefusesTheConnectionIsNamedAndEndsNoRun(@TempDir Path directory) throws Exception {
        var exchange = new Exchange(ReferenceData.builder()
                .addProduct("X", "0.1", "0", 500, 500)
                .addContract("X1", "X", 0, "1", "1", "100", "50", "150", "0", 1)
                .addMember("M", "10000")
                .addAccount("A", "M", 0, "")
                .build());
        ClusterPlan plan = ClusterPlan.createLocal(new GroupLayout(1, 1, 1), UNUSED_BASE_PORT, Tuning.DEFAULTS);
        Topology topology = ClusterDirectory.create(directory.resolve("data"), plan, exchange)
                .topology();
        var stageTimes = new StageTimes(topology);

        stageTimes.addReplica(topology.nodes().get(0));

        assertThat(stageTimes.formatLine()).isEqualTo("gateway-0-a=unreachable");
    }
}
