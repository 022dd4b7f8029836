package io.tidemark.client.core;

import java.util.Map;

/** How far a client has received its events: the next event position by gateway number, valid in one cluster. */
public record ResumePoint(long clusterId, Map<Integer, Long> positions) {
    public ResumePoint {
        positions = Map.copyOf(positions);
    }
}
