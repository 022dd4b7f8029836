package io.tidemark.server.session.client;

import io.tidemark.server.loop.Poller;
import org.agrona.concurrent.UnsafeBuffer;

/** The requests and answers of one client during one term of this node's leadership. */
public interface Session extends Poller {
    /** Handles a {@code RequestBatch} or a {@code Transfer}. Returns false to be offered the frame again later. */
    boolean onRequest(UnsafeBuffer buffer, int offset, int length, long nowNs) throws ProtocolViolationException;

    /** Called before each heartbeat is sent. */
    default void onHeartbeat() {}

    /** Ends the session. {@code isDisconnect} is false if the client has only moved, or the leadership has. */
    void close(boolean isDisconnect);

    /** Returns the heap that the waiting requests and the unsent events of this session alone take. */
    default long getQueuedByteCount() {
        return 0;
    }
}
