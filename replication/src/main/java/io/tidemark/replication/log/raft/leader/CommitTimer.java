package io.tidemark.replication.log.raft.leader;

import org.agrona.BitUtil;

/** The append times of a leader's recent entries, and the commit latency smoothed as TCP smooths its round-trip time. */
final class CommitTimer {
    private static final int MEAN_SMOOTHING = 8;
    private static final int DEVIATION_SMOOTHING = 4;
    private static final int OVERDUE_DEVIATION_COUNT = 4;

    private final long[] appendTimesNs;
    private final long firstIndex;
    private long lastIndex;
    private long meanLatencyNs;
    private long deviationNs;
    private long syncedIndex;
    private long minLatencyNs = Long.MAX_VALUE;
    private long minSyncLatencyNs = Long.MAX_VALUE;

    /** Creates a timer for the entries from {@code firstIndex} on. */
    CommitTimer(long firstIndex, int maxUncommittedCount) {
        this.firstIndex = firstIndex;
        lastIndex = firstIndex - 1;
        syncedIndex = lastIndex;
        appendTimesNs = new long[BitUtil.findNextPositivePowerOfTwo(2 * maxUncommittedCount)];
    }

    void recordAppend(long nowNs) {
        lastIndex++;
        appendTimesNs[toSlot(lastIndex)] = nowNs;
    }

    void recordCommit(long index, long nowNs) {
        long latencyNs = nowNs - appendTimesNs[toSlot(index)];
        minLatencyNs = Math.min(minLatencyNs, latencyNs);
        long errorNs = latencyNs - meanLatencyNs;
        meanLatencyNs += errorNs / MEAN_SMOOTHING;
        deviationNs += (Math.abs(errorNs) - deviationNs) / DEVIATION_SMOOTHING;
    }

    /** Notes that the leader's own log is synced up to {@code index}. */
    void recordSync(long index, long nowNs) {
        if (index > syncedIndex && hasAppendTime(index)) {
            syncedIndex = index;
            long latencyNs = nowNs - appendTimesNs[toSlot(index)];
            minSyncLatencyNs = Math.min(minSyncLatencyNs, latencyNs);
        }
    }

    /** Returns whether one network hop outlasts a sync. It compares minima, so the load does not change the result. */
    boolean isHopSlowerThanSync() {
        return minLatencyNs != Long.MAX_VALUE && (minLatencyNs - minSyncLatencyNs) / 2 > minSyncLatencyNs;
    }

    long getMeanLatencyNs() {
        return meanLatencyNs;
    }

    /** Returns the time from which the entry {@code index} has taken unusually long. */
    long getOverdueTimeNs(long index) {
        if (index > lastIndex) {
            return Long.MAX_VALUE;
        }
        if (!hasAppendTime(index)) {
            return Long.MIN_VALUE;
        }
        return appendTimesNs[toSlot(index)]
                + meanLatencyNs
                + Math.max(meanLatencyNs / 2, OVERDUE_DEVIATION_COUNT * deviationNs);
    }

    private boolean hasAppendTime(long index) {
        return index >= firstIndex && lastIndex - index < appendTimesNs.length;
    }

    private int toSlot(long index) {
        return (int) index & (appendTimesNs.length - 1);
    }
}
