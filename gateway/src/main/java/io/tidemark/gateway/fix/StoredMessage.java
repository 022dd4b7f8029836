package io.tidemark.gateway.fix;

import java.nio.ByteBuffer;

/** A reader's reusable copy of one message of a {@link MessageStore}. */
public final class StoredMessage {
    final ByteBuffer body = ByteBuffer.allocate(MessageStore.MAX_BODY_LENGTH);
    char type;
    long sendingTimeMs;

    public char getType() {
        return type;
    }

    public long getSendingTimeMs() {
        return sendingTimeMs;
    }

    /** Returns the fields behind the standard header. */
    public ByteBuffer getBody() {
        return body;
    }
}
