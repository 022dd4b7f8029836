package io.tidemark.client.flow;

import io.tidemark.protocol.flow.DrainRate;
import io.tidemark.protocol.flow.WaitLimit;

/**
 * Sends a backlog at twice the rate at which it was submitted. A cancel releases its order's margin only after a round trip to the engine,
 * so the margin in transit grows with the rate, and a faster backlog would exhaust the member's slices. A long backlog is sent within
 * {@link WaitLimit#MAX_WAIT_NS} instead, and a single burst at once.
 */
final class CatchUpPacer {
    /** This much of the backlog follows a block at once. */
    private static final long BURST_NS = DrainRate.PERIOD_NS / 5;

    private long blockTimeNs;
    private long blockedWaitNs;

    /** Notes that the window does not permit the first request, which has waited for {@code waitNs}. */
    void recordBlock(long waitNs, long nowNs) {
        blockTimeNs = nowNs;
        blockedWaitNs = waitNs;
    }

    /** Returns whether a request that has waited for {@code waitNs} may be sent. */
    boolean isDue(long waitNs, long nowNs) {
        double gainPerNs = Math.max(1, (double) blockedWaitNs / WaitLimit.MAX_WAIT_NS);
        return waitNs >= blockedWaitNs - BURST_NS - gainPerNs * (nowNs - blockTimeNs);
    }
}
