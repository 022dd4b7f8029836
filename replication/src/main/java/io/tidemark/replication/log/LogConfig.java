package io.tidemark.replication.log;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.replication.io.ReplicaIds;
import java.util.concurrent.TimeUnit;

/**
 * The settings of one replica's log.
 *
 * @param name of the replica, for log messages
 * @param retentionBytes the disk budget for segments and snapshots. The latest snapshot and the entries after it are kept
 *     even if they exceed it
 * @param minActiveBytes see {@link #getActiveBytes}
 * @param bufferBytes the memory for recent entries, a power of two. It bounds how far a disk may lag
 * @param electionTimeoutNs how long a leader may be silent before it is replaced
 * @param exclusionDelayNs how long a follower may be silent before the other two replicas exclude it
 * @param pipelineDepth the largest number of uncommitted entries, apart from full ones
 * @param isStandbyLazy whether the follower that a commit does not need receives and syncs entries in large batches.
 *     It always does where a hop outlasts a sync. Turning it off gains the faster of two responses, for more syncs and twice the
 *     packets, which pays on a shared node (journal/commit-path.md)
 * @param batchesFollowerApplies whether a follower applies its entries every 50 ms on a background thread.
 *     A node always does; tests that inspect a follower leave it off
 * @param preferredLeader the replica that campaigns first when the whole group starts, and to which the leadership returns
 * @param successorOffset 1 or 2. The replica at this offset from the preferred leader leads while that one cannot
 * @param lostReplica the replica that an operator has declared lost, or {@link #NO_REPLICA}. Recovery does not wait for
 *     it, unless one of the other two is excluded. The declaration asserts that the other two disks are intact
 */
