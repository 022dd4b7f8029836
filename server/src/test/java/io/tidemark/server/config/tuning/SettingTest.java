package io.tidemark.server.config.tuning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingTest {
    @Test
    void removedSettingsAreIgnoredInAFileAndRefusedForANewCluster(@TempDir Path directory) throws IOException {
        Path file = PlacedTopologies.writeTopology(directory, new GroupLayout(1, 1, 1), 3, null);
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(
                                "[tuning]",
                                "[tuning]\nbusy_wait = \"on\"\nlog_pipeline_depth = 4\nmax_connections = 7"));

        assertThat(Topology.read(file).tuning().overrides()).containsOnlyKeys(Setting.MAX_CONNECTIONS);
        assertThatThrownBy(() -> Tuning.parse(Map.of("busy_wait", "on"))).hasMessageContaining("no longer exists");
    }
}
