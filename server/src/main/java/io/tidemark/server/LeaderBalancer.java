package io.tidemark.server;

import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.server.loop.Poller;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;

/**
 * Moves leaders off a loop that is much busier than the two other loops with the same groups. Each of the three applies every
 * group's log, so each knows all loads without a message (journal/leader-balance.md).
 */
final class LeaderBalancer implements Poller {
    static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A loop is busy by the least of these samples and has room by the highest, so bursts move nothing. */
    private static final int SAMPLE_COUNT = 4;

    /** About 30,000 orders/s. A loop with less has no queue that is worth a handover. */
    private static final long MIN_BUSY_BYTES_PER_SECOND = 3_000_000;

    /** A handover must lower the higher load of its two loops by this share. */
    private static final double MIN_GAIN = 0.05;

    /** One replica on this loop. */
    interface Group {
        long getAppliedByteCount();

        int getLeaderReplica();

        /** Returns false if a handover would cost clients more than its few milliseconds. */
        boolean canHandOver();

        void setDeclinesLeadership(boolean declinesLeadership);
    }

    private final List<? extends Group> groups;
    private final int ownReplica;
    private final long[] previousByteCounts;
    private final long[][] samples;
    private int sampleIndex;
    private long previousSampleNs;

    /** The replicas of {@code groups} that have the same number must share a loop, which for {@code ownReplica} is this one. */
    LeaderBalancer(List<? extends Group> groups, int ownReplica) {
        this.groups = groups;
        this.ownReplica = ownReplica;
        previousByteCounts = new long[groups.size()];
        samples = new long[groups.size()][SAMPLE_COUNT];
    }

    @Override
    public long poll(long nowNs) {
        if (nowNs >= previousSampleNs + INTERVAL_NS) {
            recordSamples(nowNs);
            balanceLoads();
        }
        return previousSampleNs + INTERVAL_NS;
    }

    private void recordSamples(long nowNs) {
        for (int index = 0; index < samples.length; index++) {
            long byteCount = groups.get(index).getAppliedByteCount();
            samples[index][sampleIndex] =
                    (long) ((byteCount - previousByteCounts[index]) * 1e9 / (nowNs - previousSampleNs));
            previousByteCounts[index] = byteCount;
        }
        sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
        previousSampleNs = nowNs;
    }

    /** Returns bytes per second by group. */
    private long[] reduceSamples(LongBinaryOperator reducer) {
        return Arrays.stream(samples)
                .mapToLong(rates -> Arrays.stream(rates).reduce(reducer).orElseThrow())
                .toArray();
    }

    private long[] sumByLeader(long[] groupLoads) {
        long[] loopLoads = new long[ReplicaIds.REPLICA_COUNT];
        for (int index = 0; index < groupLoads.length; index++) {
            int leader = groups.get(index).getLeaderReplica();
            if (leader != ReplicatedLog.NO_LEADER) {
                loopLoads[leader] += groupLoads[index];
            }
        }
        return loopLoads;
    }

    private void balanceLoads() {
        long[] groupLoads = reduceSamples(Math::min);
        long[] loopLoads = sumByLeader(groupLoads);
        int movedIndex = selectGroupToMove(groupLoads, loopLoads[ownReplica]);
        for (int index = 0; index < groupLoads.length; index++) {
            Group group = groups.get(index);
            int leader = group.getLeaderReplica();
            long loadAsLeader = loopLoads[ownReplica] + groupLoads[index];
            boolean isWorseLeader = leader != ReplicatedLog.NO_LEADER
                    && leader != ownReplica
                    && loadAsLeader > Math.max(MIN_BUSY_BYTES_PER_SECOND, (1 - MIN_GAIN) * loopLoads[leader]);
            group.setDeclinesLeadership(index == movedIndex || isWorseLeader);
        }
    }

    /** Returns the index of the group whose handover gains most, or -1. */
    private int selectGroupToMove(long[] groupLoads, long ownLoad) {
        long[] peakLoads = reduceSamples(Math::max);
        long leastLoad = Arrays.stream(sumByLeader(peakLoads)).min().orElseThrow();
        // A loop without leaders has failed or is slow. Its leaders return only after a trial.
        if (ownLoad < MIN_BUSY_BYTES_PER_SECOND || leastLoad == 0) {
            return -1;
        }
        int selectedIndex = -1;
        long leastPeak = (long) ((1 - MIN_GAIN) * ownLoad);
        for (int index = 0; index < groupLoads.length; index++) {
            Group group = groups.get(index);
            long peak = Math.max(ownLoad - groupLoads[index], leastLoad + peakLoads[index]);
            if (group.getLeaderReplica() == ownReplica && group.canHandOver() && peak < leastPeak) {
                selectedIndex = index;
                leastPeak = peak;
            }
        }
        return selectedIndex;
    }
}
