package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.edit.TopologyEditor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicaPlacementTest {
    private static final GroupLayout FULL_LAYOUT = new GroupLayout(48, 16, 4);

    @TempDir
    Path directory;

    static IntStream listHostCounts() {
        return IntStream.rangeClosed(3, 30);
    }

    @ParameterizedTest
    @MethodSource("listHostCounts")
    void replicasAndLeadersOfEachRoleAreEven(int hostCount) throws IOException {
        Topology topology = PlacedTopologies.createTopology(directory, FULL_LAYOUT, hostCount);

        assertThat(topology.processes()).hasSize(hostCount);
        for (Role role : Role.values()) {
            List<Integer> replicas = topology.nodes().stream()
                    .filter(node -> FULL_LAYOUT.getRole(node.getGroup()) == role)
                    .map(ReplicaDefinition::id)
                    .toList();
            List<Integer> leaders = FULL_LAYOUT
                    .listGroups(role)
                    .mapToObj(group -> ReplicaIds.getNode(group, topology.getPreferredLeader(group)))
                    .toList();
            assertThat(computeSpread(topology, replicas))
                    .as("spread of %s replicas", role)
                    .isLessThanOrEqualTo(1);
            assertThat(computeSpread(topology, leaders))
                    .as("spread of %s leaders", role)
                    .isLessThanOrEqualTo(1);
        }
    }

    @ParameterizedTest
    @MethodSource("listHostCounts")
    void leadersOfOneHostHaveSuccessorsOnSeveralHosts(int hostCount) throws IOException {
        Topology topology = PlacedTopologies.createTopology(directory, FULL_LAYOUT, hostCount);
        Map<String, List<String>> successorsByHost = new HashMap<>();
        for (int group = 0; group < FULL_LAYOUT.getGroupCount(); group++) {
            int leader = topology.getPreferredLeader(group);
            int successor = (leader + topology.getSuccessorOffset(group)) % ReplicaIds.REPLICA_COUNT;
            successorsByHost
                    .computeIfAbsent(getHost(topology, group, leader), host -> new ArrayList<>())
                    .add(getHost(topology, group, successor));
        }

        assertThat(successorsByHost.values())
                .allSatisfy(hosts ->
                        assertThat(hosts).allMatch(host -> Collections.frequency(hosts, host) <= hosts.size() / 2 + 1));
    }

    @Test
    void everyProcessCountLeavesNoProcessEmpty() throws IOException {
        var layout = new GroupLayout(4, 2, 1);
        for (int processCount = 3; processCount <= 21; processCount++) {
            assertThat(PlacedTopologies.createTopology(directory, layout, processCount)
                            .processes())
                    .hasSize(processCount);
        }
    }

    @Test
    void moveKeepsHostsPortsDirectoriesAndComments() throws IOException {
        Path file = PlacedTopologies.writeTopology(directory, FULL_LAYOUT, 13, null);
        Files.writeString(file, "data_directory = \"/mnt/other\" # by hand\n", StandardOpenOption.APPEND);
        String originalText = Files.readString(file);
        Topology original = Topology.read(file);

        TopologyEditor.writePlacement(file, ReplicaPlacement.planMove(original, 13, 8));
        Topology shared = Topology.read(file);

        assertThat(shared.nodes()).isEqualTo(original.nodes());
        assertThat(shared.processes()).hasSize(13).allMatch(ProcessConfig::isShared);
        assertThatThrownBy(() -> ReplicaPlacement.planMove(shared, 12, 8)).hasMessageContaining("expected 13");
        TopologyEditor.writePlacement(file, ReplicaPlacement.planMove(shared, 204, 8));
        assertThat(file).hasContent(originalText);
    }

    @Test
    void moveKeepsTheProcessNameOfEachHost() throws IOException {
        var layout = new GroupLayout(2, 2, 1);
        Path file = PlacedTopologies.writeTopology(directory, layout, 6, new ReplicaPlacement(layout, 6, 8));
        Topology original = Topology.read(file);

        TopologyEditor.writePlacement(file, ReplicaPlacement.planMove(original, 6, 16));

        Topology moved = Topology.read(file);
        assertThat(moved.nodes())
                .allSatisfy(node -> assertThat(moved.getProcessOf(node.id()).name())
                        .isEqualTo(original.getProcessOf(node.id()).name()));
    }

    private static String getHost(Topology topology, int group, int replica) {
        return topology.nodes()
                .get(ReplicaIds.getNode(group, replica))
                .address()
                .host();
    }

    /** Returns the difference between the processes with the most and the fewest of {@code replicaIds}. */
    private static int computeSpread(Topology topology, List<Integer> replicaIds) {
        IntSummaryStatistics counts = topology.processes().stream()
                .mapToInt(process -> (int) process.listReplicaIds().stream()
                        .filter(replicaIds::contains)
                        .count())
                .summaryStatistics();
        return counts.getMax() - counts.getMin();
    }
}
