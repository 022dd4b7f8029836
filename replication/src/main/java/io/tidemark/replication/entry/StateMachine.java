package io.tidemark.replication.entry;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.DirectBuffer;

/**
 * The deterministic logic of a replica group. Every replica makes the same calls in the same order.
 *
 * <p>Behaviour and snapshot bytes must depend on nothing else, and in particular not on whether the state was
 * restored from a snapshot. Buffers are valid only during the call.
 */
public interface StateMachine {
    long NO_DEADLINE = Long.MAX_VALUE;

    /**
     * Starts a log entry.
     *
     * @param logTimeNs starts at 0 and never decreases. It follows the leader's monotonic clock, and omits an unknown
     *     interval at each leader change
     * @param wallTimeUs the leader's Unix time, for display only: it may jump in either direction
     */
    void beginEntry(long logTimeNs, long wallTimeUs);

    /**
     * Called before {@link #onLeaderChange} if the new leader can bound the real time that the log time omits at this change. A
     * leader that has restarted since it last heard its predecessor cannot.
     */
    default void limitOmittedTime(long maxOmittedNs) {}

    /**
     * Called once the state of an earlier release has been read, before the first entry of this one. {@code sourceVersion} is the
     * version of the last entry. The releases between the two have converted the state, but have applied no entry.
     */
    default void onUpgrade(int sourceVersion) {}

    /** Called after {@link #beginEntry} in the first entry of each leader, including the first leader. */
    void onLeaderChange();

    /** Applies a command that was submitted to this group's leader. */
    void onCommand(DirectBuffer buffer, int offset, int length);

    /** Applies the next message of the exactly-once FIFO channel from {@code sourceGroup}. */
    void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length);

    /**
     * Shows the commands and messages that will be applied next, so that what they need can be loaded into the
     * processor's cache. The cursor stays valid while they are applied. No state may depend on this call, which a caller
     * may omit.
     */
    default void previewInput(InputCursor input) {}

    /** Ends the entry: the point at which to run expired timers and send batched output. */
    void endEntry();

    /**
     * Returns the log time at which the leader appends an entry even without input, or {@link #NO_DEADLINE}. A time in
     * the past requests an entry at once.
     */
    long getNextDeadlineNs();

    /** Writes the whole state. Called between entries, possibly on another thread while no other method runs. */
    void writeSnapshot(DataOutput output) throws IOException;

    /** Restores the state. Called at most once, on a newly created instance. */
    void readSnapshot(DataInput input) throws IOException;
}
