package io.tidemark.protocol.net;

import org.agrona.DirectBuffer;

/** The sending side of a connection. */
public interface FrameSink {
    /** Returns whether {@link #send} accepts a frame now, whatever its length. */
    boolean canSend();

    /** Copies one frame into the send buffer. Returns false, with nothing copied, if the buffer is at its limit. */
    boolean send(DirectBuffer buffer, int offset, int length);
}
