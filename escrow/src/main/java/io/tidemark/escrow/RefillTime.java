package io.tidemark.escrow;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A holder's moving average of the time from a request to its answer, and the waits that follow from it. */
final class RefillTime {
    private static final int TIMEOUT_FACTOR = 4;

    /** With 4, a slow network caused rejects at 95% utilization (journal/allocation-policy.md). */
    private static final int OVERDUE_FACTOR = 8;

    private long meanNs;

    void addSample(long refillTimeNs) {
        meanNs += (Math.min(refillTimeNs, AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS) - meanNs) / 4;
    }

    long getMeanNs() {
        return meanNs;
    }

    /** Extends {@code timeoutNs} while refills are so slow that a sweep, which takes two of them, could exceed it. */
    long extendTimeoutNs(long timeoutNs) {
        return Math.max(timeoutNs, TIMEOUT_FACTOR * Math.min(meanNs, timeoutNs));
    }

    /** Returns whether the credit of all cancels that preceded a claim has had time to arrive within {@code waitNs}. */
    boolean isOverdue(long waitNs) {
        return waitNs >= AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS + OVERDUE_FACTOR * meanNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(meanNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        meanNs = input.readLong();
    }
}
