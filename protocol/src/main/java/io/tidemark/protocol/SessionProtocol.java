package io.tidemark.protocol;

/** The constants of the client protocol, which {@code docs/protocol.md} specifies. */
public final class SessionProtocol {
    public static final int VERSION = 1;

    /** The longest frame that a client may send. A {@code RequestBatch} of this length fits one log command. */
    public static final int MAX_REQUEST_FRAME_LENGTH = 60_000;

    /** The longest frame that a node sends. Only directories, snapshots and query results exceed 64 KiB. */
    public static final int MAX_RESPONSE_FRAME_LENGTH = 128 << 20;

    public static final int MAX_TOKEN_COUNT = 1_000;

    /** Leaves room for the client's request ids, which count up from its {@code clientId}. */
    public static final long MAX_CLIENT_ID = 1L << 62;

    /** The {@code resumePosition} that asks for new events only. */
    public static final long LATEST_POSITION = -1;

    /** The longest that a running leader stays silent on an open session. */
    public static final int LEADER_HEARTBEAT_INTERVAL_MS = 100;

    /** The longest that a client should stay silent. */
    public static final int CLIENT_HEARTBEAT_INTERVAL_MS = 1_000;

    /** The account or member of a logged request that the node has refused, to which the gateway therefore only responds. */
    public static final int SKIPPED_OWNER = -1;

    private SessionProtocol() {}
}
