package io.tidemark.replication.log.raft.state;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.log.LogConfig;
import io.tidemark.replication.log.NodeEnvironment;
import io.tidemark.replication.log.store.LogHistory;
import io.tidemark.replication.log.store.SegmentStore;
import io.tidemark.replication.log.store.SnapshotStore;
import io.tidemark.replication.log.store.TermStore;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The identity, storage and commit index of one replica, which all roles share. */
public final class RaftContext {
    /** The unit of the delays that only save work: batches to the standby, a follower's applies, the final commit record. */
    public static final long BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int HEARTBEATS_PER_TIMEOUT = 5;
    private static final long MIN_RESPONSE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(350);

    public final int self;
    public final int[] peers;
    public final LogConfig config;
    public final Logger logger;
    public final long heartbeatIntervalNs;

    /** For a response that may need a round trip and a sync. The election timeout only has to cover a gap between heartbeats. */
    public final long responseTimeoutNs;

    final DelayHistory delays;
    public final LeadershipHistory history = new LeadershipHistory();
    public final ApplyLag applyLag = new ApplyLag();
    public final SnapshotDeadline snapshotDeadline = new SnapshotDeadline(this);
    public final TermClock termClock = new TermClock(this);
    public final ClockSkew clockSkew;
    public final RandomGenerator random;
    public final RaftSender sender;
    public final TermStore terms;
    public final SnapshotStore snapshots;
    public final SegmentStore log;
    public final LogHistory logHistory;
    private long commitIndex;

    public RaftContext(int node, LogConfig config, NodeEnvironment environment) {
        this.config = config;
        logger = LoggerFactory.getLogger(config.name());
        self = ReplicaIds.getReplica(node);
        peers = new int[] {(self + 1) % ReplicaIds.REPLICA_COUNT, (self + 2) % ReplicaIds.REPLICA_COUNT};
        heartbeatIntervalNs = config.electionTimeoutNs() / HEARTBEATS_PER_TIMEOUT;
        responseTimeoutNs = Math.max(config.electionTimeoutNs(), MIN_RESPONSE_TIMEOUT_NS);
        delays = new DelayHistory(config.electionTimeoutNs());
        clockSkew = new ClockSkew(environment.wallClock(), peers, logger);
        random = environment.random();
        sender = new RaftSender(ReplicaIds.getGroup(node), environment.network());
        terms = new TermStore(environment.disk());
        snapshots = new SnapshotStore(environment.disk());
        log = new SegmentStore(environment.disk(), snapshots, config, environment.walWriter());
        logHistory = new LogHistory(environment.disk(), log, snapshots);
        terms.raiseTerm(log.getLastTerm());
        commitIndex = log.getRecoveredCommitIndex();
    }

    /** Returns the replica that is neither this one nor {@code peer}. */
    public int getThirdReplica(int peer) {
        return peer == peers[0] ? peers[1] : peers[0];
    }

    public long getTerm() {
        return terms.getTerm();
    }

    public long getSnapshotIndex() {
        return snapshots.getLatest().index();
    }

    /** See {@link LogConfig#getActiveBytes}. */
    public long getActiveLogBytes() {
        return config.getActiveBytes(snapshots.getLatest().fileSize());
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public void raiseCommitIndex(long index) {
        Invariant.check(index <= log.getLastIndex(), "committed entries are in the log", index, log.getLastIndex());
        commitIndex = Math.max(commitIndex, index);
    }

    /**
     * Returns whether this log has the entry that a current leader or a snapshot has at {@code index}. Up to the commit
     * index no term is compared, because those entries are equal everywhere and may have been trimmed.
     */
    public boolean containsEntry(long index, long term) {
        return index <= commitIndex || (index <= log.getLastIndex() && log.getTerm(index) == term);
    }
}
