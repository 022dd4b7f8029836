package io.tidemark.replication.log;

import io.tidemark.replication.io.Network;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;

/**
 * One replica's view of its group's log of opaque entries. An entry is committed once it is synced on two of the three
 * replicas. Only the event-loop thread may call.
 *
 * <p>The host forwards all network events of the other two nodes of the group, and calls {@link #poll} after any event or
 * append and before it waits. The log calls its {@link Host} only from within {@link #poll}.
 */
public interface ReplicatedLog extends Network.Listener {
    int MAX_ENTRY_LENGTH = 256 * 1024;
    int NO_LEADER = -1;
    long UNKNOWN_TIME = Long.MIN_VALUE;

    /**
     * Returns whether this replica leads and the pipeline has room for an entry now. While this is false the host collects
     * commands into its next entry, so batches grow with the load.
     */
    boolean canAppend();

    /** Like {@link #canAppend}, for an entry that waiting would not enlarge. It may exceed the pipeline's depth. */
    boolean canAppendFullEntry();

    /**
     * Returns the clock time at which {@link #canAppend} becomes true without a further event, or {@link Long#MAX_VALUE}.
     * A host with waiting commands includes it in its deadline.
     */
    long getNextAppendTimeNs();

    /**
     * Copies an entry of 1 to {@link #MAX_ENTRY_LENGTH} bytes into the log. Requires {@link #canAppend} or {@link
     * #canAppendFullEntry}. The entries of one term commit in order; any suffix of them may be lost when the term ends.
     */
    void append(DirectBuffer buffer, int offset, int length);

    /**
     * Runs {@link #replicateEntries} and then {@link #deliverEntries}. A host with several logs calls the former for all of them first.
     *
     * @return the clock time of the next timer, which is not in the future if work remains
     * @throws io.tidemark.replication.io.StorageException if the replica must stop
     */
    default long poll() {
        return Math.min(replicateEntries(), deliverEntries());
    }

    /** The first step of {@link #poll}, for which commits wait: disk completions, timers, appends and messages to the peers. */
    long replicateEntries();

    /** The second step of {@link #poll}: delivers committed entries. */
    long deliverEntries();

    /** Returns whether a background thread is delivering entries. Until it has finished, no other may touch the host's state. */
    boolean isApplying();

    /** Returns the replica (0 to 2) that is believed to lead, or {@link #NO_LEADER}. */
    int getLeaderReplica();

    /** Returns whether this replica knows a leader that has not been unable to commit for the last second. */
    boolean canGroupCommit();

    /** Returns true from a restart until this replica has caught up and counts toward majorities again. */
    boolean isRecovering();

    /** Returns true from a restart until this replica has recovered and then applied every committed entry once. */
    boolean isReplaying();

    /** Returns whether committed entries wait for about 2 s or longer until this replica applies them. */
    boolean isLagging();

    /** Returns how far the wall clock is ahead of the nearest one of a responsive peer, or 0 without such a peer. */
    long getClockSkewUs();

    /** Returns whether this replica is still copying entries before its latest snapshot that its peers retain. */
    boolean isHistoryIncomplete();

    /**
     * Starts to verify the retained log, and to replace missing or damaged parts with a peer's. Damage behind the latest snapshot
     * stops the replica. The result tells whether the repair has finished.
     *
     * @param snapshotIndex the snapshot up to which it verifies. With any other value it verifies the whole log
     */
    BooleanSupplier requestHistoryRepair(long snapshotIndex);

    /** Returns whether this replica leads, and has measured that a network hop outlasts a sync. */
    boolean isNetworkSlow();

    /** Returns a leader's smoothed time from an append to its commit, or 0. */
    long getCommitLatencyNs();

    long getCommitIndex();

    /** Opens a reader for a backup or a standby. It needs no closing. */
    CommittedRecords openCommittedRecords();

    /**
     * Returns, on a leader, a clock time at or before the election of the leader that appended the last entry of an earlier term,
     * or {@link #UNKNOWN_TIME}.
     */
    long getPreviousTermStartNs();

    /** Returns the latest outage of more than {@link Outage#MIN_DURATION_NS}, or an empty one. */
    Outage getOutage();

    /**
     * Starts to transfer leadership to the most up-to-date follower, if this replica leads. For the next minutes the leadership
     * does not return to it merely because it is the preferred replica.
     */
    void startHandover();

    /** While this is set, a leader hands over to a follower without it, and a follower is not chosen for a handover. Elections ignore it. */
    void setDeclinesLeadership(boolean declinesLeadership);

    /** The state that the log replicates. The log decides when to take, transfer and load snapshots. */
    interface Host {
        /**
         * Reports a change of leader or term. If {@code leaderReplica} is this replica it may append, and all entries of
         * earlier terms that will ever commit are delivered before its first own entry.
         */
        void onLeaderChange(int leaderReplica, long term);

        /** Lets a leader append the entries that are due, so that they leave in this poll. Returns whether it appended. */
        default boolean tryAppendEntry() {
            return false;
        }

        /**
         * Delivers the next committed entry. Indexes increase, and skip the log's internal entries. The buffer is valid
         * only during the call. A follower may call on a background thread: see {@link #isApplying}.
         */
        void onCommit(long index, long term, DirectBuffer buffer, int offset, int length);

        /**
         * Writes the state as of the last delivered entry. May run on a background thread. Until it returns the log calls
         * neither {@link #onCommit} nor {@link #buildState}.
         */
        void saveSnapshot(DataOutput output) throws IOException;

        /**
         * Builds a new state from a snapshot on a background thread: at start-up, or behind the leader's retained log.
         * Returns the action that makes it the current state, which the log runs before it delivers another entry.
         */
        Runnable buildState(DataInput input) throws IOException;
    }
}
