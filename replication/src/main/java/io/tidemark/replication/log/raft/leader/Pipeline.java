package io.tidemark.replication.log.raft.leader;

import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.ReplicatedLog;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.store.SegmentStore;
import org.agrona.DirectBuffer;

/**
 * A leader's path from append to commit.
 *
 * <p>A commit needs two synced copies, so only the <em>primary</em> follower receives each entry at once, while the leader
 * syncs its own copy. The <em>standby</em> receives entries in batches, a few times a second, which saves a third of the syncs
 * and half of the packets. When the primary or the leader's own disk is overdue, the standby receives everything at once,
 * and if it overtakes the primary the two swap roles (journal/commit-pipeline.md). Without {@link LogConfig#isStandbyLazy}
 * and on a fast network, both receive each entry at once (journal/commit-path.md).
 */
final class Pipeline {

    /** Bounds the uncommitted entries, full ones included, unless the pipeline's depth is larger. */
    private static final int MAX_UNCOMMITTED_COUNT = 256;

    private final RaftContext context;
    private final SegmentStore log;
    private final long firstIndex;
    private final CommitTimer timer;
    private ReplicationStream primary;
    private ReplicationStream standby;
    private long lastAppendNs;
    private int lastEntryLength;
    private int eagerFollower = LogConfig.NO_REPLICA;

    Pipeline(RaftContext context, long nowNs) {
        this.context = context;
        log = context.log;
        firstIndex = log.getLastIndex() + 1;
        timer = new CommitTimer(firstIndex, Math.max(MAX_UNCOMMITTED_COUNT, context.config.pipelineDepth()));
        primary = new ReplicationStream(context, context.peers[0]);
        standby = new ReplicationStream(context, context.peers[1]);
        lastAppendNs = nowNs;
    }

    /** Returns the index of the first entry of this term. */
    long getFirstIndex() {
        return firstIndex;
    }

    long getCommitLatencyNs() {
        return timer.getMeanLatencyNs();
    }

    long getLastAppendTimeNs() {
        return lastAppendNs;
    }

    boolean isNetworkSlow() {
        return timer.isHopSlowerThanSync();
    }

    ReplicationStream getPrimary() {
        return primary;
    }

    ReplicationStream getStandby() {
        return standby;
    }

    ReplicationStream getStream(int follower) {
        return primary.getFollower() == follower ? primary : standby;
    }

    /** Makes {@code follower} receive each entry at once even as the standby. */
    void setEagerFollower(int follower) {
        eagerFollower = follower;
    }

    boolean isEmpty() {
        return context.getCommitIndex() == log.getLastIndex();
    }

    /** Returns the time from which an entry may be appended, or {@link Long#MAX_VALUE} if that takes an event. */
    long getNextAppendTimeNs() {
        int depth = context.config.pipelineDepth();
        long uncommittedCount = countUncommittedEntries();
        if (uncommittedCount >= depth || !log.hasCapacity(ReplicatedLog.MAX_ENTRY_LENGTH)) {
            return Long.MAX_VALUE;
        }
        // A large entry indicates a backlog, and waiting cannot make the next entry much larger.
        if (uncommittedCount == 0 || lastEntryLength == 0 || lastEntryLength > ReplicatedLog.MAX_ENTRY_LENGTH / 4) {
            return lastAppendNs;
        }
        // Even spacing keeps the entries from leaving in one burst per round trip.
        return lastAppendNs + timer.getMeanLatencyNs() / depth;
    }

    boolean canAppendFullEntry() {
        return countUncommittedEntries() < MAX_UNCOMMITTED_COUNT && log.hasCapacity(ReplicatedLog.MAX_ENTRY_LENGTH);
    }

    private long countUncommittedEntries() {
        return log.getLastIndex() - Math.max(context.getCommitIndex(), firstIndex - 1);
    }

    void appendEntry(DirectBuffer payload, int offset, int length, long nowNs) {
        log.appendEntry(context.getTerm(), context.getCommitIndex(), payload, offset, length);
        timer.recordAppend(nowNs);
        lastAppendNs = nowNs;
        lastEntryLength = length;
    }

    /** Commits what any two of the three replicas have synced. */
    void advanceCommitIndex(long nowNs) {
        timer.recordSync(log.getSyncedIndex(), nowNs);
        if (standby.getCountedIndex() > primary.getCountedIndex()) {
            ReplicationStream slowerStream = primary;
            primary = standby;
            standby = slowerStream;
        }
        long majorityIndex =
                Math.min(primary.getCountedIndex(), Math.max(log.getSyncedIndex(), standby.getCountedIndex()));
        // An entry of an earlier term commits only together with one of this term (section 5.4.2 of the Raft paper).
        if (majorityIndex >= firstIndex && majorityIndex > context.getCommitIndex()) {
            context.raiseCommitIndex(majorityIndex);
            timer.recordCommit(majorityIndex, nowNs);
        }
    }

    /**
     * Sends entries without waiting for the local sync. Returns the time of the next send.
     *
     * @param snapshotFollower the replica that is to save the next snapshot, or {@link LogConfig#NO_REPLICA}
     */
    long replicateEntries(int snapshotFollower, long nowNs) {
        primary.releaseEntries();
        long overdueNs = timer.getOverdueTimeNs(Math.min(log.getSyncedIndex(), primary.getCountedIndex()) + 1);
        boolean isLazy = context.config.isStandbyLazy() || isNetworkSlow();
        if (nowNs >= overdueNs || !isLazy || standby.getFollower() == eagerFollower) {
            standby.releaseEntries();
            overdueNs = Long.MAX_VALUE;
        }
        long primarySendNs = primary.poll(primary.getFollower() == snapshotFollower, nowNs);
        long standbySendNs = standby.poll(standby.getFollower() == snapshotFollower, nowNs);
        return Math.min(overdueNs, Math.min(primarySendNs, standbySendNs));
    }
}
