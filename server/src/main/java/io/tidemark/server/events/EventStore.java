package io.tidemark.server.events;

import java.util.function.IntPredicate;

/** The source of the events that have left the ring. One thread calls it. */
public interface EventStore {
    /**
     * Returns about {@code maxByteCount} bytes of frames with the selected members' events from {@code position} on, or a
     * {@code ResumeGap} with its snapshots. A chunk that ends at {@code position} means that the caller must retry.
     */
    EventChunk readChunk(long position, IntPredicate memberFilter, int maxByteCount);

    /** Drops whatever was kept to speed up the next {@link #readChunk}. */
    void releaseCache();
}
