package io.tidemark.benchmarks.scenario;

import io.tidemark.workload.history.HistoryRow;
import org.HdrHistogram.Histogram;

/** A distribution of latencies, recorded in microseconds. */
final class Latencies {
    private final Histogram histogram = new Histogram(3);

    /** Records the time from the scheduled send of the request that {@code response} answers. */
    void recordResponse(HistoryRow response) {
        recordLatency(response.timeUs() - response.scheduledUs());
    }

    void recordLatency(long latencyUs) {
        histogram.recordValue(latencyUs);
    }

    long getCount() {
        return histogram.getTotalCount();
    }

    /** Returns NaN if nothing is recorded. */
    double getPercentileMs(double percentile) {
        return getCount() == 0 ? Double.NaN : histogram.getValueAtPercentile(percentile) / 1e3;
    }
}
