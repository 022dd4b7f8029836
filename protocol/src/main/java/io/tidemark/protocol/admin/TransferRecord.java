package io.tidemark.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * What a shard knows of a transfer id.
 *
 * @param isUsed whether a transfer with the id is pending or decided
 * @param timeUs the Unix time at which it was decided, or null if it is pending or the time is not stored
 */
public record TransferRecord(boolean isUsed, @Nullable Long timeUs) {}
