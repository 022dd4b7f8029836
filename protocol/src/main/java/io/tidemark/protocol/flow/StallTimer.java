package io.tidemark.protocol.flow;

/** Measures the longest time for which a queue has had work and made no progress. */
public final class StallTimer {
    private boolean isRunning;
    private long startNs;
    private long longestStallNs;

    /** Notes that the queue has work. Does nothing while the timer runs. */
    public void startTimer(long nowNs) {
        startNs = isRunning ? startNs : nowNs;
        isRunning = true;
    }

    /** Notes progress of the queue. */
    public void stopTimer(long nowNs) {
        longestStallNs = getLongestStallNs(nowNs);
        isRunning = false;
    }

    /** Forgets the stalls that have ended, once their backlog is gone. */
    public void clearStalls() {
        longestStallNs = 0;
    }

    /** Includes the current stall. */
    public long getLongestStallNs(long nowNs) {
        return isRunning ? Math.max(longestStallNs, nowNs - startNs) : longestStallNs;
    }
}
