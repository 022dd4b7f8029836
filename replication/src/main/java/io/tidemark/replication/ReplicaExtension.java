package io.tidemark.replication;

import org.agrona.DirectBuffer;

/** A component that keeps data of its own beside a {@link Replica}'s log, and copies it within the group. */
public interface ReplicaExtension {
    /**
     * Does the work that is due, after the replica has applied entries. It may submit commands.
     *
     * @return the clock time by which to call again, or {@link Long#MAX_VALUE}
     */
    long poll();

    /** Handles a message from a node of the same group, or returns false if it is not the extension's. */
    boolean onPeerMessage(int node, DirectBuffer buffer, int offset, int length);

    /** Returns whether the disk may lack data that the replica's state requires it to hold. */
    boolean isIncomplete();

    /** Returns whether a leader must take no messages of other groups, which then wait at their senders. */
    default boolean isSaturated() {
        return false;
    }
}
