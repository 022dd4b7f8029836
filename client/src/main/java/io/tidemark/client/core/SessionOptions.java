package io.tidemark.client.core;

import io.tidemark.protocol.SessionProtocol;
import org.jspecify.annotations.Nullable;

/**
 * How a client's sessions with the gateways behave.
 *
 * @param resumePoint where the events continue, or null for new events only
 */
public record SessionOptions(Mode mode, @Nullable ResumePoint resumePoint) {
    public static final SessionOptions TRADING = new SessionOptions(Mode.TRADING, null);
    public static final SessionOptions CANCEL_ON_DISCONNECT = new SessionOptions(Mode.CANCEL_ON_DISCONNECT, null);
    public static final SessionOptions DROP_COPY = new SessionOptions(Mode.DROP_COPY, null);

    public enum Mode {
        /** Orders outlive the session. */
        TRADING,
        /** The gateway cancels live orders once the client has gone. */
        CANCEL_ON_DISCONNECT,
        /** The session receives events and sends no orders. */
        DROP_COPY
    }

    public SessionOptions withResumePoint(ResumePoint point) {
        return new SessionOptions(mode, point);
    }

    /** A point lacks a gateway that its client never reached. Any event of that gateway may then be undelivered. */
    long getStartPosition(int gateway) {
        return resumePoint == null
                ? SessionProtocol.LATEST_POSITION
                : resumePoint.positions().getOrDefault(gateway, 0L);
    }
}
