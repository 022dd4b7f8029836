package io.tidemark.replication.channel;

/** The flags that a leader logs about the destination of a channel. They are part of the log's format. */
public final class PeerStatus {
    public static final int HEALTHY = 0;

    /** A message has stayed unacknowledged for the stall timeout, and the peer has not caught up since. */
    static final int STALLED = 1;

    /** The peer is stalled, but its acknowledgements have advanced within the stall timeout. */
    static final int ADVANCING = 2;

    /** The peer runs, but gets more input than it can apply. */
    static final int OVERLOADED = 4;

    private PeerStatus() {}
}
