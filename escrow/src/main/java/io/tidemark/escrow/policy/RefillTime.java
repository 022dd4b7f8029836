package io.tidemark.escrow.policy;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** A holder's moving average of the round trip to the ledger, and the intervals that follow from it. */
public final class RefillTime {
    private static final long DEMAND_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A request, a trim and a sweep take one round trip each. The fourth allows for the slowest holder. */
    public static final int ROUND_TRIPS_PER_DECISION = 4;

    /** A cancel, its return and the grant take two round trips. The rest allows for jitter. */
    private static final int ROUND_TRIPS_UNTIL_OVERDUE = 5;

    private static final long MIN_OVERDUE_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A longer round trip is an outage. */
    public static final long MAX_SAMPLE_NS = TimeUnit.SECONDS.toNanos(1);

    /** The round trip that extends a timeout counts up to this multiple of that timeout. */
    private static final int MAX_TIMEOUTS_PER_ROUND_TRIP = 10;

    private long meanNs;
    private long demandWindow;
    private long windowStartNs;

    public void addSample(long refillTimeNs) {
        // The mean rises gradually, or the ledger would delay a sweep beyond the deadlines of the claims that already
        // wait.
        long maxSampleNs = Math.min(meanNs + AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS, MAX_SAMPLE_NS);
        long sampleNs = Math.max(0, Math.min(refillTimeNs, maxSampleNs));
        meanNs = meanNs == 0 ? sampleNs : meanNs + (sampleNs - meanNs) / 4;
    }

    public long getMeanNs() {
        return meanNs;
    }

    /** Returns the number of the current demand window. */
    public long getDemandWindow() {
        return demandWindow;
    }

    public void advanceDemandWindow(long nowNs) {
        long elapsedCount = (nowNs - windowStartNs) / DEMAND_WINDOW_NS;
        windowStartNs += elapsedCount * DEMAND_WINDOW_NS;
        demandWindow += elapsedCount;
    }

    /** Extends {@code timeoutNs} by the round trips in which a reachable ledger decides a claim. */
    public long extendTimeoutNs(long timeoutNs) {
        return timeoutNs + ROUND_TRIPS_PER_DECISION * Math.min(meanNs, MAX_TIMEOUTS_PER_ROUND_TRIP * timeoutNs);
    }

    /** Returns whether the credit of all cancels that preceded a claim has had time to arrive within {@code waitNs}. */
    public boolean isOverdue(long waitNs) {
        return waitNs >= MIN_OVERDUE_NS + ROUND_TRIPS_UNTIL_OVERDUE * meanNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(meanNs);
        output.writeLong(demandWindow);
        output.writeLong(windowStartNs);
    }

    public void readSnapshot(DataInput input) throws IOException {
        meanNs = input.readLong();
        demandWindow = input.readLong();
        windowStartNs = input.readLong();
    }
}
