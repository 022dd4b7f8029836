package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.server.config.edit.TopologyEditor;
import io.tidemark.server.peer.PeerRoutes;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"3, 10", "3, 32", "4, 16", "11, 16"})
    void largeHostsKeepGatewayLeadersAndFollowersOnDifferentLoops(int hostCount, int coreCount) throws IOException {
        Topology topology = Topology.read(PlacedTopologies.writeTopology(
                directory, FULL_LAYOUT, hostCount, new ReplicaPlacement(FULL_LAYOUT, hostCount, coreCount)));

        List<Integer> leaders = FULL_LAYOUT
                .listGroups(Role.GATEWAY)
                .mapToObj(group -> ReplicaIds.getNode(group, topology.getPreferredLeader(group)))
                .toList();

        assertThat(computeSpread(topology, leaders)).isLessThanOrEqualTo(1);
        for (int leader : leaders) {
            List<Integer> loop = topology.getProcessOf(leader).getLoop(leader);
            assertThat(loop).isSubsetOf(leaders);
            assertThat(new PeerRoutes(topology, loop).hasUniformPartners())
                    .as("the balancer would move leaders to the followers' loops")
                    .isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 16, 20, 32})
    void failureOfANodeLeavesEachLoopAboutAsManyLeadersAsBefore(int coreCount) throws IOException {
        Topology topology = Topology.read(PlacedTopologies.writeTopology(
                directory, FULL_LAYOUT, 3, new ReplicaPlacement(FULL_LAYOUT, 3, coreCount)));

        long healthyCount = countLeadersOfFullestLoop(topology, /* failedReplica= */ -1);

        for (int replica = 0; replica < ReplicaIds.REPLICA_COUNT; replica++) {
            assertThat(countLeadersOfFullestLoop(topology, replica)).isLessThanOrEqualTo(healthyCount + 1);
        }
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

        TopologyEditor.writePlacement(file, ReplicaPlacement.planMove(original, 13, 16));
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

    private static long countLeadersOfFullestLoop(Topology topology, int failedReplica) {
        Map<List<Integer>, Long> leaderCounts = new HashMap<>();
        FULL_LAYOUT.listGroups(Role.GATEWAY).forEach(group -> {
            int replica = topology.getPreferredLeader(group);
            int offset = replica == failedReplica ? topology.getSuccessorOffset(group) : 0;
            int leader = ReplicaIds.getNode(group, (replica + offset) % ReplicaIds.REPLICA_COUNT);
            leaderCounts.merge(topology.getProcessOf(leader).getLoop(leader), 1L, Long::sum);
        });
        return Collections.max(leaderCounts.values());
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
