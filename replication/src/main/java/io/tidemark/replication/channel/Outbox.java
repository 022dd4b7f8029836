package io.tidemark.replication.channel;

import io.tidemark.protocol.base.MessageSink;

/**
 * The sending ends of a group's exactly-once FIFO channels, including the channel to the group itself. All results are
 * functions of the log, so a {@code StateMachine} may act on them.
 */
public interface Outbox extends MessageSink {
    int MAX_MESSAGE_LENGTH = 60_000;

    /**
     * Returns false while {@code group} is not keeping up: it has acknowledged nothing for longer than a
     * failover takes and has not caught up since, or the backlog exceeds its limit. {@link #send} never refuses, so a sender bounds the backlog by
     * withholding optional messages while this is false. Takes constant time.
     */
    @Override
    boolean isResponsive(int group);

    /** Returns the stream position behind the last message to {@code group}. By default, messages count as acknowledged at once. */
    default long getSentPosition(int group) {
        return 0;
    }

    /** Returns the stream position up to which the log records an acknowledgement of {@code group}. */
    default long getAcknowledgedPosition(int group) {
        return getSentPosition(group);
    }
}
