package io.tidemark.cli.warmup;

import io.tidemark.workload.generate.WorkloadGenerator;
import io.tidemark.workload.generate.WorkloadScript;
import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.time.Duration;
import java.util.Map;

/** Traffic for a {@link ScratchCluster} that also takes the rare paths: waits for credit, transfers and margin calls. */
final class WarmUpWorkload {
    private static final int ORDERS_PER_CPU_SECOND = 10_000;
    private static final long FIRST_MOVE_MS = 200;
    private static final long MOVE_DURATION_MS = 250;
    private static final long MOVE_INTERVAL_MS = 4_000;

    /** Only several gateways and engines miss their slices of limits, and exchange marks. */
    private static final int SHARED_GATEWAY_COUNT = 6;

    private static final int SHARED_ENGINE_COUNT = 2;

    /** A market maker then holds 64 contracts, and the gateways and the shards treat its accounts as large ones. */
    private static final int PRODUCT_COUNT = 16;

    private WarmUpWorkload() {}

    static Workload generateWorkload(Duration cpuBudget, boolean isShared) {
        var script = new WorkloadScript(
                WorkloadGenerator.generate(WorkloadOptions.builder(Preset.SMALL, Scenario.TRANSFERS)
                        .gatewayCount(isShared ? SHARED_GATEWAY_COUNT : 1)
                        .engineCount(isShared ? SHARED_ENGINE_COUNT : 1)
                        .productCount(PRODUCT_COUNT)
                        .ordersPerSecond(ORDERS_PER_CPU_SECOND)
                        .utilizationPercent(90)
                        .limitRoomOrders(0)
                        .quoteLifetime(Duration.ofMillis(100))
                        .duration(cpuBudget)
                        .build()),
                Map.of());
        for (long timeMs = FIRST_MOVE_MS; timeMs < cpuBudget.toMillis(); timeMs += MOVE_INTERVAL_MS) {
            script.addMarks(timeMs, 3);
            script.addMarks(timeMs + MOVE_DURATION_MS, 1);
        }
        return script.build();
    }
}
