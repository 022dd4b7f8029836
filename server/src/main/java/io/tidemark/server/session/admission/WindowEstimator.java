package io.tidemark.server.session.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Sizes a connection's window, without its base, from the requests that the gateway has recently applied for it.
 *
 * <p>The window holds the requests of a few commits, so that slow commits limit no rate. It holds little more, because the requests that
 * enter the log during a stall are applied at once, and the engines' confirmations wait behind them. Both exhaust the slices.
 *
 * <p>On an overloaded disk the commits would grow with the window, so it holds at most {@link #QUEUE_DELAY_NS} of requests. That bound is
 * lifted when the rate falls below its usual value, because more load cannot cause that. It returns once the latency is short again, or
 * has grown with the window, which shows that the capacity has fallen. See {@code journal/bugs/b834-slow-commits-limit-the-window.md}.
 */
public final class WindowEstimator {
    /** Covers the round trip to the client, and the variation of the rate. */
    private static final long SLACK_NS = MILLISECONDS.toNanos(20);

    /** A request also waits for its entry and for its apply, and a backlog needs a higher rate to drain. */
    private static final int COMMIT_COUNT = 4;

    /** The longest wait of a cancel behind a full window. */
    private static final long QUEUE_DELAY_NS = MILLISECONDS.toNanos(40);

    /** A latency from this value on counts as a queue, whatever its cause is. */
    private static final long MAX_LATENCY_NS = MILLISECONDS.toNanos(250);

    // The time constants of the moving averages.
    private static final double RECENT_NS = MILLISECONDS.toNanos(200);
    private static final double USUAL_NS = 8 * RECENT_NS;

    private static final double SLOWDOWN_RATIO = 0.75;

    // In requests per nanosecond.
    private double recentRate;
    private double usualRate;

    // The part of each average that the connection's lifetime has filled so far.
    private double recentWeight;
    private double usualWeight;

    private double meanInFlightCount;
    private double initialSize;
    private boolean isSlowedDown;
    private boolean hasProgress;
    private long progressTimeNs;

    /** {@code initialSize} is added to the size, and decays from the first progress on, however late that is. */
    public WindowEstimator(long initialSize) {
        this.initialSize = (double) initialSize;
    }

    /** Notes {@code requestCount} requests that were applied {@code latencyNs} after their submission. */
    public void recordAppliedRequests(long requestCount, long latencyNs, long nowNs) {
        long elapsedNs = hasProgress ? nowNs - progressTimeNs : 0;
        hasProgress = true;
        progressTimeNs = nowNs;
        recentRate = updateAverage(recentRate, requestCount, elapsedNs, RECENT_NS);
        usualRate = updateAverage(usualRate, requestCount, elapsedNs, USUAL_NS);
        meanInFlightCount = updateAverage(meanInFlightCount, requestCount * latencyNs, elapsedNs, RECENT_NS);
        initialSize = updateAverage(initialSize, 0, elapsedNs, RECENT_NS);
        double meanLatencyNs = meanInFlightCount / recentRate;
        recentWeight = updateAverage(recentWeight, elapsedNs, elapsedNs, RECENT_NS);
        usualWeight = updateAverage(usualWeight, elapsedNs, elapsedNs, USUAL_NS);
        isSlowedDown = recentRate * usualWeight < SLOWDOWN_RATIO * usualRate * recentWeight
                || (isSlowedDown && 2 * meanLatencyNs > QUEUE_DELAY_NS && meanLatencyNs < MAX_LATENCY_NS);
    }

    /** {@code commitLatencyNs} excludes the wait for an apply, so the window stays short while the gateway lacks CPU time. */
    public long computeSize(long commitLatencyNs) {
        long maxDelayNs = isSlowedDown ? 2 * MAX_LATENCY_NS : QUEUE_DELAY_NS;
        double size = recentRate * Math.min(SLACK_NS + COMMIT_COUNT * commitLatencyNs, maxDelayNs);
        // The rate lags behind a sudden loss of capacity, so the window also grows no faster than the requests in
        // flight.
        return Math.round(initialSize + Math.min(size, recentRate * SLACK_NS + 2 * meanInFlightCount));
    }

    /** Returns the moving {@code average} of an amount per nanosecond, after {@code amount} in {@code elapsedNs}. */
    private static double updateAverage(double average, long amount, long elapsedNs, double timeConstantNs) {
        return (average * timeConstantNs + amount) / (timeConstantNs + elapsedNs);
    }
}
