package io.tidemark.replication.channel.packet;

import org.agrona.DirectBuffer;

/** Takes what a leader's channels have to put through the log, in log order. */
public interface ChannelInput {
    /** Returns the length of the input that waits for an entry. */
    int getByteCount();

    /** Returns false while messages must stay at their senders, which repeat them after their next probe. */
    boolean acceptsMessages();

    /** Adds a command that did not come from a client of this group. */
    void addCommand(DirectBuffer buffer, int offset, int length);

    /** Adds complete frames that start at {@code position} of the stream from {@code group}. */
    void addMessages(int group, long position, DirectBuffer buffer, int offset, int length);

    /** Adds the arguments of a call of {@code ChannelState.applyAcknowledgement}. */
    void addAcknowledgement(int group, long position, boolean isStalled);
}
