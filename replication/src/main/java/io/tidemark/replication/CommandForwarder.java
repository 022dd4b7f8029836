package io.tidemark.replication;

import io.tidemark.protocol.base.MessageSink;
import org.agrona.DirectBuffer;

/** A {@code StateMachine} whose leader tells other groups of some commands before those are committed. */
public interface CommandForwarder {

    /**
     * Called on the leader with each command that it has put into its log. Must change no state.
     *
     * <p>What is sent to {@code peers} becomes a command in the receiver's log, outside the channel. It may be lost, arrive
     * late or overtake messages, and it may arrive although the original command never commits.
     */
    void forwardCommand(DirectBuffer buffer, int offset, int length, MessageSink peers);
}
