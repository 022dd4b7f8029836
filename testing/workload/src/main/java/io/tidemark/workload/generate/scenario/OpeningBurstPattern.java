package io.tidemark.workload.generate.scenario;

/** The tape opens at seven times its mean rate, for a second or a fourteenth of its duration if that is shorter. */
final class OpeningBurstPattern extends TrafficPattern {
    private static final int BURST_FACTOR = 7;
    private static final long MAX_BURST_US = 1_000_000;

    OpeningBurstPattern(WorkloadOptions options, Population population) {
        super(options, population);
    }

    @Override
    public double getIntensity(long timeUs) {
        long durationUs = options.getDurationUs();
        long burstUs = Math.min(MAX_BURST_US, durationUs / (2 * BURST_FACTOR));
        return timeUs < burstUs
                ? BURST_FACTOR
                : (double) (durationUs - BURST_FACTOR * burstUs) / (durationUs - burstUs);
    }
}
