package io.tidemark.replication.io;

import java.util.function.BooleanSupplier;
import org.agrona.concurrent.NanoClock;

/**
 * Lets one thread poll for work before it blocks, as long as its recent waits were short. Waking a thread on an idle core
 * takes tens of microseconds, and a commit passes six wake-ups ({@code journal/speculation.md}).
 */
public final class BusyWait {
    private static final long MAX_POLL_NS = 500_000;
    private static final int MEAN_SMOOTHING = 8;

    /** Bounds the weight of one long wait, so that polling resumes soon after it. */
    private static final long MAX_SAMPLE_NS = 8 * MAX_POLL_NS;

    private final boolean isEnabled;
    private final NanoClock clock;
    private final BooleanSupplier hasWork;
    private long meanWaitNs = MAX_SAMPLE_NS;
    private long startNs;

    public BusyWait(boolean isEnabled, NanoClock clock, BooleanSupplier hasWork) {
        this.isEnabled = isEnabled;
        this.clock = clock;
        this.hasWork = hasWork;
    }

    /** Starts a wait, and returns true if polling has found work. Otherwise the caller blocks. */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the scheduler.
    public boolean beginWait(long timeoutNs) {
        startNs = clock.nanoTime();
        if (!isEnabled || meanWaitNs > MAX_POLL_NS) {
            return false;
        }
        while (!hasWork.getAsBoolean()) {
            if (clock.nanoTime() - startNs >= Math.min(timeoutNs, MAX_POLL_NS)) {
                return false;
            }
            // A thread that the kernel wakes on this core would otherwise wait for the end of the time slice.
            Thread.yield();
        }
        return true;
    }

    /** Must be called when the wait is over, whether or not the caller has blocked. */
    public void endWait() {
        meanWaitNs += (Math.min(clock.nanoTime() - startNs, MAX_SAMPLE_NS) - meanWaitNs) / MEAN_SMOOTHING;
    }
}
