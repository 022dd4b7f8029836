package io.tidemark.protocol.base;

import org.agrona.DirectBuffer;

/** Takes messages addressed to replica groups. */
@FunctionalInterface
public interface MessageSink {
    /** Copies the message before it returns. {@code group} receives it exactly once, in the order sent. */
    void send(int group, DirectBuffer buffer, int offset, int length);

    /**
     * Returns whether so much is retained for {@code group} that the sender must start no work that adds to it. {@link
     * #send} still takes the messages that finish earlier work.
     */
    default boolean isFull(int group) {
        return false;
    }

    /** Returns false if {@code group} has stopped acknowledging its messages. */
    default boolean isResponsive(int group) {
        return true;
    }
}
