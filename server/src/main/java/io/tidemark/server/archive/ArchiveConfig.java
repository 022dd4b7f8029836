package io.tidemark.server.archive;

import io.tidemark.ledger.archive.ArchiveState;
import java.util.concurrent.TimeUnit;

/**
 * The settings of a shard's archive. The leader logs its segment size, and the longest retention of the three replicas.
 *
 * @param retentionDays how many settled days are kept besides the current day
 * @param segmentBytes the uncompressed size at which a segment is sealed
 * @param deletionDelayNs how long expired files stay, so that an audit that has read the log before still finds them
 * @param maxPendingBytes above this size of the sealed segments in the state, the leader takes no messages of other groups
 */
public record ArchiveConfig(int retentionDays, int segmentBytes, long deletionDelayNs, long maxPendingBytes) {
    private static final long DEFAULT_MAX_PENDING_BYTES = 128 << 20;

    public static final ArchiveConfig DEFAULT =
            new ArchiveConfig(30, ArchiveState.DEFAULT_SEGMENT_BYTES, TimeUnit.MINUTES.toNanos(10));

    private static final int MIN_SEGMENT_BYTES = 64 << 10;

    public ArchiveConfig(int retentionDays, int segmentBytes, long deletionDelayNs) {
        this(retentionDays, segmentBytes, deletionDelayNs, DEFAULT_MAX_PENDING_BYTES);
    }

    /** Every snapshot holds the open segment, so that stays a small part of the log's budget. */
    public static ArchiveConfig create(int retentionDays, long logRetentionBytes) {
        long segmentBytes = Math.max(MIN_SEGMENT_BYTES, Math.min(DEFAULT.segmentBytes, logRetentionBytes / 64));
        return new ArchiveConfig(retentionDays, (int) segmentBytes, DEFAULT.deletionDelayNs);
    }
}
