package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Sizes a connection's window, without its base, from the requests that the gateway has recently applied for it.
 *
 * <p>The window holds twice the requests that are usually in flight, so that slow commits limit no rate. It holds little more, because
 * the requests that enter the log during a stall are applied at once, and such a burst exhausts the slices.
 *
 * <p>In an overload that rule would lengthen the queue without an end, so the window holds at most {@link #QUEUE_DELAY_NS} of requests.
 * That bound is lifted when the rate falls below its usual value, because more load cannot cause that. It returns once the latency is
 * short again, or has grown with the window, which shows that the capacity has fallen. See {@code journal/flow-control.md}.
 */
public final class WindowEstimator {
    /** Covers the round trip to the client, and the variation of the rate. */
    private static final long SLACK_NS = MILLISECONDS.toNanos(20);

    /** The wait of a cancel behind a full window. */
    private static final long QUEUE_DELAY_NS = MILLISECONDS.toNanos(80);

    /** A latency from this value on counts as a queue, whatever its cause is. */
    private static final long MAX_LATENCY_NS = MILLISECONDS.toNanos(250);

    // The time constants of the moving averages.
    private static final double RECENT_NS = MILLISECONDS.toNanos(200);
    private static final double USUAL_NS = 8 * RECENT_NS;

    private static final double SLOWDOWN_RATIO = 0.75;

    // In requests per nanosecond.
    private double recentRate;
    private double usualRate;

    private double meanInFlightCount;
    private boolean isSlowedDown;
    private boolean hasProgress;
    private long progressTimeNs;

    /** {@code initialSize} holds until the first progress, however late that is. */
    public WindowEstimator(long initialSize) {
        recentRate = (double) initialSize / QUEUE_DELAY_NS;
        meanInFlightCount = initialSize / 2.0;
    }

    /** Notes {@code requestCount} requests that were applied {@code latencyNs} after their submission. */
    public void recordAppliedRequests(long requestCount, long latencyNs, long nowNs) {
        long elapsedNs = hasProgress ? nowNs - progressTimeNs : 0;
        hasProgress = true;
        progressTimeNs = nowNs;
        recentRate = updateAverage(recentRate, requestCount, elapsedNs, RECENT_NS);
        usualRate = updateAverage(usualRate, requestCount, elapsedNs, USUAL_NS);
        meanInFlightCount = updateAverage(meanInFlightCount, requestCount * latencyNs, elapsedNs, RECENT_NS);
        double meanLatencyNs = meanInFlightCount / recentRate;
        isSlowedDown = recentRate < SLOWDOWN_RATIO * usualRate
                || (isSlowedDown && 2 * meanLatencyNs > QUEUE_DELAY_NS && meanLatencyNs < MAX_LATENCY_NS);
    }

    public long getSize() {
        long maxDelayNs = isSlowedDown ? 2 * MAX_LATENCY_NS : QUEUE_DELAY_NS;
        return Math.round(Math.min(recentRate * SLACK_NS + 2 * meanInFlightCount, recentRate * maxDelayNs));
    }

    /** Returns the moving {@code average} of an amount per nanosecond, after {@code amount} in {@code elapsedNs}. */
    private static double updateAverage(double average, long amount, long elapsedNs, double timeConstantNs) {
        return (average * timeConstantNs + amount) / (timeConstantNs + elapsedNs);
    }
}
