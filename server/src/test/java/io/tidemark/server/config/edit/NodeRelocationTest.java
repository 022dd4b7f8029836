package io.tidemark.server.config.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.ProcessConfig;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeRelocationTest {
    private static final GroupLayout LAYOUT = new GroupLayout(4, 2, 1);

    @Test
    void drainedHostLeavesTheLoopsAndThePreferredLeadersUnchanged(@TempDir Path directory) throws IOException {
        Path file = PlacedTopologies.writeTopology(directory, LAYOUT, 4, null);
        Topology original = Topology.read(file);

        for (ReplicaDefinition node : original.nodes()) {
            if (node.address().host().equals("host3.example")) {
                // Replica i is on host i % 4, so the host after that of replica c has no replica of the group.
                int freeHost = (ReplicaIds.getNode(node.getGroup(), 2) + 1) % 4;
                NodeRelocation.relocateProcesses(
                        file, List.of(original.getProcessOf(node.id())), "host" + freeHost + ".example");
            }
        }

        Topology edited = Topology.read(file);
        assertThat(edited.nodes())
                .noneMatch(node -> node.address().host().equals("host3.example"))
                .allMatch(node -> node.incarnation() == (node.originalHost().equals("host3.example") ? 1 : 0));
        assertThat(edited.processes()).isEqualTo(original.processes());
        for (int group = 0; group < LAYOUT.getGroupCount(); group++) {
            assertThat(edited.getPreferredLeader(group)).isEqualTo(original.getPreferredLeader(group));
            assertThat(edited.getSuccessorOffset(group)).isEqualTo(original.getSuccessorOffset(group));
        }
    }

    @Test
    void unsafeHostIsRefusedWithoutAnEdit(@TempDir Path directory) throws IOException {
        Path file = PlacedTopologies.writeTopology(directory, LAYOUT, 3, null);
        String text = Files.readString(file).replace("tls = false", "tls = true");
        Files.writeString(file, text);
        List<ProcessConfig> processes = List.of(Topology.read(file).getProcessOf(0));

        assertThatThrownBy(() -> NodeRelocation.relocateProcesses(file, processes, "host1.example"))
                .hasMessageContaining("already has gateway-0-b");
        assertThatThrownBy(() -> NodeRelocation.relocateProcesses(file, processes, "new.example"))
                .hasMessageContaining("new.example.p12 is missing");
        assertThat(file).hasContent(text);
    }
}
