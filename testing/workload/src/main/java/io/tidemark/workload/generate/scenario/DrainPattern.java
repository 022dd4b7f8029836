package io.tidemark.workload.generate.scenario;

import java.util.SplittableRandom;

/**
 * The largest market maker sends most of its orders through one gateway and keeps switching to another. After each switch it
 * freezes an even slice of its credit (its equity divided by the gateway count) there within about 40 ms.
 */
final class DrainPattern extends TrafficPattern {
    private static final long DRAIN_TIME_US = 40_000;
    private static final long MIN_SWITCH_INTERVAL_US = 250_000;
    private static final double ACTIVE_GATEWAY_SHARE = 0.8;

    private final long switchIntervalUs;
    private final double drainQuantityFactor;
    private long nextSwitchUs;
    private int activeGateway;

    DrainPattern(WorkloadOptions options, Population population) {
        super(options, population);
        double lifetimeUs = (double) options.getQuoteLifetimeUs();
        // With few gateways a slice is much of the credit, so one drain's quotes must expire before the next drain.
        switchIntervalUs = Math.max(MIN_SWITCH_INTERVAL_US, (long) (4.5 * lifetimeUs / options.gatewayCount()));
        // Solves peak use = steady use + live drains * slice, where peak use = utilization * gateway count * slice.
        double liveDrainCount = Math.max(1, lifetimeUs / switchIntervalUs);
        double peakSliceCount = options.utilizationPercent() / 100.0 * options.gatewayCount();
        double steadySliceCount = Math.max(0.25, peakSliceCount - liveDrainCount);
        drainQuantityFactor = Math.max(1, lifetimeUs / (steadySliceCount * ACTIVE_GATEWAY_SHARE * DRAIN_TIME_US));
    }

    @Override
    int selectMarketMakerGateway(long timeUs, int member, SplittableRandom random) {
        if (member != Population.MARKET_MAKER) {
            return super.selectMarketMakerGateway(timeUs, member, random);
        }
        int gatewayCount = options.gatewayCount();
        while (timeUs >= nextSwitchUs && gatewayCount > 1) {
            activeGateway = (activeGateway + random.nextInt(1, gatewayCount)) % gatewayCount;
            nextSwitchUs += switchIntervalUs;
        }
        return random.nextDouble() < ACTIVE_GATEWAY_SHARE ? activeGateway : random.nextInt(gatewayCount);
    }

    @Override
    public long drawQuoteQuantity(long timeUs, int member, SplittableRandom random) {
        long quantity = super.drawQuoteQuantity(timeUs, member, random);
        return member == Population.MARKET_MAKER && timeUs % switchIntervalUs < DRAIN_TIME_US
                ? Math.round(quantity * drainQuantityFactor)
                : quantity;
    }

    /** The utilization is that of an exchange without latency, so late releases come on top of it. */
    @Override
    public long getFundsReleaseDelayUs() {
        return 0;
    }
}
