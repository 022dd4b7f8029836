package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.Topology;
import io.tidemark.server.session.Capacity;
import io.tidemark.server.session.SimulatedServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("X", "0.1", "0", 50, 50)
            .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    @TempDir
    private Path directory;

    @Test
    void groupHoldsWhatFitsItsSmallestHeap() throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        int leader = servers.awaitLeader(SimulatedServers.GATEWAY);
        int smallFollower = (leader + 1) % 3;
        List<OrderCapacityPublisher> publishers = IntStream.range(0, 3)
                .mapToObj(node -> new OrderCapacityPublisher(
                        servers.getServer(node).service(),
                        () -> new Capacity(node == smallFollower ? 20_000 : 500_000, 100, 100)))
                .toList();

        for (int round = 0; round < 15; round++) {
            publishers.forEach(publisher -> publisher.poll(servers.getTimeNs()));
            servers.runFor(Duration.ofMillis(100));
        }

        Counters counters = servers.getServer(leader).service().getView().getCounters();
        assertThat(counters.getValue("order_capacity")).isEqualTo(20_000);
    }

    @Test
    void addedAccountsLowerTheOrderCapacity() throws IOException {
        MemoryBudget budget = createFullSizeBudget(8L << 30);

        assertThat(budget.computeCapacity(0, 900_000, false).maxOrderCount())
                .isPositive()
                .isLessThan(budget.computeCapacity(0, 1, false).maxOrderCount() / 2);
    }

    /** A gateway's full limits take 44 MiB on the heap and 80 MiB off it, and each copy for old events as much. */
    @ParameterizedTest
    @ValueSource(longs = {3_500, 6_500, 30_000, 60_000})
    void gatewaysThatAllServeFixFitTheMemoryAtTheirLimits(long oldGenerationMib) throws IOException {
        MemoryBudget budget = createFullSizeBudget(oldGenerationMib << 20);
        IntStream.range(0, 48).forEach(gateway -> budget.computeCapacity(gateway, 1, true));

        Capacity capacity = budget.computeCapacity(0, 1, true);

        int stateCount = 48 + budget.getReplayerCount();
        double orderMib = capacity.maxOrderCount() * (192.0 * stateCount + 128 * 48) / (1 << 20);
        double openingMib = 160 + 68 * 16 + 48 * 22;
        assertThat(orderMib + stateCount * 0.44 * capacity.fixIdPercent())
                .isLessThan((oldGenerationMib - openingMib) * 2 / 3);
        assertThat(stateCount * (16 + 0.64 * capacity.fixFillPercent())).isLessThan(oldGenerationMib / 2.0);
    }

    @Test
    void fewGatewaysWithFixKeepTheirFullLimits() throws IOException {
        MemoryBudget budget = createFullSizeBudget(6_500L << 20);
        IntStream.range(0, 48).forEach(gateway -> budget.computeCapacity(gateway, 1, gateway < 3));

        assertThat(budget.computeCapacity(0, 1, true))
                .extracting(Capacity::fixIdPercent, Capacity::fixFillPercent)
                .containsOnly(100);
    }

    @Test
    void heapBelowTheIndexOfARaisedRetentionIsRefused() throws IOException {
        Path file = PlacedTopologies.createTopology(directory, new GroupLayout(48, 16, 4), 3)
                .file();
        Files.writeString(file, Files.readString(file).replace("[tuning]", "[tuning]\nlog_retention_kib = 4194304"));
        Topology topology = Topology.read(file);

        assertThatThrownBy(() -> new MemoryBudget(topology, topology.processes().get(0), EXCHANGE, 8L << 30))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("needs a heap of at least");
    }

    private MemoryBudget createFullSizeBudget(long oldGenerationBytes) throws IOException {
        Topology topology = PlacedTopologies.createTopology(directory, new GroupLayout(48, 16, 4), 3);
        return new MemoryBudget(topology, topology.processes().get(0), EXCHANGE, oldGenerationBytes);
    }
}
