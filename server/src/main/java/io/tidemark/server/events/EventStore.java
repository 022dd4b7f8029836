package io.tidemark.server.events;

import io.tidemark.protocol.user.AccountScope;

/** The source of the events that have left the ring. One thread calls it. */
public interface EventStore {
    /**
     * Returns about {@code maxByteCount} bytes of frames with the events of {@code scope} from {@code position} on, or a
     * {@code ResumeGap} with its snapshots. A chunk that ends at {@code position} means that the caller must retry.
     */
    EventChunk readChunk(long position, AccountScope scope, int maxByteCount);

    /** Drops whatever was kept to speed up the next {@link #readChunk}. */
    void releaseCache();
}
