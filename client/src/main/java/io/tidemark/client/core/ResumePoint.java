package io.tidemark.client.core;

import java.util.Map;
import java.util.Objects;

/**
 * How far a client has received its events: the next event position by gateway number, valid in one cluster.
 *
 * @param deliveredSequences by account, the last event behind those positions that a listener received before its exception. {@code
 *     MemberClient} skips the events up to it. Null counts as empty, for a point that an earlier release has serialized
 */
public record ResumePoint(long clusterId, Map<Integer, Long> positions, Map<String, Long> deliveredSequences) {
    public ResumePoint {
        positions = Map.copyOf(positions);
        deliveredSequences = Map.copyOf(Objects.requireNonNullElse(deliveredSequences, Map.of()));
    }

    public ResumePoint(long clusterId, Map<Integer, Long> positions) {
        this(clusterId, positions, Map.of());
    }
}
