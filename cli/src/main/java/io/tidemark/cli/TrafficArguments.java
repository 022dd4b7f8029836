package io.tidemark.cli;

import io.tidemark.workload.generate.scenario.Preset;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a generated workload, apart from its scenario. */
public class TrafficArguments {
    @Option(names = "--preset", paramLabel = "NAME", description = "small or tidemark.")
    Preset preset = Preset.SMALL;

    @Option(names = "--seed", paramLabel = "N", description = "Equal seeds and options give equal files. Default: 1.")
    @Nullable
    Long seed;

    @Option(names = "--rate", paramLabel = "N", description = "Mean new orders per second.")
    @Nullable
    Integer ordersPerSecond;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Length of the tape.")
    @Nullable
    Integer durationSeconds;

    @Option(names = "--gateways", paramLabel = "N", description = "Number of gateways.")
    @Nullable
    Integer gatewayCount;

    @Option(names = "--engines", paramLabel = "N", description = "Number of engines.")
    @Nullable
    Integer engineCount;

    @Option(names = "--members", paramLabel = "N", description = "Number of members.")
    @Nullable
    Integer memberCount;

    @Option(names = "--accounts", paramLabel = "N", description = "Number of accounts.")
    @Nullable
    Integer accountCount;

    @Option(
            names = "--utilization",
            paramLabel = "PERCENT",
            description = "Each market maker's peak use of its equity. Default: 70.")
    @Nullable
    Integer utilizationPercent;

    @Option(
            names = "--limit-room",
            paramLabel = "ORDERS",
            description =
                    "Makes position limits twice the peak use of an exchange without latency, plus this many of the largest"
                            + " orders per gateway. By default they have room for three large orders in all.")
    @Nullable
    Integer limitRoomOrders;

    @Option(
            names = "--quote-lifetime-ms",
            paramLabel = "N",
            description = "Mean time until a market maker cancels an order. Default: 40.")
    @Nullable
    Integer quoteLifetimeMs;

    @Option(
            names = "--first-order-id",
            paramLabel = "N",
            description = "First order and transfer id, for a second tape on the same cluster. Default: 1.")
    @Nullable
    Long firstOrderId;

    @Option(names = "--no-spreads", description = "Omit the spread rows. The tape stays the same.")
    boolean omitsSpreads;

    public boolean hasUtilization() {
        return utilizationPercent != null;
    }

    public WorkloadOptions.Builder createBuilder(Scenario scenario) {
        WorkloadOptions.Builder builder = WorkloadOptions.builder(preset, scenario);
        Optional.ofNullable(seed).ifPresent(builder::seed);
        Optional.ofNullable(ordersPerSecond).ifPresent(builder::ordersPerSecond);
        Optional.ofNullable(durationSeconds).map(Duration::ofSeconds).ifPresent(builder::duration);
        Optional.ofNullable(gatewayCount).ifPresent(builder::gatewayCount);
        Optional.ofNullable(engineCount).ifPresent(builder::engineCount);
        Optional.ofNullable(memberCount).ifPresent(builder::memberCount);
        Optional.ofNullable(accountCount).ifPresent(builder::accountCount);
        Optional.ofNullable(utilizationPercent).ifPresent(builder::utilizationPercent);
        Optional.ofNullable(limitRoomOrders).ifPresent(builder::limitRoomOrders);
        Optional.ofNullable(quoteLifetimeMs).map(Duration::ofMillis).ifPresent(builder::quoteLifetime);
        Optional.ofNullable(firstOrderId).ifPresent(builder::firstOrderId);
        return builder.hasSpreads(!omitsSpreads);
    }
}
