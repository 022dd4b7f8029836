package io.tidemark.server.events;

import java.util.List;

/** Encoded frames that take one client from its position to {@code nextPosition}. A gap skips the events in between. */
public record EventChunk(List<byte[]> frames, long nextPosition, boolean isGap) {
    long countBytes() {
        return frames.stream().mapToLong(frame -> frame.length).sum();
    }
}
