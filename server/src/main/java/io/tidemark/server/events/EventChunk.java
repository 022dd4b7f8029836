package io.tidemark.server.events;

import java.util.List;

/**
 * Encoded frames that take one client from its position to {@code nextPosition}. A gap skips the events in between.
 *
 * @param snapshotIndex of a gap, the snapshot whose state it has. Otherwise {@link #NO_SNAPSHOT}
 */
public record EventChunk(List<byte[]> frames, long nextPosition, boolean isGap, long snapshotIndex) {
    static final long NO_SNAPSHOT = Long.MAX_VALUE;

    public EventChunk(List<byte[]> frames, long nextPosition, boolean isGap) {
        this(frames, nextPosition, isGap, NO_SNAPSHOT);
    }

    EventChunk withSnapshotIndex(long index) {
        return new EventChunk(frames, nextPosition, isGap, index);
    }

    long countBytes() {
        return frames.stream().mapToLong(frame -> frame.length).sum();
    }
}
