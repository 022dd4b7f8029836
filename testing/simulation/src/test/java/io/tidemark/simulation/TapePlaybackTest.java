package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Reason;
import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TapePlaybackTest {
    @Test
    void acceptanceTakesFourNetworkHops() {
        Workload workload = WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.ORDINARY)
                .ordersPerSecond(2000)
                .duration(Duration.ofSeconds(1))
                .build());
        var config = SimulationConfig.withSeed(1).withRoundTripTime(Duration.ofMillis(3));
        List<Call> calls =
                new SimulatedExchange(workload.exchange(), config).start().playTape(workload.tape());

        List<Call> orders = calls.stream()
                .filter(call -> call.getRequest() instanceof SimulatedRequest.NewOrder)
                .toList();
        assertThat(calls).hasSize(workload.tape().getRowCount());
        assertThat(orders).extracting(Call::getReason).containsOnly(Reason.NONE);
        assertThat(orders.stream().mapToLong(Call::getLatencyNs).average().orElseThrow())
                .isBetween(6e6, 7.5e6);
    }
}
