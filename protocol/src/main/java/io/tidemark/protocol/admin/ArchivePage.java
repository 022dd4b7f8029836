package io.tidemark.protocol.admin;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of one member's archived rows of one trading day. A page before the last may be short or empty.
 *
 * @param nextCursor opaque text that selects the following page, or null after the last page
 * @param completeFromUs the Unix time from which the archive has every fill and transfer of the day
 * @param isWholeDay false if the day has earlier fills or transfers, made under a release that had no archive
 */
public record ArchivePage<T>(List<T> rows, @Nullable String nextCursor, long completeFromUs, boolean isWholeDay) {}
