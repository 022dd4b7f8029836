package io.tidemark.server.events;

import java.util.List;

/** Encoded frames that take one client from its position to {@code nextPosition}. */
public record EventChunk(List<byte[]> frames, long nextPosition) {}
