package io.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.config.PlacedTopologies;
import io.tidemark.server.config.Topology;
import io.tidemark.server.session.SimulatedServers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
                        servers.getServer(node).service(), accountCount -> node == smallFollower ? 20_000 : 500_000))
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

        assertThat(budget.getOrderCapacity(Role.GATEWAY, 900_000))
                .isPositive()
                .isLessThan(budget.getOrderCapacity(Role.GATEWAY, 1) / 2);
    }

    /** 48 gateways may retain 80 MiB of FIX messages each. */
    @Test
    @ExpectedToFail(value = "B58: the budget omits FIX retention", withExceptions = AssertionError.class)
    void heapBelowTheFixRetentionIsRefused() {
        assertThatThrownBy(() -> createFullSizeBudget(3_500L << 20)).isInstanceOf(InvalidInputException.class);
    }

    private MemoryBudget createFullSizeBudget(long oldGenerationBytes) throws IOException {
        Topology topology = PlacedTopologies.createTopology(directory, new GroupLayout(48, 16, 4), 3);
        return new MemoryBudget(topology, topology.processes().get(0), EXCHANGE, oldGenerationBytes);
    }
}
