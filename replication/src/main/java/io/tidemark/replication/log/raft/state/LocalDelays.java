package io.tidemark.replication.log.raft.state;

import io.tidemark.replication.log.store.SegmentStore;
import org.agrona.concurrent.NanoClock;

/** How long this replica waits for its disk and for a CPU. Each is a median of the latest rounds, which ignores one stall. */
public final class LocalDelays {
    private static final int SAMPLE_COUNT = 9;

    /** After this many rounds without a sync, the samples of the disk are obsolete. */
    private static final int MAX_IDLE_ROUND_COUNT = 40;

    /** A timer waits for half an iteration of a busy loop on average. A sync and a round trip each wait for up to a whole one. */
    private static final int OWN_WORK_FACTOR = 4;

    private static final long NO_INDEX = 0;

    private final SegmentStore log;
    private final NanoClock threadCpuClock;
    private final DelaySamples syncDelays = new DelaySamples(SAMPLE_COUNT);
    private final DelaySamples timerDelays = new DelaySamples(SAMPLE_COUNT);
    private final DelaySamples ownWorkDelays = new DelaySamples(SAMPLE_COUNT);
    private long timedIndex = NO_INDEX;
    private long syncStartNs;
    private long roundSyncTimeNs;
    private int roundSyncCount;
    private int idleRoundCount;
    private long roundStartNs;
    private long roundStartCpuNs;

    public LocalDelays(SegmentStore log, NanoClock threadCpuClock, long nowNs) {
        this.log = log;
        this.threadCpuClock = threadCpuClock;
        roundStartNs = nowNs;
    }

    /** Times one entry at a time from its append to its sync. Call it after appends and after completed syncs. */
    public void recordSyncProgress(long nowNs) {
        long syncedIndex = log.getSyncedIndex();
        if (timedIndex != NO_INDEX && syncedIndex >= Math.min(timedIndex, log.getLastIndex())) {
            roundSyncTimeNs += nowNs - syncStartNs;
            roundSyncCount++;
            timedIndex = NO_INDEX;
        }
        if (timedIndex == NO_INDEX && syncedIndex < log.getLastIndex()) {
            timedIndex = log.getLastIndex();
            syncStartNs = nowNs;
        }
    }

    /** Takes one sample of each delay. The timer of this round was due at {@code dueNs}. */
    void endRound(long dueNs, long nowNs) {
        boolean isSyncStalled = timedIndex != NO_INDEX && syncStartNs <= roundStartNs;
        if (isSyncStalled || roundSyncCount > 0) {
            syncDelays.addSample(isSyncStalled ? nowNs - syncStartNs : roundSyncTimeNs / roundSyncCount);
            idleRoundCount = 0;
        } else if (++idleRoundCount > MAX_IDLE_ROUND_COUNT) {
            syncDelays.addSample(0);
        }
        long cpuNs = threadCpuClock.nanoTime();
        boolean isBusy = 2 * (cpuNs - roundStartCpuNs) > nowNs - roundStartNs;
        timerDelays.addSample(nowNs - dueNs);
        ownWorkDelays.addSample(isBusy ? nowNs - dueNs : 0);
        roundSyncTimeNs = 0;
        roundSyncCount = 0;
        roundStartNs = nowNs;
        roundStartCpuNs = cpuNs;
    }

    long computeDelayNs() {
        return syncDelays.computeMedianNs() + timerDelays.computeMedianNs();
    }

    /** Estimates the part of this replica's delays that its own work causes, and that would move with the leadership. */
    long computeOwnWorkDelayNs() {
        return (1 + OWN_WORK_FACTOR) * ownWorkDelays.computeMedianNs();
    }
}
