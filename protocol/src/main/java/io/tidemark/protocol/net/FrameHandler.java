package io.tidemark.protocol.net;

import org.agrona.concurrent.UnsafeBuffer;

/** Receives the frames of a connection. */
@FunctionalInterface
public interface FrameHandler {
    /**
     * Handles one frame, which is valid only during the call. May send on the connection, or close it.
     *
     * @return false for back pressure: the connection stops reading, and offers this frame again at its next poll
     */
    boolean onFrame(UnsafeBuffer buffer, int offset, int length);
}
