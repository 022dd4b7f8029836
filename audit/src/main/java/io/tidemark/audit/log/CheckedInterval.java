package io.tidemark.audit.log;

/**
 * The wall times between which an audit has checked the entries of every group.
 *
 * @param isWholeHistory whether every group was checked from its first entry
 * @param eventCount the account events that were checked, also before {@code startUs}
 */
public record CheckedInterval(long startUs, long endUs, boolean isWholeHistory, long eventCount) {}
