package io.tidemark.fix.message;

/** The bounds of FIX messages and tables. {@code docs/fix.md} lists them. */
public final class FixLimits {
    public static final String BEGIN_STRING = "FIX.4.4";

    /** Of the body. */
    public static final int MAX_MESSAGE_LENGTH = 4_096;

    /** Of {@code BeginString} and {@code BodyLength} together. */
    public static final int MAX_PREFIX_LENGTH = 32;

    /** The sessions that a member gets even when the gateway has {@link #MAX_SESSION_COUNT}: order entry and drop copy. */
    public static final int GUARANTEED_SESSIONS_PER_MEMBER = 2;

    public static final int MAX_ID_LENGTH = 64;
    static final int MAX_ROUTING_LENGTH = 160;
    public static final int MAX_HEARTBEAT_INTERVAL_SECONDS = 300;
    public static final int MAX_CLOCK_SKEW_SECONDS = 120;
    public static final long MAX_SEQ_NUM = Long.MAX_VALUE / 2;
    public static final int MAX_SESSIONS_PER_USER = 16;

    /** Each account event visits the sessions of its member. */
    public static final int MAX_SESSIONS_PER_MEMBER = 64;

    /** The highest number at which a client can make the gateway continue its own sequence. */
    public static final int MAX_EXPECTED_SEQ_NUM = 99_999_999;

    public static final int MAX_REPLACED_SESSIONS_PER_MEMBER = 128;
    public static final int MAX_LIVE_ORDERS_PER_SESSION = 1 << 16;
    public static final int MAX_UNANSWERED_REQUESTS_PER_SESSION = 1 << 17;

    // Of all sessions of a gateway together.
    public static final int MAX_SESSION_COUNT = 1 << 10;
    public static final int MAX_REPLACED_SESSION_COUNT = 1 << 10;
    public static final int MAX_RECENT_BYTES = 16 << 20;
    public static final int MAX_CONFIRMED_FILL_BYTES = 16 << 20;
    public static final int MAX_FILL_BYTES = 64 << 20;
    public static final int MAX_RETIRED_ID_COUNT = 1 << 15;
    public static final int MAX_FILLED_ID_COUNT = 1 << 15;
    public static final int MAX_ARCHIVED_ID_COUNT = 1 << 19;

    /** The messages that wait behind a gap in their session's sequence numbers. */
    public static final int MAX_OUT_OF_ORDER_BYTES = 4 << 20;

    private FixLimits() {}
}
