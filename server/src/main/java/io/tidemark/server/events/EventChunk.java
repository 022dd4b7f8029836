package io.tidemark.server.events;

import java.util.List;

/** Encoded frames that take one client from its position to {@code nextPosition}. */
public record EventChunk(List<byte[]> frames, long nextPosition) {
    long countBytes() {
        return frames.stream().mapToLong(frame -> frame.length).sum();
    }
}
