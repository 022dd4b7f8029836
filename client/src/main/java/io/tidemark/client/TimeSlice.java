package io.tidemark.client;

import java.util.concurrent.TimeUnit;

/**
 * Bounds one step of the I/O thread. A step can have a million requests, and runs their callbacks. Meanwhile the thread neither reads
 * nor sends heartbeats, so a node would close the connection as idle.
 */
final class TimeSlice {
    private static final long DURATION_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private long endNs;
    private boolean isStarted;
    private boolean isExhausted;

    void reset() {
        isStarted = false;
        isExhausted = false;
    }

    /** Returns whether the step may handle one more request. The time counts from the first call since {@link #reset}. */
    boolean tryContinue() {
        long nowNs = System.nanoTime();
        if (!isStarted) {
            isStarted = true;
            endNs = nowNs + DURATION_NS;
        }
        isExhausted = nowNs - endNs > 0;
        return !isExhausted;
    }

    /** Returns whether the step has left requests for the next iteration. */
    boolean isExhausted() {
        return isExhausted;
    }
}
