package io.tidemark.server.session.admission;

import org.agrona.DirectBuffer;

/** The path of one connection's commands into the log. */
public interface CommandGate {
    /** Notes that the connection has a command, and returns whether {@link #submitCommand} may follow. */
    default boolean requestAdmission(long nowNs) {
        return true;
    }

    /** Returns how many requests the admitted command should have at most. The rest of a batch must ask again. */
    default long getRequestLimit() {
        return Long.MAX_VALUE;
    }

    /** Submits a command of {@code requestCount} requests. Returns false if the log has no room for it. */
    boolean submitCommand(DirectBuffer buffer, int offset, int length, int requestCount);

    /** Notes that the group has applied the next {@code requestCount} requests. */
    default void onApplied(long requestCount, long nowNs) {}

    /** Abandons the requests that are not applied. */
    default void close() {}
}
