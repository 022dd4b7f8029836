package io.tidemark.server.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.admin.GrowthLimit;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.server.OrderCapacityPublisher;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.Topology;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.SimulatedServers;
import io.tidemark.server.session.admission.Capacity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** B505 */
    @Test
    void additionsBeyondTheLeadersHeapAreRejected() throws IOException {
        var servers = new SimulatedServers(directory, Map.of());
        RoleService shard =
                servers.getServer(servers.awaitLeader(SimulatedServers.LEDGER)).service();
        String member = shard.getReferenceData().getMember(0).name();
        IntFunction<Command> createAddition = count -> new Command.AddAccounts(IntStream.range(0, count)
                .mapToObj(index -> new Command.NewAccount("NEW-" + count + "-" + index, member, 0, null))
                .toList());
        shard.setGrowthLimit(new GrowthLimit(shard.getReferenceData().computeSize() + 5, /* maxRowCount= */ 4));

        assertThat(servers.executeCommand(createAddition.apply(5)).toString()).contains("REJECTED", "4 at a time");
        assertThat(servers.executeCommand(createAddition.apply(3)).status()).isEqualTo(Change.Status.COMPLETED);
        assertThat(servers.executeCommand(createAddition.apply(4)).toString()).contains("REJECTED", "room for 2 more");
        assertThat(servers.executeCommand(new Command.AddMember("NEW", "1".repeat(64)))
                        .toString())
                .contains("REJECTED", "room for 0 more");
        assertThat(servers.executeCommand(createAddition.apply(2)).status()).isEqualTo(Change.Status.COMPLETED);
    }

    @Test
    void largestAdditionLeavesTwoThirdsOfTheOrderCapacity() throws IOException {
        MemoryBudget budget = createFullSizeBudget(8L << 30);
        long maxSize = budget.getGrowthLimit().maxSize();

        assertThat(maxSize).isGreaterThan(300_000);
        assertThat(budget.computeCapacity(0, maxSize, false).maxOrderCount())
                .isCloseTo(budget.computeCapacity(0, 1, false).maxOrderCount() * 2 / 3, withinPercentage(1));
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
        double heapShareMib = (oldGenerationMib - openingMib) * 2 / 3;
        assertThat(orderMib + stateCount * 0.44 * capacity.fixIdPercent()).isLessThan(heapShareMib);
        assertThat(stateCount * (16 + 0.64 * capacity.fixFillPercent())).isLessThan(oldGenerationMib / 2.0);
        // No limit is lower than the memory requires.
        if (capacity.fixIdPercent() < 100) {
            assertThat(orderMib + stateCount * 0.44 * (capacity.fixIdPercent() + 1))
                    .isGreaterThan(0.99 * heapShareMib);
        }
        if (capacity.fixFillPercent() < 100) {
            assertThat(stateCount * (16 + 0.64 * (capacity.fixFillPercent() + 1)))
                    .isGreaterThan(oldGenerationMib / 2.0);
        }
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
    void raisedRetentionCostsNoHeap() throws IOException {
        Path file = PlacedTopologies.createTopology(directory, new GroupLayout(48, 16, 4), 3)
                .file();
        Topology original = Topology.read(file);
        Capacity defaultCapacity = new MemoryBudget(
                        original, original.processes().get(0), EXCHANGE, 8L << 30, 0)
                .computeCapacity(0, 1, false);
        Files.writeString(file, Files.readString(file).replace("[tuning]", "[tuning]\nlog_retention_kib = 4194304"));
        Topology topology = Topology.read(file);

        var budget = new MemoryBudget(topology, topology.processes().get(0), EXCHANGE, 8L << 30, 0);

        assertThat(budget.computeCapacity(0, 1, false)).isEqualTo(defaultCapacity);
    }

    /** Release 0.3.0 reports a need of 566 MiB for this node. The state of its gateway takes 264 MiB, and so does a copy. */
    @ParameterizedTest
    @CsvSource({"566, 32, 0", "566, 322, 1", "658, 322, 1", "866, 32, 1"})
    void heapThatThePreviousReleaseAcceptedStartsWithTheCopiesThatFit(
            long oldGenerationMib, long youngGenerationMib, int expectedReplayerCount) throws IOException {
        MemoryBudget budget = createLargeGatewayBudget(oldGenerationMib, youngGenerationMib);

        assertThat(budget.getReplayerCount()).isEqualTo(expectedReplayerCount);
        int orderCount = budget.computeCapacity(0, 90_000, false).maxOrderCount();
        assertThat(orderCount).isGreaterThan(10_000);
        assertThat(555 + 263 * expectedReplayerCount + orderCount * (2 * 192.0 + 128) / (1 << 20))
                .isLessThan((double) (oldGenerationMib + youngGenerationMib));
    }

    @Test
    void heapThatThePreviousReleaseRefusedIsRefused() {
        assertThatThrownBy(() -> createLargeGatewayBudget(565, 322))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("needs a heap of at least 566 MiB");
    }

    private MemoryBudget createLargeGatewayBudget(long oldGenerationMib, long youngGenerationMib) throws IOException {
        var data = ReferenceData.builder()
                .addProduct("X", "0.1", "0", 50, 50)
                .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
                .addMember("M", "1000");
        IntStream.range(0, 90_000).forEach(index -> data.addAccount("A" + index, "M", 0, ""));
        Topology topology = PlacedTopologies.createTopology(directory, new GroupLayout(1, 1, 1), 3);
        return new MemoryBudget(
                topology,
                topology.processes().get(0),
                new Exchange(data.build()),
                oldGenerationMib << 20,
                youngGenerationMib << 20);
    }

    private MemoryBudget createFullSizeBudget(long oldGenerationBytes) throws IOException {
        Topology topology = PlacedTopologies.createTopology(directory, new GroupLayout(48, 16, 4), 3);
        return new MemoryBudget(
                topology, topology.processes().get(0), EXCHANGE, oldGenerationBytes, /* youngGenerationBytes= */ 0);
    }
}
