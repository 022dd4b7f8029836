package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulationConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B374: a member sends 3,000 orders/s to an engine that applies 1,000, and also trades on a healthy one. */
class SlowEngineTest {
    private static final int SLOW_CONTRACT = 0;
    private static final int HEALTHY_CONTRACT = 1;
    private static final int STEP_COUNT = 400;

    private final SimulatedExchange exchange = new SimulatedExchange(
                    createExchange(),
                    SimulationConfig.withSeed(1)
                            .withShardCount(1)
                            .withReplicaTuning(replica -> replica.withMaxEntryInputBytes(1_024)))
            .start();
    private long lastOrderId;

    @ParameterizedTest
    @CsvSource({"true, 10", "false, 450"})
    void slowEngineHoldsNoCancelOnAnotherEngine(boolean usesWindow, int maxCancelLatencyMs) {
        if (usesWindow) {
            exchange.enableWindows(/* burstCount= */ 8_192);
        }
        while (lastOrderId < STEP_COUNT) {
            sendOrder(HEALTHY_CONTRACT);
        }
        exchange.waitUntilQuiescent();
        slowDownFirstEngine();
        List<Call> slowOrders = new ArrayList<>();
        List<Call> healthyOrders = new ArrayList<>();
        List<Call> cancels = new ArrayList<>();

        for (int step = 1; step <= STEP_COUNT; step++) {
            for (int count = 0; count < 30; count++) {
                slowOrders.add(sendOrder(SLOW_CONTRACT));
            }
            healthyOrders.add(sendOrder(HEALTHY_CONTRACT));
            cancels.add(exchange.sendRequest(new SimulatedRequest.Cancel(0, step)));
            exchange.runFor(Duration.ofMillis(10));
        }
        exchange.waitUntilQuiescent();

        assertThat(cancels)
                .allMatch(call -> call.getReason() == Reason.NONE
                        && call.getLatencyNs() < MILLISECONDS.toNanos(maxCancelLatencyMs));
        assertThat(healthyOrders).allMatch(call -> call.getReason() == Reason.NONE);
        assertThat(slowOrders)
                .filteredOn(call -> call.getReason() != Reason.NONE)
                .hasSizeGreaterThan(4_000)
                .allMatch(
                        call -> call.getReason() == Reason.OVERLOADED || call.getReason() == Reason.ENGINE_UNAVAILABLE);
    }

    private void slowDownFirstEngine() {
        int slowGroup = exchange.getLayout().getEngineGroup(0);
        var chargedCount = new AtomicLong();
        exchange.addCommitListener((group, buffer, offset, length) -> {
            long orderCount = exchange.getEngine(0).getLiveOrderCount();
            long costNs = MILLISECONDS.toNanos(1) * (orderCount - chargedCount.getAndSet(orderCount));
            exchange.getCluster().getGroupNodes(slowGroup).forEach(node -> node.addBusyTime(costNs));
        });
    }

    private Call sendOrder(int contract) {
        return exchange.sendRequest(new SimulatedRequest.NewOrder(
                0, ++lastOrderId, contract, Side.BUY, Effect.OPEN, 1, 95 * Prices.ONE, TimeInForce.DAY));
    }

    private static Exchange createExchange() {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000_000, 1_000_000_000)
                .addProduct("Q", "0.1", "0", 1_000_000_000, 1_000_000_000)
                .addContract("SLOW", "P", 0, "10", "1", "100", "90", "110", "20", 1)
                .addContract("HEALTHY", "Q", 1, "10", "1", "100", "90", "110", "20", 1)
                .addMember("M", "100000000000")
                .addAccount("A", "M", 0, "")
                .build();
        return new Exchange(data, CarriedPositions.builder(data).build());
    }
}
