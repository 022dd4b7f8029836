package io.tidemark.workload.generate.scenario;

import io.tidemark.reference.model.Bounds;
import java.time.Duration;
import java.util.OptionalInt;

/**
 * What to generate. Equal options give identical files.
 *
 * @param ordersPerSecond the mean rate of new orders; cancels, replaces and a scenario's scripted rows come on top
 * @param utilizationPercent each market maker's peak use of funds, as a share of its equity
 * @param limitRoomOrders if present, position limits are twice the peak use of an exchange without latency, plus this
 *     many of the largest orders per gateway
 * @param quoteLifetime the mean time from a market maker's order to its cancel
 * @param firstOrderId the first order id of each account and the first transfer id
 * @param hasSpreads if false, the exchange has no spread rows. The tape is the same, and equities follow the higher requirements
 */
public record WorkloadOptions(
        Scenario scenario,
        long seed,
        int gatewayCount,
        int engineCount,
        int productCount,
        int memberCount,
        int accountCount,
        int ordersPerSecond,
        Duration duration,
        int utilizationPercent,
        OptionalInt limitRoomOrders,
        Duration quoteLifetime,
        long firstOrderId,
        boolean hedgesMarketMakers,
        boolean hasSpreads) {
    private static final long MAX_ORDER_COUNT = 500_000_000;

    public WorkloadOptions {
        Bounds.checkRange("gateway count", gatewayCount, 1, Bounds.MAX_GATEWAY_COUNT);
        Bounds.checkRange("engine count", engineCount, 1, Bounds.MAX_ENGINE_COUNT);
        Bounds.checkRange("product count", productCount, engineCount, 1_000);
        Bounds.checkRange("member count", memberCount, 2, 10_000);
        Bounds.checkRange(
                "account count", accountCount, Population.computeMinAccountCount(gatewayCount, memberCount), 5_000_000);
        Bounds.checkRange("rate", ordersPerSecond, 1, 50_000_000);
        Bounds.checkRange(
                "duration in ms", duration.toMillis(), 100, Duration.ofDays(1).toMillis());
        Bounds.checkRange("rate * duration", ordersPerSecond * duration.toMillis() / 1_000, 1, MAX_ORDER_COUNT);
        Bounds.checkRange("utilization", utilizationPercent, 1, 200);
        Bounds.checkRange("limit room", limitRoomOrders.orElse(0), 0, 1_000_000);
        Bounds.checkRange("quote lifetime in ms", quoteLifetime.toMillis(), 1, 60_000);
        Bounds.checkRange("first order id", firstOrderId, 1, Long.MAX_VALUE / 2);
    }

    public static Builder builder(Preset preset, Scenario scenario) {
        return new Builder(preset, scenario);
    }

    /** Returns the number of new orders, without a scenario's scripted ones. */
    public long getOrderCount() {
        return ordersPerSecond * duration.toMillis() / 1_000;
    }

    public long getDurationUs() {
        return duration.toMillis() * 1_000;
    }

    public long getQuoteLifetimeUs() {
        return quoteLifetime.toMillis() * 1_000;
    }

    /** Starts from a preset's values, seed 1 and a utilization of 70%. */
    public static final class Builder {
        private final Scenario scenario;
        private long seed = 1;
        private int gatewayCount;
        private int engineCount;
        private int productCount;
        private int memberCount;
        private int accountCount;
        private int ordersPerSecond;
        private Duration duration;
        private int utilizationPercent = 70;
        private OptionalInt limitRoomOrders = OptionalInt.empty();
        private Duration quoteLifetime;
        private boolean hedgesMarketMakers = true;
        private boolean hasSpreads = true;
        private long firstOrderId = 1;

        private Builder(Preset preset, Scenario scenario) {
            this.scenario = scenario;
            gatewayCount = preset.gatewayCount;
            engineCount = preset.engineCount;
            productCount = preset.productCount;
            memberCount = preset.memberCount;
            accountCount = preset.accountCount;
            ordersPerSecond = preset.ordersPerSecond;
            duration = Duration.ofSeconds(preset.durationSeconds);
            quoteLifetime = scenario.getDefaultQuoteLifetime();
        }

        public Builder seed(long value) {
            seed = value;
            return this;
        }

        public Builder gatewayCount(int value) {
            gatewayCount = value;
            return this;
        }

        public Builder engineCount(int value) {
            engineCount = value;
            return this;
        }

        public Builder productCount(int value) {
            productCount = value;
            return this;
        }

        public Builder memberCount(int value) {
            memberCount = value;
            return this;
        }

        public Builder accountCount(int value) {
            accountCount = value;
            return this;
        }

        public Builder ordersPerSecond(int value) {
            ordersPerSecond = value;
            return this;
        }

        public Builder duration(Duration value) {
            duration = value;
            return this;
        }

        public Builder utilizationPercent(int value) {
            utilizationPercent = value;
            return this;
        }

        public Builder limitRoomOrders(int value) {
            limitRoomOrders = OptionalInt.of(value);
            return this;
        }

        public Builder quoteLifetime(Duration value) {
            quoteLifetime = value;
            return this;
        }

        public Builder firstOrderId(long value) {
            firstOrderId = value;
            return this;
        }

        /** If false, market makers start without positions and only open, and spread rows link pairs of products. */
        public Builder hedgesMarketMakers(boolean value) {
            hedgesMarketMakers = value;
            return this;
        }

        public Builder hasSpreads(boolean value) {
            hasSpreads = value;
            return this;
        }

        /** Returns the options, or throws an {@code InvalidInputException} that names a value out of range. */
        public WorkloadOptions build() {
            return new WorkloadOptions(
                    scenario,
                    seed,
                    gatewayCount,
                    engineCount,
                    Math.max(productCount, engineCount),
                    memberCount,
                    accountCount,
                    ordersPerSecond,
                    duration,
                    utilizationPercent,
                    limitRoomOrders,
                    quoteLifetime,
                    firstOrderId,
                    hedgesMarketMakers,
                    hasSpreads);
        }
    }
}
