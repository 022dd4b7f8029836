package io.tidemark.reference.model;

/**
 * A row of {@code limits.csv}.
 *
 * @param owner the index of the member or account group
 * @param limit weighted lots per side
 */
public record LimitOverride(LimitScope scope, int owner, int product, long limit) {
    public LimitOverride {
        Bounds.checkPositionLimit("limit", limit);
    }
}