public record LogConfig(
        String name,
        long retentionBytes,
        long minActiveBytes,
        int bufferBytes,
        long electionTimeoutNs,
        long exclusionDelayNs,
        int pipelineDepth,
        boolean isStandbyLazy,
        boolean batchesFollowerApplies,
        int preferredLeader,
        int successorOffset,
        int lostReplica) {
    public static final int NO_REPLICA = -1;
    public static final int MIN_RETENTION_BYTES = 16 << 10;
    public static final int MIN_BUFFER_BYTES = 2 * ReplicatedLog.MAX_ENTRY_LENGTH;

    private static final int SNAPSHOTS_PER_ACTIVE_LOG = 8;
    private static final long MIN_SEGMENT_SIZE = 2 << 10;
    private static final long MAX_SEGMENT_SIZE = 16 << 20;
    private static final int SEGMENTS_PER_BUDGET = 64;
    private static final long MIN_ELECTION_TIMEOUT_NS = 10_000_000;
    private static final long MAX_ELECTION_TIMEOUT_NS = 60_000_000_000L;

    public LogConfig {
        checkRange("retentionBytes", retentionBytes, MIN_RETENTION_BYTES, Long.MAX_VALUE);
        checkRange("minActiveBytes", minActiveBytes, MIN_RETENTION_BYTES, Long.MAX_VALUE);
        checkRange("bufferBytes", bufferBytes, MIN_BUFFER_BYTES, 1 << 28);
        checkRange("electionTimeoutNs", electionTimeoutNs, MIN_ELECTION_TIMEOUT_NS, MAX_ELECTION_TIMEOUT_NS);
        checkRange("pipelineDepth", pipelineDepth, 1, 1024);
        checkRange("preferredLeader", preferredLeader, 0, ReplicaIds.REPLICA_COUNT - 1);
        checkRange("successorOffset", successorOffset, 1, ReplicaIds.REPLICA_COUNT - 1);
        checkRange("lostReplica", lostReplica, NO_REPLICA, ReplicaIds.REPLICA_COUNT - 1);
        if (Integer.bitCount(bufferBytes) != 1) {
            throw new InvalidInputException("bufferBytes must be a power of two, but is " + bufferBytes);
        }
    }

    /** Returns a builder that holds the defaults. */
    public static Builder builder() {
        return new Builder();
    }

    /**
     * Returns the size of the <em>active log</em>: the end of the retained log that replication uses, and whose index is in memory. The rest
     * serves only readers of the files, so a larger retention costs neither heap nor time at a restart. It grows with {@code snapshotBytes},
     * so that snapshots do not write more than the log does.
     */
    public long getActiveBytes(long snapshotBytes) {
        return Math.min(retentionBytes, Math.max(minActiveBytes, SNAPSHOTS_PER_ACTIVE_LOG * snapshotBytes));
    }

    /** Returns how many bytes of entries are appended between two snapshots, which bounds the replay at a restart. */
    public long getSnapshotIntervalBytes(long snapshotBytes) {
        return getActiveBytes(snapshotBytes) / SNAPSHOTS_PER_ACTIVE_LOG;
    }

    public long getSegmentSize() {
        return Math.max(MIN_SEGMENT_SIZE, Math.min(MAX_SEGMENT_SIZE, retentionBytes / SEGMENTS_PER_BUDGET));
    }

    private static void checkRange(String name, long value, long minValue, long maxValue) {
        if (value < minValue || value > maxValue) {
            throw new InvalidInputException(
                    name + " must be from " + minValue + " to " + maxValue + ", but is " + value);
        }
    }

    /** Sets the components of a {@link LogConfig} by name. */
    public static final class Builder {
        private String name = "replica";
        private long retentionBytes = 256 << 20;
        private long minActiveBytes = 256 << 20;
        private int bufferBytes = 4 << 20;
        private long electionTimeoutNs = TimeUnit.MILLISECONDS.toNanos(110);
        private long exclusionDelayNs = TimeUnit.SECONDS.toNanos(5);
        private int pipelineDepth = 8;
        private boolean isStandbyLazy = true;
        private boolean batchesFollowerApplies;
        private int preferredLeader;
        private int successorOffset = 1;
        private int lostReplica = NO_REPLICA;

        private Builder() {}

        public Builder setName(String name) {
            this.name = name;
            return this;
        }

        public Builder setRetentionBytes(long retentionBytes) {
            this.retentionBytes = retentionBytes;
            return this;
        }

        public Builder setMinActiveBytes(long minActiveBytes) {
            this.minActiveBytes = minActiveBytes;
            return this;
        }

        public Builder setBufferBytes(int bufferBytes) {
            this.bufferBytes = bufferBytes;
            return this;
        }

        public Builder setElectionTimeoutNs(long electionTimeoutNs) {
            this.electionTimeoutNs = electionTimeoutNs;
            return this;
        }

        public Builder setExclusionDelayNs(long exclusionDelayNs) {
            this.exclusionDelayNs = exclusionDelayNs;
            return this;
        }

        public Builder setPipelineDepth(int pipelineDepth) {
            this.pipelineDepth = pipelineDepth;
            return this;
        }

        public Builder setStandbyLazy(boolean isStandbyLazy) {
            this.isStandbyLazy = isStandbyLazy;
            return this;
        }

        public Builder setBatchesFollowerApplies(boolean batchesFollowerApplies) {
            this.batchesFollowerApplies = batchesFollowerApplies;
            return this;
        }

        public Builder setPreferredLeader(int preferredLeader) {
            this.preferredLeader = preferredLeader;
            return this;
        }

        public Builder setSuccessorOffset(int successorOffset) {
            this.successorOffset = successorOffset;
            return this;
        }

        public Builder setLostReplica(int lostReplica) {
            this.lostReplica = lostReplica;
            return this;
        }

        public LogConfig build() {
            return new LogConfig(
                    name,
                    retentionBytes,
                    minActiveBytes,
                    bufferBytes,
                    electionTimeoutNs,
                    exclusionDelayNs,
                    pipelineDepth,
                    isStandbyLazy,
                    batchesFollowerApplies,
                    preferredLeader,
                    successorOffset,
                    lostReplica);
        }
    }
}
